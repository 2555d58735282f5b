// The life cycle of attempts: assignment or adoption, progress, and acceptance, failure or loss.
#include <spdlog/spdlog.h>

#include <ranges>

#include "coordinator/scheduling/assignment_builder.h"
#include "coordinator/scheduling/partial_outputs.h"
#include "coordinator/scheduling/task_graph.h"

namespace tercet {
namespace {

// A scan that gave up all its units before it claimed one leaves nothing to repeat.
bool has_done_work(const AttemptStatus& status) { return status.work_count > 0 && !status.name.units.empty(); }

}  // namespace

ScheduledTask& TaskGraph::add_attempt(const Stage& stage, WorkerId worker, TaskId task_id, const AttemptName& name) {
  get_mutable(stage).start_attempt(name.id, worker, name.units, time_.unix_ms);
  if (!name.omitted_partitions.empty()) get_mutable(stage).record_omission(name.id, name.omitted_partitions);
  attempts_[name.id] = {.stage = &stage, .worker = worker, .assign_time = time_.now};
  worker_attempts_[worker].insert(name.id);
  ScheduledTask& task = tasks_.add_attempt(task_id, worker, name.id, stage, time_.now);
  if (stage.is_scan()) task.record_count = stage.get_scan_input()->estimate_record_count(name.units);
  return task;
}

// Leaves the stage unchanged.
AttemptLocation TaskGraph::remove_attempt(AttemptId id) {
  const AttemptLocation location = attempts_.at(id);
  attempts_.erase(id);
  worker_attempts_.at(location.worker).erase(id);
  tasks_.remove_attempt(id);
  return location;
}

const AttemptLocation* TaskGraph::find_attempt(AttemptId id) const {
  const auto entry = attempts_.find(id);
  return entry == attempts_.end() ? nullptr : &entry->second;
}

std::vector<AttemptId> TaskGraph::list_worker_attempts(WorkerId worker) const {
  const auto entry = worker_attempts_.find(worker);
  if (entry == worker_attempts_.end()) return {};
  return {entry->second.begin(), entry->second.end()};
}

void TaskGraph::start_task(std::span<const Stage* const> stages, WorkerId worker, const std::vector<uint32_t>& units,
                           TaskRole role, const TaskData& data) {
  const TaskId id = last_id_ + 1;
  TaskAssignment assignment = build_assignment(id, stages, workers_.get_worker(worker), units, replicas_);
  if (data.inputs) {
    const std::pair inputs(workers_.get_worker(worker).session_id, data.inputs);
    assignment.reuses_inputs = std::exchange(sent_inputs_[worker], inputs) == inputs;
    if (!assignment.reuses_inputs) assignment.inputs = data.inputs;
  }
  set_preemption_policy(assignment, *stages[0], worker);
  assignment.fetch_timeout_ms = time_.get_fetch_timeout().count();
  assignment.min_free_disk_bytes =
      std::ranges::min(stages | std::views::transform([&](const Stage* stage) {
                         return stage->get_retry_policy().get_min_free_disk_bytes(time_.now);
                       }));
  for (const auto& [stage, attempt] : std::views::zip(stages, assignment.attempts)) {
    std::vector<PartitionRange>& omitted_partitions = attempt.name.omitted_partitions;
    if (data.omitted_partitions.contains(stage)) omitted_partitions = data.omitted_partitions.at(stage);
    add_attempt(*stage, worker, id, {.id = ++last_id_, .units = units, .omitted_partitions = omitted_partitions}).role =
        role;
    get_mutable(*stage).track_attempt(last_id_);
  }
  send_command(worker, std::move(assignment));
}

void TaskGraph::set_task_units(const ScheduledTask& task, const std::vector<uint32_t>& units) {
  for (const auto& [id, stage] : task.attempts) get_mutable(*stage).set_attempt_units(id, units);
  if (const auto& input = task.get_first_stage().get_scan_input()) {
    tasks_.find_task(task.id)->record_count = input->estimate_record_count(units);
  }
}

void TaskGraph::add_scan_units(const ScheduledTask& task, std::span<const uint32_t> units) {
  std::vector<uint32_t> all_units = task.get_units();
  all_units.append_range(units);
  set_task_units(task, all_units);
  send_command(task.worker, ScanUpdate{task.id, task.get_first_stage().get_scan_input()->describe_units(units)});
}

void TaskGraph::request_unit_removal(const ScheduledTask& task, std::vector<uint32_t> units) {
  std::ranges::sort(units);
  if (task.progress.claimed_unit_count == 0) {
    for (const uint32_t unit : units) get_mutable(task.get_first_stage()).record_unit_recall(unit);
  }
  tasks_.find_task(task.id)->pending_removal_id = ++last_id_;
  send_command(task.worker, ScanUpdate{.task_id = task.id, .removal_id = last_id_, .removed_units = std::move(units)});
}

void TaskGraph::mark_straggler(const ScheduledTask& task) {
  spdlog::info("backup_started worker={} task={:016x}", workers_.get_worker(task.worker).description.name, task.id);
  get_mutable(task.get_first_stage()).record_backup();
  tasks_.find_task(task.id)->role = TaskRole::kStraggler;
}

void TaskGraph::recall_task(const ScheduledTask& task) {
  get_mutable(task.get_first_stage()).record_recall(task.get_units()[0]);
  tasks_.find_task(task.id)->is_recalled = true;
  send_command(task.worker, AttemptCommand{task.id, AttemptAction::kRecall});
}

void TaskGraph::discard_attempt(AttemptId id) {
  if (!attempts_.contains(id)) return;
  const AttemptLocation location = remove_attempt(id);
  const Stage& stage = *location.stage;
  if (stage.get_units().get_running_attempts().contains(id)) {
    cancelled_attempts_[id] = location;
    get_mutable(stage).get_meter().set_lost_traffic(id, location.interim_traffic);
  }
  get_mutable(stage).remove_attempt(id);
  send_command(location.worker, AttemptCommand{id});
  if (stage.has_parts()) stage.get_plan().signal->notify_change();
}

void TaskGraph::grant_input_permits(const Stage& stage, std::span<const AttemptId> ids) {
  UsageMeter& meter = get_mutable(stage).get_meter();
  for (const AttemptId id : ids) {
    if (meter.grant_permit(id)) send_command(attempts_.at(id).worker, AttemptCommand{id, AttemptAction::kPermitInput});
  }
}

void TaskGraph::abandon_attempt(AttemptId id) {
  Stage& stage = get_mutable(*attempts_.at(id).stage);
  stage.get_meter().record_retry();
  stage.record_repeated_task();
  if (stage.get_units().get_running_attempts().contains(id)) return discard_attempt(id);
  abandoned_outputs_[id] = remove_attempt(id);
  stage.remove_attempt(id);
  if (stage.has_parts()) stage.get_plan().signal->notify_change();
}

void TaskGraph::record_damaged_output(AttemptId id) {
  const AttemptLocation* location = find_attempt(id);
  if (location == nullptr) return;
  get_mutable(*location->stage).record_damaged_output(location->worker);
  workers_.start_quarantine(location->worker, time_.now);
}

void TaskGraph::reconcile_attempts(WorkerId worker, std::vector<AttemptStatus> attempts) {
  std::set<AttemptId> held_ids;
  for (const AttemptStatus& status : attempts) held_ids.insert(status.name.id);
  for (const AttemptId id : list_worker_attempts(worker)) {
    if (!held_ids.contains(id)) abandon_attempt(id);
  }
  std::erase_if(abandoned_outputs_, [&](const auto& entry) { return entry.second.worker == worker; });
  for (ScheduledPlan& plan : plans_ | std::views::values) {
    std::erase_if(plan.offered_attempts, [&](const auto& entry) { return entry.second.first == worker; });
  }
  for (AttemptStatus& status : attempts) {
    const AttemptLocation* location = find_attempt(status.name.id);
    if (location == nullptr) {
      adopt_attempt(worker, std::move(status));
    } else if (status.state != AttemptState::kRunning) {
      apply_status(worker, status);
    } else if (status.name.units.empty()) {
      discard_attempt(status.name.id);
    } else if (ScheduledTask* task = tasks_.find_task(status.task_id)) {
      // The last commands of the previous session may not have arrived.
      task->pending_removal_id = 0;
      set_task_units(*task, status.name.units);
    }
  }
  if (tasks_.get_worker_tasks(worker).empty()) return;
  for (const SourceReplacement& replacement : replacements_) send_command(worker, replacement);
}

void TaskGraph::adopt_attempt(WorkerId worker, AttemptStatus status) {
  const AttemptId id = status.name.id;
  const auto plan = plans_.find(status.name.plan_id);
  if (plan == plans_.end()) return send_command(worker, AttemptCommand{id});
  const auto entry = plan->second.stages.find(status.name.stage);
  if (entry == plan->second.stages.end()) {
    plan->second.offered_attempts[id] = {worker, std::move(status)};
    return;
  }
  const Stage& stage = entry->second;
  const bool is_running = status.state == AttemptState::kRunning;
  // The units of a shared scan may have changed since the offer, if another of its attempts was adopted earlier.
  if (const ScheduledTask* task = is_running ? tasks_.find_task(status.task_id) : nullptr) {
    status.name.units = task->get_units();
  }
  // Readers never return to a source that they were told to replace.
  const bool is_replaced = std::ranges::contains(replacements_, id, &SourceReplacement::lost_id);
  const ScheduledWorker& holder = workers_.get_worker(worker);
  const bool is_moving = (holder.slowdown || holder.is_isolated) && stage.get_units().has_gap(id);
  if (is_replaced || is_moving || stage.is_stopped() ||
      has_running_reader(*this, stage, status.name.omitted_partitions) ||
      stage.get_definition().parameter_hash != status.name.parameter_hash ||
      !stage.get_units().can_adopt(status.name.units, status.state == AttemptState::kSucceeded)) {
    return send_command(worker, AttemptCommand{id});
  }
  cancelled_attempts_.erase(id);
  add_attempt(stage, worker, status.task_id, status.name);
  get_mutable(stage).get_meter().set_lost_traffic(id, std::nullopt);
  // An attempt of a full shuffle is known from the ledger, has been counted, or has yet to request its permit.
  if (is_running && !stage.needs_input_permits()) get_mutable(stage).track_attempt(id);
  if (!is_running) apply_status(worker, status, true);
}

bool TaskGraph::apply_progress(WorkerId worker, const TaskProgress& progress) {
  ScheduledTask* task = tasks_.find_task(progress.id);
  if (task == nullptr || task->worker != worker) return false;
  const bool was_paused = workers_.get_worker(worker).suspect_time.has_value();
  if (TaskTable::record_progress(*task, progress, was_paused, time_.now)) {
    for (const auto& [id, stage] : task->attempts) get_mutable(*stage).get_retry_policy().record_progress();
  }
  if (task->pending_removal_id == 0 || task->pending_removal_id != task->progress.removal_id) return true;
  task->pending_removal_id = 0;
  std::vector<uint32_t> units = task->get_units();
  std::erase_if(units, [&](uint32_t unit) { return std::ranges::binary_search(task->progress.removed_units, unit); });
  set_task_units(*task, units);
  if (!units.empty()) return true;
  for (const auto& [id, stage] : std::map(task->attempts)) discard_attempt(id);
  return false;
}

void TaskGraph::apply_interim_status(const AttemptStatus& status) {
  const AttemptId id = status.name.id;
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) return;
  AttemptLocation& location = entry->second;
  Stage& stage = get_mutable(*location.stage);
  if (!stage.get_units().get_running_attempts().contains(id)) return;
  if (!status.is_permit_request) {
    location.interim_traffic = status.traffic;
  } else if (stage.request_input_permit(id)) {
    send_command(location.worker, AttemptCommand{id, AttemptAction::kPermitInput});
  } else if (!stage.get_plan().has_permit_request->exchange(true)) {
    stage.get_plan().signal->notify_change();
  }
}

