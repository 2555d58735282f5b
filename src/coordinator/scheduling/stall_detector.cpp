#include "coordinator/scheduling/stall_detector.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace tercet {
namespace {

// Exceeds a suspect worker's grace period, a worker's preemption delays, and a stopped task's wait for its backup.
constexpr Duration kMaxInactivity = 15s;
// A cancelled task that runs for longer is stuck in a system call, and keeps its memory and threads.
constexpr Duration kMaxCancellationDuration = 5s;
// A condition that still holds is observed again within this time.
constexpr Duration kMaxObservationInterval = 4 * kHeartbeatInterval;

bool has_waiting_parts(const TaskGraph& graph, WorkerId worker) {
  return std::ranges::any_of(graph.get_plans() | std::views::values, [&](const ScheduledPlan& plan) {
    return std::ranges::any_of(plan.stages | std::views::values,
                               [&](const Stage& stage) { return stage.get_parts().get_waiting_bytes(worker) > 0; });
  });
}

bool is_computing(const Stage& stage) { return stage.has_running_attempts() && stage.has_all_inputs(); }

bool has_running_input(const Stage& stage) {
  return std::ranges::any_of(stage.get_inputs(), [](const Stage* input) {
    return is_computing(*input) || (input->is_active() && has_running_input(*input));
  });
}

// Returns a copy, so that the caller can remove tasks.
std::vector<const ScheduledTask*> list_worker_tasks(const TaskGraph& graph, WorkerId worker) {
  return {std::from_range, graph.get_tasks().get_worker_tasks(worker)};
}

}  // namespace

void StallDetector::record_heartbeat(const ProgressReported& report) {
  const TimePoint now = graph_.get_time().now;
  WorkerActivity& activity = activities_[report.worker];
  activity.heartbeat_time = now;
  for (const TaskProgress& progress : report.tasks) {
    ListedTask& task = activity.tasks.try_emplace(progress.id, ListedTask{.scheduled_time = now}).first->second;
    task.heartbeat_time = now;
    if (std::exchange(task.work_count, progress.work_count) < progress.work_count)
      advance_time_ = activity.advance_time = now;
  }
}

// A short task appears in no heartbeat.
void StallDetector::record_ended_attempts(const AttemptsEnded& report) {
  if (std::ranges::contains(report.attempts, AttemptState::kSucceeded, &AttemptStatus::state))
    advance_time_ = activities_[report.worker].advance_time = graph_.get_time().now;
}

void StallDetector::check_stages(std::span<const Stage* const> active_stages) {
  const bool is_recovery_running = std::ranges::any_of(
      active_stages, [](const Stage* stage) { return stage->is_recovery() && is_computing(*stage); });
  for (auto& [id, activity] : activities_) {
    const ScheduledWorker& worker = workers_.get_worker(id);
    if (worker.suspect_time) continue;
    check_listed_tasks(worker, activity);
    check_queue(worker, activity, is_recovery_running);
  }
  for (const Stage* stage : active_stages) check_stage(*stage);
}

void StallDetector::check_listed_tasks(const ScheduledWorker& worker, WorkerActivity& activity) {
  const TimePoint now = graph_.get_time().now;
  for (const ScheduledTask* task : list_worker_tasks(graph_, worker.description.id)) {
    ListedTask& listed_task = activity.tasks[task->id];
    listed_task.scheduled_time = now;
    const TimePoint start_time = std::max({listed_task.heartbeat_time, task->assign_time, worker.return_time});
    if (activity.heartbeat_time - start_time <= kMaxInactivity) continue;
    // Each repetition may advance first, so only a series of failures ends the stage.
    const std::string cause = format_text("{}: a task's report does not arrive", worker.description.name);
    for (const auto& [id, stage] : task->attempts) graph_.record_failure(*stage, cause, task->assign_time);
    withdraw_task(*task);
  }
  std::erase_if(activity.tasks, [&](const auto& entry) {
    return entry.second.scheduled_time < now && entry.second.heartbeat_time < activity.heartbeat_time;
  });
  for (const ListedTask& task : activity.tasks | std::views::values) {
    if (task.heartbeat_time - task.scheduled_time > kMaxCancellationDuration)
      workers_.start_quarantine(worker.description.id, now);
  }
}

