#include "coordinator/scheduling/task_table.h"

namespace tercet {
namespace {

// A scan's rate is averaged over this time, or over this share of its run time if that is longer.
constexpr double kMinRateWindowSeconds = 4;
constexpr double kRateWindowShare = 1.0 / 16;

}  // namespace

ScheduledTask& TaskTable::add_attempt(TaskId task_id, WorkerId worker, AttemptId id, const Stage& stage,
                                      TimePoint now) {
  const auto [entry, is_new] = tasks_.try_emplace(
      task_id, ScheduledTask{.id = task_id, .worker = worker, .assign_time = now, .advance_time = now});
  ScheduledTask& task = entry->second;
  if (is_new) worker_tasks_[worker].push_back(&task);
  task.attempts[id] = &stage;
  attempt_tasks_[id] = &task;
  return task;
}

void TaskTable::remove_attempt(AttemptId id) {
  const auto entry = attempt_tasks_.extract(id);
  if (!entry) return;
  ScheduledTask* task = entry.mapped();
  task->attempts.erase(id);
  if (!task->attempts.empty()) return;
  std::erase(worker_tasks_.at(task->worker), task);
  tasks_.erase(tasks_.find(task->id));
}

bool TaskTable::record_progress(ScheduledTask& task, const TaskProgress& progress, bool was_paused, TimePoint now) {
  const bool has_advanced = progress.work_count > task.progress.work_count;
  if (has_advanced || !task.has_started()) {
    task.advance_time = now;
    task.advance_cpu_wait_seconds = progress.cpu_wait_seconds;
  }
  const double service_seconds = progress.get_service_seconds();
  if (const double interval_seconds = service_seconds - task.progress.get_service_seconds();
      interval_seconds > 0 && !was_paused) {
    const double window_seconds = std::max(kMinRateWindowSeconds, kRateWindowShare * service_seconds);
    const double weight = interval_seconds / std::clamp(window_seconds, interval_seconds, service_seconds);
    const auto record_count = static_cast<double>(progress.scanned_record_count - task.progress.scanned_record_count);
    task.records_per_second += weight * (record_count / interval_seconds - task.records_per_second);
    const double wait_seconds = progress.disk_wait_seconds - task.progress.disk_wait_seconds;
    task.disk_wait_share += weight * (wait_seconds / interval_seconds - task.disk_wait_share);
  }
  task.progress = progress;
  return has_advanced;
}

ScheduledTask* TaskTable::find_task(TaskId id) {
  const auto entry = tasks_.find(id);
  return entry == tasks_.end() ? nullptr : &entry->second;
}

std::span<const ScheduledTask* const> TaskTable::get_worker_tasks(WorkerId worker) const {
  const auto entry = worker_tasks_.find(worker);
  if (entry == worker_tasks_.end()) return {};
  return entry->second;
}

std::vector<const ScheduledTask*> TaskTable::list_stage_tasks(const Stage& stage) const {
  std::vector<const ScheduledTask*> tasks;
  for (const auto& [id, attempt] : stage.get_units().get_running_attempts()) tasks.push_back(&get_attempt_task(id));
  return tasks;
}

}  // namespace tercet