void TaskGraph::apply_status(WorkerId worker, const AttemptStatus& status, bool is_adopted) {
  const AttemptId id = status.name.id;
  if (status.state == AttemptState::kRunning) return apply_interim_status(status);
  if (const auto cancelled = cancelled_attempts_.extract(id)) {
    Stage& stage = get_mutable(*cancelled.mapped().stage);
    record_io(stage, status);
    stage.get_meter().record_unused_attempt(status);
    if (has_done_work(status)) stage.get_meter().record_retry();
    return stage.get_plan().signal->notify_change();
  }
  const AttemptLocation* location = find_attempt(id);
  if (location == nullptr) {
    const auto plan = plans_.find(status.name.plan_id);
    if (plan != plans_.end() && plan->second.offered_attempts.contains(id)) {
      plan->second.offered_attempts[id].second = status;
    }
    return;
  }
  Stage& stage = get_mutable(*location->stage);
  if (location->worker != worker || !stage.get_units().get_running_attempts().contains(id)) return;
  const size_t reported_count = stage.get_status().reported_count;
  if (status.state != AttemptState::kSucceeded) {
    apply_failure(stage, worker, status);
  } else if (stage.has_expected_report(status)) {
    apply_success(stage, worker, status);
  } else {
    AttemptStatus failure = status;
    failure.state = AttemptState::kFailed;
    failure.error_message = "a recomputed part differs from its first computation in checksum, count or bounds";
    record_damaged_output(id);
    send_command(worker, AttemptCommand{id});
    apply_failure(stage, worker, failure);
  }
  // An output that returns with its worker has been counted before.
  if (!is_adopted || stage.get_status().reported_count > reported_count) record_io(stage, status);
}

