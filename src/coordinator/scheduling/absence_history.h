#pragma once

#include <deque>

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// How long the most recently suspected workers have stayed away.
class AbsenceHistory {
 public:
  void start_absence(WorkerId worker, TimePoint now);
  void end_absence(WorkerId worker, TimePoint now);
  // Returns the time within which three quarters of them have returned, or nullopt if too few have.
  std::optional<double> estimate_absence_seconds(TimePoint now) const;

 private:
  struct Absence {
    WorkerId worker = 0;
    TimePoint start_time;
    std::optional<double> seconds;  // Set when the worker has returned.
  };
  std::deque<Absence> absences_;
};

}  // namespace tercet
