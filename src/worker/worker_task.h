#pragma once

#include <deque>

#include "base/cpu_wait.h"
#include "task/scan_driver.h"
#include "worker/scan_unit_queue.h"
#include "worker/task_attempt.h"

namespace tercet {

// One task on a worker: a round's attempt, or the attempts that share one pass over some segments.
class WorkerTask {
 public:
  WorkerTask(const TaskEnvironment& environment, TaskAssignment assignment);

  // Runs the task on the calling thread, and returns the status of each attempt. Does not throw.
  std::vector<AttemptStatus> run_task();

  // The remaining methods are thread-safe.
  const TaskAssignment& get_assignment() const { return assignment_; }
  TaskAttempt* find_attempt(AttemptId id);
  bool is_cancelled() const { return std::ranges::all_of(attempts_, &TaskAttempt::is_cancelled); }
  ScanUnitQueue& get_scan_units() { return scan_units_; }
  void replace_source(const SourceReplacement& replacement);
  TaskProgress get_progress();
  // Returns a status with `state` and the present units for each attempt.
  std::vector<AttemptStatus> describe_attempts(AttemptState state) const;

 private:
  AttemptStatus run_round_attempt();
  std::vector<AttemptStatus> run_scan_attempts();
  double get_run_seconds() const;

  const TaskEnvironment& environment_;
  const TaskAssignment assignment_;
  std::deque<TaskAttempt> attempts_;
  ScanUnitQueue scan_units_;
  ScanCounters scan_counters_;
  CpuWaitMeter cpu_wait_meter_;
  std::atomic<Clock::time_point> start_time_{};  // The epoch while the task is queued.
};

}  // namespace tercet