void TaskGraph::record_io(const Stage& stage, const AttemptStatus& status) {
  const auto usage = batch_usages_.find(stage.get_plan().batch_id);
  if (usage == batch_usages_.end()) return;
  usage->second.io.add_counters(status.io);
  usage->second.thread_seconds += status.get_service_seconds() * stage.get_definition().thread_count;
  for (const auto& [job, traffic] : status.traffic) usage->second.network_bytes += traffic.network_bytes;
}

void TaskGraph::apply_success(Stage& stage, WorkerId worker, const AttemptStatus& status) {
  const AttemptId id = status.name.id;
  tasks_.remove_attempt(id);
  attempts_.at(id).interim_traffic.clear();
  const UnitTable::Acceptance acceptance = stage.accept_attempt(status, time_.unix_ms);
  if (!acceptance.is_accepted) return send_command(remove_attempt(id).worker, AttemptCommand{id});
  for (const AttemptId other_id : acceptance.displaced_outputs | std::views::keys) {
    send_command(remove_attempt(other_id).worker, AttemptCommand{other_id});
  }
  for (const AttemptId other_id : acceptance.redundant_attempts) discard_attempt(other_id);
  if (acceptance.filled_gap != 0) publish_replacement(stage, acceptance);
  for (uint32_t index = 0; index < status.parts.size(); ++index) {
    const ScheduledPart& part = stage.get_parts().get_part({index, status.name.units[0]});
    if (part.state == PartDelivery::kDelivered && !status.parts[index].is_delivered()) {
      send_command(worker, AttemptCommand{id, AttemptAction::kDeletePart, index});
    }
  }
  if (stage.has_parts() || (!stage.is_scan() && stage.has_all_reports())) stage.get_plan().signal->notify_change();
}

