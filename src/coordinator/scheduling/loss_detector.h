#pragma once

#include "coordinator/scheduling/link_monitor.h"

namespace tercet {

// Returns how long it pays to wait for an attempt's worker before its units are computed again.
double compute_grace_seconds(const TaskGraph& graph, AttemptId id);

// Decides which attempts are lost: those of a worker that stays suspect, and those that readers cannot read.
class LossDetector {
 public:
  LossDetector(TaskGraph& graph, WorkerTable& workers, LinkMonitor& links)
      : graph_(graph), workers_(workers), links_(links) {}

  void check_suspect_workers();
  // Acts on the sources that a running task reports as lost or unreachable.
  void check_sources(AttemptId reader, const InputProgress& input);
  // Moves the work of a newly isolated worker, without waiting for each of its fetches to time out.
  void abandon_isolated_attempts(WorkerId worker);

 private:
  struct LinkFailure {
    TimePoint first_time;
    TimePoint last_time;
  };
  void check_unreachable_source(AttemptId reader, AttemptId source);

  TaskGraph& graph_;
  WorkerTable& workers_;
  LinkMonitor& links_;
  std::map<WorkerLink, LinkFailure> link_failures_;  // By reader and producer.
};

}  // namespace tercet