void StallDetector::check_queue(const ScheduledWorker& worker, WorkerActivity& activity, bool is_recovery_running) {
  const TimePoint now = graph_.get_time().now;
  const WorkerId id = worker.description.id;
  std::vector<const ScheduledTask*> tasks = list_worker_tasks(graph_, id);
  const bool has_live_task =
      std::ranges::any_of(tasks, [&](const ScheduledTask* task) { return task->has_started() && !has_stopped(*task); });
  std::erase_if(tasks, [&](const ScheduledTask* task) {
    return task->has_started() || activity.tasks.at(task->id).heartbeat_time < activity.heartbeat_time;
  });
  // Readers keep their memory while their input is recomputed, which can take minutes and has its own stall timeout.
  std::erase_if(tasks, [&](const ScheduledTask* task) {
    const Stage& stage = task->get_first_stage();
    return !stage.has_all_inputs() || (is_recovery_running && !stage.is_recovery());
  });
  if (tasks.empty()) return;
  if (now - std::exchange(activity.queued_time, now) > kMaxObservationInterval) activity.queue_start_time = now;
  const TimePoint start_time = std::max({activity.queue_start_time, activity.advance_time, worker.return_time});
  if (has_live_task || now - start_time <= kMaxInactivity) return;
  activity.queue_start_time = now;
  if (discard_blocked_readers(id)) return;
  // A task with parts may wait for a slow exporter. The worker bounds that wait.
  const bool is_exporting = has_waiting_parts(graph_, id);
  for (const ScheduledTask* task : tasks) {
    if (is_exporting && task->get_first_stage().has_parts()) continue;
    spdlog::warn("queued_task_withdrawn worker={} task={:016x}", worker.description.name, task->id);
    for (const Stage* stage : task->attempts | std::views::values)
      graph_.record_blockage(*stage, format_text("{}: a queued task does not start", worker.description.name));
    withdraw_task(*task);
  }
}

void StallDetector::check_stage(const Stage& stage) {
  // While an input is recomputed, its own stall timeout applies.
  if (!stage.has_all_inputs() && stage.has_running_attempts()) return;
  const std::vector<const ScheduledTask*> tasks = graph_.get_tasks().list_stage_tasks(stage);
  if (!tasks.empty() && std::ranges::all_of(tasks, [&](const ScheduledTask* task) { return has_stopped(*task); })) {
    const std::string& name = workers_.get_worker(tasks[0]->worker).description.name;
    // The failure of a reader's source is the more specific cause.
    const InputProgress& input = tasks[0]->progress.input;
    std::string cause = stage.get_retry_policy().get_blockage_cause();
    if (cause.empty() || (input.awaited_source == 0 && !input.has_failed_source()))
      cause = format_text("{}: a running task does not advance", name);
    return graph_.record_blockage(stage, cause);
  }
  // A blockage has ended if it no longer recurs, and the stage waits behind work that advances.
  const std::optional<TimePoint> blockage_time = stage.get_retry_policy().get_last_blockage_time();
  if (!blockage_time) return;
  TimePoint advance_time = tasks.empty() ? advance_time_ : TimePoint();
  for (const ScheduledTask* task : tasks) {
    if (!task->has_started()) advance_time = std::max(advance_time, activities_[task->worker].advance_time);
  }
  if (advance_time - *blockage_time > kMaxObservationInterval) graph_.clear_blockage(stage);
}

bool StallDetector::has_stopped(const ScheduledTask& task) const {
  const TimePoint start_time = graph_.get_time().now - kMaxInactivity;
  if (!task.has_started() || task.advance_time >= start_time) return false;
  // A request that waits in another worker's queue has its own timeout.
  const AttemptLocation* source = graph_.find_attempt(task.progress.input.awaited_source);
  return source == nullptr || source->worker == task.worker || task.progress.input.has_failed_source();
}

bool StallDetector::discard_blocked_readers(WorkerId worker) {
  std::vector<const ScheduledTask*> readers = list_worker_tasks(graph_, worker);
  std::erase_if(readers, [](const ScheduledTask* task) {
    return task->get_first_stage().has_all_inputs() || has_running_input(task->get_first_stage());
  });
  for (const ScheduledTask* reader : readers) graph_.discard_attempt(reader->id);
  return !readers.empty();
}

void StallDetector::withdraw_task(const ScheduledTask& task) {
  workers_.start_quarantine(task.worker, graph_.get_time().now);
  // Discarding the last attempt destroys `task`.
  for (const auto& [id, stage] : std::map(task.attempts)) graph_.discard_attempt(id);
}

}  // namespace tercet