void TaskGraph::apply_failure(Stage& stage, WorkerId worker, const AttemptStatus& status) {
  const TimePoint assign_time = tasks_.get_attempt_task(status.name.id).assign_time;
  remove_attempt(status.name.id);
  stage.remove_attempt(status.name.id);
  stage.get_plan().signal->notify_change();
  stage.get_meter().record_unused_attempt(status);
  if (status.state != AttemptState::kCancelled || has_done_work(status)) stage.get_meter().record_retry();
  if (status.state == AttemptState::kCancelled) {
    if (has_done_work(status)) stage.record_preemption();
    return;
  }
  stage.record_repeated_task();

  const std::string cause = format_text("{}: {}", workers_.get_worker(worker).description.name, status.error_message);
  record_failure(stage, cause, assign_time);
  RetryPolicy& policy = stage.get_retry_policy();
  if (status.state == AttemptState::kSourceLost) {
    record_damaged_output(status.failed_source);
    discard_attempt(status.failed_source);
  } else if (status.state == AttemptState::kFailed) {
    policy.record_permanent_failure(status.error_message);
  } else if (status.state == AttemptState::kFailedTransiently && status.bad_groups.empty()) {
    workers_.start_quarantine(worker, time_.now);
    if (status.insufficient_disk_bytes)
      policy.record_full_disk(worker, *status.insufficient_disk_bytes, stage.is_retry_budget_low(), time_.now);
    // A stored part's other replicas may be dead but not yet expired, and each retry is charged to the round budget.
    if (stage.has_stored_parts()) policy.delay_retries(time_.now + time_.heartbeat_timeout);
  }
  for (const GroupId group : status.bad_groups) replicas_.report_bad_replica(group, worker);
}

void TaskGraph::record_failure(const Stage& stage, const std::string& cause, TimePoint assign_time) {
  spdlog::warn("attempt_failed plan={} stage={} cause={:?}", stage.get_plan().id, stage.get_definition().id, cause);
  get_mutable(stage).get_retry_policy().record_failed_attempt(cause, assign_time, time_.now);
  stage.get_plan().signal->notify_change();
}

}  // namespace tercet
