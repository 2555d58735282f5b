#include "coordinator/scheduling/task_table.h"

#include <ranges>

namespace tercet {
namespace {

// A scan's rate is averaged over this time, or over this share of its run time if that is longer.
constexpr double kMinRateWindowSeconds = 4;
constexpr double kRateWindowShare = 1.0 / 16;

bool is_waiting_for_recovery(const ScheduledTask& task, const InputProgress& input) {
  return !input.unreachable_sources.empty() ||
         ((input.has_failed_source() || input.awaited_source != 0) && !task.get_first_stage().has_all_inputs());
}

}  // namespace

ScheduledTask& TaskTable::add_attempt(TaskId task_id, WorkerId worker, AttemptId id, const Stage& stage,
                                      TimePoint now) {
  const auto [entry, is_new] = tasks_.try_emplace(
      task_id, ScheduledTask{.id = task_id, .worker = worker, .assign_time = now, .advance_time = now});
  ScheduledTask& task = entry->second;
  if (is_new) worker_tasks_[worker].push_back(&task);
  change_load(task, -1);
  task.attempts[id] = &stage;
  change_load(task, 1);
  stage_tasks_[&stage].attempts.emplace_back(id, &task);
  attempt_tasks_[id] = &task;
  return task;
}

void TaskTable::change_load(const ScheduledTask& task, int change) {
  if (task.attempts.empty()) return;
  std::vector<StageLoad>& loads = worker_loads_[task.worker];
  auto load = std::ranges::find(loads, &task.get_first_stage(), &StageLoad::stage);
  if (load == loads.end()) load = loads.insert(load, {&task.get_first_stage()});
  load->task_count += change;
  if (load->task_count == 0) loads.erase(load);
}

void TaskTable::remove_attempt(AttemptId id) {
  const auto entry = attempt_tasks_.extract(id);
  if (!entry) return;
  ScheduledTask* task = entry.mapped();
  const Stage* stage = task->attempts.at(id);
  StageTasks& stage_tasks = stage_tasks_.at(stage);
  stage_tasks.removed_ids.push_back(id);
  if (stage_tasks.removed_ids.size() == stage_tasks.attempts.size()) stage_tasks_.erase(stage);
  change_load(*task, -1);
  task->attempts.erase(id);
  change_load(*task, 1);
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
  if (is_waiting_for_recovery(task, task.progress.input) || is_waiting_for_recovery(task, progress.input))
    task.unblocked_service_seconds = service_seconds;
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

std::span<const StageLoad> TaskTable::get_worker_loads(WorkerId worker) const {
  const auto entry = worker_loads_.find(worker);
  if (entry == worker_loads_.end()) return {};
  return entry->second;
}

std::vector<const ScheduledTask*> TaskTable::list_stage_tasks(const Stage& stage) const {
  const auto entry = stage_tasks_.find(&stage);
  if (entry == stage_tasks_.end()) return {};
  auto& [attempts, removed_ids, sorted_count] = entry->second;
  // An adoption can add a removed ID again. The order is stable, so the removal applies to the earlier entry.
  const auto get_id = [](const auto& attempt) { return attempt.first; };
  const auto sorted_end = attempts.begin() + static_cast<ptrdiff_t>(sorted_count);
  std::ranges::stable_sort(sorted_end, attempts.end(), {}, get_id);
  std::ranges::inplace_merge(attempts, sorted_end, {}, get_id);
  std::ranges::sort(removed_ids, std::greater());
  sorted_count = 0;
  for (const auto& attempt : attempts) {
    if (!removed_ids.empty() && removed_ids.back() == attempt.first) {
      removed_ids.pop_back();
    } else {
      attempts[sorted_count++] = attempt;
    }
  }
  attempts.resize(sorted_count);
  return {std::from_range, attempts | std::views::values};
}

}  // namespace tercet
