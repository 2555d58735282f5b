#include "coordinator/scheduling/absence_history.h"

namespace tercet {
namespace {

constexpr size_t kMaxAbsenceCount = 16;
constexpr size_t kMinReturnCount = 4;
constexpr double kMinReturnShare = 0.75;

}  // namespace

void AbsenceHistory::start_absence(WorkerId worker, TimePoint now) {
  absences_.push_back({.worker = worker, .start_time = now});
  if (absences_.size() > kMaxAbsenceCount) absences_.pop_front();
}

void AbsenceHistory::end_absence(WorkerId worker, TimePoint now) {
  for (Absence& absence : absences_) {
    if (absence.worker == worker && !absence.seconds) absence.seconds = convert_to_seconds(now - absence.start_time);
  }
}

std::optional<double> AbsenceHistory::estimate_absence_seconds(TimePoint now) const {
  std::vector<double> durations;
  for (const Absence& absence : absences_) {
    if (absence.seconds) durations.push_back(*absence.seconds);
  }
  std::ranges::sort(durations);
  for (size_t return_count = kMinReturnCount; return_count <= durations.size(); ++return_count) {
    const double seconds = durations[return_count - 1];
    const size_t overdue_count = std::ranges::count_if(absences_, [&](const Absence& absence) {
      return !absence.seconds && convert_to_seconds(now - absence.start_time) > seconds;
    });
    if (static_cast<double>(return_count) >= kMinReturnShare * static_cast<double>(durations.size() + overdue_count))
      return seconds;
  }
  return std::nullopt;
}

}  // namespace tercet
