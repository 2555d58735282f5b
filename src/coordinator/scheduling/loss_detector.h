#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// Returns how long it pays to wait for an attempt's worker before its units are computed again.
double compute_grace_seconds(const TaskGraph& graph, AttemptId id);

// Decides which attempts are lost: those of a worker that stays suspect, and those that readers cannot read.
class LossDetector {
 public:
  LossDetector(TaskGraph& graph, WorkerTable& workers) : graph_(graph), workers_(workers) {}

  void check_suspect_workers();
  // Acts on the sources that a running task reports as lost or unreachable.
  void check_sources(AttemptId reader, const InputProgress& input);

 private:
  struct LinkFailure {
    TimePoint first_time;
    TimePoint last_time;
  };
  void check_unreachable_source(AttemptId reader, AttemptId source);

  TaskGraph& graph_;
  WorkerTable& workers_;
  std::map<std::pair<WorkerId, WorkerId>, LinkFailure> link_failures_;  // By reader and producer.
};

}  // namespace tercet
