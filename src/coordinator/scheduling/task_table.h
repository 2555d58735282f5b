#pragma once

#include <unordered_map>

#include "coordinator/scheduling/stage.h"

namespace tercet {

enum class TaskRole : uint8_t {
  kPrimary,
  kStraggler,  // Backups repeat its units.
  kBackup,
};

// A task from its assignment until its worker has reported all its attempts.
struct ScheduledTask {
  TaskId id = 0;
  WorkerId worker = 0;
  std::map<AttemptId, const Stage*> attempts;  // Not empty. Excludes those that have ended or are discarded.
  TaskRole role = TaskRole::kPrimary;
  TimePoint assign_time;
  TimePoint advance_time;  // When its progress counter last increased.
  TaskProgress progress;
  double advance_cpu_wait_seconds = 0;   // TaskProgress::cpu_wait_seconds at `advance_time`.
  double record_count = 0;               // A scan's estimated input.
  double records_per_second = 0;         // A scan's moving average.
  double disk_wait_share = 0;            // Of a scan's time, likewise.
  double unblocked_service_seconds = 0;  // A reader's service time when it last waited for a lost source.
  uint64_t pending_removal_id = 0;       // Of a ScanUpdate that the worker has not answered.
  bool is_recalled = false;

  bool has_started() const { return progress.run_seconds > 0; }
  // Returns the service time since `advance_time`.
  double get_idle_seconds(TimePoint now) const {
    return convert_to_seconds(now - advance_time) - std::max(progress.cpu_wait_seconds - advance_cpu_wait_seconds, 0.0);
  }
  // The attempts of a task have the same batch, thread count and units.
  const Stage& get_first_stage() const { return *attempts.begin()->second; }
  const std::vector<uint32_t>& get_units() const {
    return get_first_stage().get_units().get_running_attempts().at(attempts.begin()->first).units;
  }
};

// The number of a worker's tasks with one first stage.
struct StageLoad {
  const Stage* stage = nullptr;
  size_t task_count = 0;
};

// The assigned tasks, indexed by ID, attempt, worker and stage.
class TaskTable {
 public:
  // Creates the task with its first attempt.
  ScheduledTask& add_attempt(TaskId task_id, WorkerId worker, AttemptId id, const Stage& stage, TimePoint now);
  // Removes the task with its last attempt. Ignores an attempt that is not running.
  void remove_attempt(AttemptId id);
  // Stores `progress` and updates the task's rate, which ignores a pause. Returns whether the task has advanced.
  static bool record_progress(ScheduledTask& task, const TaskProgress& progress, bool was_paused, TimePoint now);

  ScheduledTask* find_task(TaskId id);
  const ScheduledTask& get_attempt_task(AttemptId id) const { return *attempt_tasks_.at(id); }
  std::span<const ScheduledTask* const> get_worker_tasks(WorkerId worker) const;
  std::span<const StageLoad> get_worker_loads(WorkerId worker) const;
  // Returns the tasks that have a running attempt of `stage`, in the order of those attempts' IDs.
  std::vector<const ScheduledTask*> list_stage_tasks(const Stage& stage) const;

 private:
  // A round can have 100,000 tasks, and is listed several times per pass. So a listing applies the removals in bulk.
  struct StageTasks {
    std::vector<std::pair<AttemptId, const ScheduledTask*>> attempts;
    std::vector<AttemptId> removed_ids;
    size_t sorted_count = 0;
  };

  // `change` is 1 or -1. Ignores a task without attempts.
  void change_load(const ScheduledTask& task, int change);

  // Never iterated, so their order does not affect any decision.
  std::unordered_map<TaskId, ScheduledTask> tasks_;
  std::unordered_map<AttemptId, ScheduledTask*> attempt_tasks_;
  std::unordered_map<WorkerId, std::vector<const ScheduledTask*>> worker_tasks_;
  std::unordered_map<WorkerId, std::vector<StageLoad>> worker_loads_;
  mutable std::unordered_map<const Stage*, StageTasks> stage_tasks_;
};

}  // namespace tercet
