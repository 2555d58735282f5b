#pragma once

#include "coordinator/scheduling/task_graph.h"

namespace tercet {

// Bounds the wait for tasks that do not start, advance or report, on workers that still send heartbeats.
class StallDetector {
 public:
  StallDetector(TaskGraph& graph, WorkerTable& workers) : graph_(graph), workers_(workers) {}

  void record_heartbeat(const ProgressReported& report);
  void record_ended_attempts(const AttemptsEnded& report);
  // Reassigns the tasks that do not start or report, and runs the stall timeout of each stage that cannot advance.
  void check_stages(std::span<const Stage* const> active_stages);

 private:
  struct ListedTask {
    uint64_t work_count = 0;
    TimePoint heartbeat_time;  // Of the last heartbeat that listed it.
    TimePoint scheduled_time;  // When the graph last had it.
  };
  struct WorkerActivity {
    std::map<TaskId, ListedTask> tasks;  // Includes cancelled tasks that have not ended.
    TimePoint heartbeat_time;
    TimePoint advance_time;      // When one of its tasks last advanced or succeeded.
    TimePoint queued_time;       // When it last had a task that was entitled to start.
    TimePoint queue_start_time;  // Since when it has had such tasks. A recall and reassignment does not reset it.
  };

  void check_listed_tasks(const ScheduledWorker& worker, WorkerActivity& activity);
  void check_queue(const ScheduledWorker& worker, WorkerActivity& activity, bool is_recovery_running);
  void check_stage(const Stage& stage);
  bool has_stopped(const ScheduledTask& task) const;
  // Returns whether `worker` had any reader of an input that nothing recomputes.
  bool discard_blocked_readers(WorkerId worker);
  void withdraw_task(const ScheduledTask& task);

  TaskGraph& graph_;
  WorkerTable& workers_;
  std::map<WorkerId, WorkerActivity> activities_;
  TimePoint advance_time_;  // The latest of all workers.
};

}  // namespace tercet
