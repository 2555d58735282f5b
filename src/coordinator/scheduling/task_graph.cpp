// The life cycle of plans and stages. See also task_graph_attempts.cpp and task_graph_sources.cpp.
#include "coordinator/scheduling/task_graph.h"

#include <ranges>

#include "task/window_scan.h"

namespace tercet {
namespace {

// After a failed read of a part, its worker is either suspect or known to be alive within this time. A task that
// started earlier would wait for that worker's chunks while it holds the memory for their replacement.
constexpr Duration kUnreadablePartRetryDelay = 500ms;
// The exported parts that were lost together are reported within this time, so that one partial scan serves them all.
constexpr Duration kLostPartReportDelay = 200ms;

}  // namespace

void TaskGraph::add_plan(PlanDefinition definition) {
  batch_usages_.try_emplace(definition.batch_id);
  ScheduledPlan& plan = plans_[definition.id];
  plan.definition = std::move(definition);
}

void TaskGraph::remove_plan(const std::string& plan_id) {
  ScheduledPlan& plan = plans_.at(plan_id);
  for (auto& [id, stage] : plan.stages | std::views::reverse) discard_stage_attempts(stage);
  for (const auto& [id, offer] : plan.offered_attempts) send_command(offer.first, AttemptCommand{id});
  std::erase_if(cancelled_attempts_, [&](const auto& entry) { return entry.second.stage->get_plan().id == plan_id; });
  plans_.erase(plan_id);
  sent_inputs_.clear();
}

// Stages with the same units get the same object, so a comparison of pointers tells whether they can share a scan.
std::shared_ptr<const ScanInput> TaskGraph::share_scan_input(const PlanDefinition& plan,
                                                             const StageDefinition& stage) const {
  auto input = std::make_shared<const ScanInput>(plan.snapshot, stage.time_intervals, stage.slicing,
                                                 stage.function == kWindowScanFunction);
  for (const ScheduledPlan& other_plan : plans_ | std::views::values) {
    for (const Stage& other : other_plan.stages | std::views::values) {
      if (other.is_scan() && other.get_scan_input()->has_same_units(*input)) return other.get_scan_input();
    }
  }
  return input;
}

void TaskGraph::add_stage(const std::string& plan_id, StageDefinition definition) {
  ScheduledPlan& plan = plans_.at(plan_id);
  const StageId id = definition.id;
  std::vector<const Stage*> inputs;
  inputs.reserve(definition.inputs.size());
  for (const StageId input : definition.inputs) inputs.push_back(&plan.stages.at(input));
  auto scan_input = definition.is_scan ? share_scan_input(plan.definition, definition) : nullptr;
  plan.stages.try_emplace(id, plan.definition, std::move(definition), std::move(inputs), std::move(scan_input));
  for (auto& [attempt_id, offer] : std::exchange(plan.offered_attempts, {})) {
    adopt_attempt(offer.first, std::move(offer.second));
  }
}

void TaskGraph::cancel_stage(const Stage& stage) {
  get_mutable(stage).cancel_stage();
  discard_stage_attempts(get_mutable(stage));
}

void TaskGraph::discard_stage_attempts(Stage& stage) {
  stage.set_outputs_required(false);
  const UnitTable& units = stage.get_units();
  while (!units.get_running_attempts().empty()) discard_attempt(units.get_running_attempts().begin()->first);
  while (!units.get_outputs().empty()) discard_attempt(units.get_outputs().begin()->first);
  for (const AttemptId gap : units.get_gaps() | std::views::keys) placeholders_.erase(gap);
  stage.clear_sources();
  stage_inputs_.erase(&stage);
  for (const auto& [id, location] : abandoned_outputs_) {
    if (location.stage == &stage) send_command(location.worker, AttemptCommand{id});
  }
  std::erase_if(abandoned_outputs_, [&](const auto& entry) { return entry.second.stage == &stage; });
  std::erase_if(replacements_, [&](const SourceReplacement& replacement) {
    return replacement.stage == stage.get_definition().id && replacement.plan_id == stage.get_plan().id;
  });
}

void TaskGraph::acknowledge_part(const Stage& stage, StagePartIndex index) {
  const ScheduledPart& part = stage.get_parts().get_part(index);
  if (part.state == PartDelivery::kReady) {
    send_command(part.worker, AttemptCommand{part.attempt_id, AttemptAction::kDeletePart, index.output_index});
  }
  get_mutable(stage).set_part_state(index, PartDelivery::kDelivered);
}

bool TaskGraph::is_restart_possible(AttemptId id) {
  AttemptLocation& location = attempts_.at(id);
  const ScheduledWorker& worker = workers_.get_worker(location.worker);
  const TimePoint start_time = time_.now - time_.heartbeat_timeout;
  // The new process holds the part, and the read may have failed before that process started.
  if (worker.restart_time > start_time) return true;
  if (!location.stage->is_retry_budget_low()) return false;
  const TimePoint unreadable_time = location.unreadable_time.value_or(time_.now);
  location.unreadable_time = unreadable_time;
  return unreadable_time > start_time || !worker.is_responsive_since(start_time);
}

void TaskGraph::invalidate_part(const Stage& stage, StagePartIndex index, AttemptId attempt_id) {
  const ScheduledPart& part = stage.get_parts().get_part(index);
  if (attempt_id == 0 ? part.state != PartDelivery::kDelivered : attempt_id != part.attempt_id) return;
  if (attempt_id != 0 && is_restart_possible(attempt_id)) return;
  if (attempt_id != 0) get_mutable(stage).record_repeated_task();
  if (attempt_id != 0 && !workers_.get_worker(part.worker).suspect_time) {
    // The exporter may be unable to reach that worker at all, so the next attempt goes elsewhere.
    workers_.start_quarantine(part.worker, time_.now);
    record_blockage(stage, "the exporter cannot read a part");
    get_mutable(stage).get_retry_policy().delay_retries(time_.now + kUnreadablePartRetryDelay);
  }
  for (const Stage* input : stage.get_inputs()) {
    if (attempt_id == 0) get_mutable(*input).get_retry_policy().delay_retries(time_.now + kLostPartReportDelay);
  }
  get_mutable(stage).set_part_state(index, PartDelivery::kPending);
  discard_attempt(part.attempt_id);
}

void TaskGraph::record_blockage(const Stage& stage, const std::string& cause) {
  get_mutable(stage).get_retry_policy().record_blockage(cause, time_.now);
  if (stage.is_stopped()) stage.get_plan().signal->notify_change();
}

void TaskGraph::propagate_requirements() {
  for (ScheduledPlan& plan : plans_ | std::views::values) propagate_requirements(plan);
}

void TaskGraph::propagate_requirements(ScheduledPlan& plan) {
  std::set<StageId> required_ids;  // Their outputs must be complete.
  std::set<StageId> retained_ids;  // Their outputs may be read again.
  std::set<StageId> recovery_input_ids;
  bool is_repeating_parts = false;
  for (auto& [id, stage] : plan.stages | std::views::reverse) {
    stage.set_outputs_required(required_ids.contains(id));
    stage.set_recovery_input(recovery_input_ids.contains(id));
    // The attempts of a stage with parts tell the next leader which parts are exported.
    if (stage.is_released() && stage.is_settled() && !retained_ids.contains(id) && !stage.has_parts()) {
      discard_stage_attempts(stage);
    }
    // The key windows of a sort may not fit the scratch space together, so their lost parts are repeated in turn.
    const bool repeats_parts = stage.is_active() && stage.has_parts() && stage.has_all_reports();
    const bool is_deferred = repeats_parts && is_repeating_parts && !stage.has_running_attempts();
    is_repeating_parts |= repeats_parts;
    if (stage.is_active() && !stage.is_stopped() && !is_deferred) {
      required_ids.insert_range(stage.get_definition().inputs);
      if (stage.is_recovery()) recovery_input_ids.insert_range(stage.get_definition().inputs);
    }
    if (stage.is_active() || !stage.is_settled()) retained_ids.insert_range(stage.get_definition().inputs);
  }
  for (Stage& stage : plan.stages | std::views::values) {
    if (!stage.is_active() || stage.is_stopped()) continue;
    stage.meter_inputs();
    for (const Stage* input : stage.get_inputs()) {
      if (const auto& failure = input->get_retry_policy().get_failure()) stage.get_retry_policy().set_failure(*failure);
      // While an input is recomputed, its own stall timeout applies.
      if (input->has_running_attempts()) stage.get_retry_policy().record_progress();
    }
    if (stage.is_stopped()) plan.definition.signal->notify_change();
  }
}

std::vector<const Stage*> TaskGraph::list_active_stages() const {
  std::vector<const Stage*> stages;
  for (const ScheduledPlan& plan : plans_ | std::views::values) {
    for (const Stage& stage : plan.stages | std::views::values) {
      if (stage.is_active() && !stage.is_stopped()) stages.push_back(&stage);
    }
  }
  std::ranges::stable_sort(stages, {}, [](const Stage* stage) {
    return std::pair(-int64_t{stage->get_plan().priority}, stage->get_plan().order);
  });
  return stages;
}

std::vector<const Stage*> TaskGraph::list_consumers(const Stage& stage) const {
  std::vector<const Stage*> consumers;
  for (const Stage& other : plans_.at(stage.get_plan().id).stages | std::views::values) {
    if (std::ranges::contains(other.get_inputs(), &stage)) consumers.push_back(&other);
  }
  return consumers;
}

void TaskGraph::send_command(WorkerId worker, WorkerCommand command) {
  commands_.push_back({worker, workers_.get_worker(worker).session_id, std::move(command)});
}

BatchUsage TaskGraph::get_batch_usage(const std::string& batch_id) const {
  const auto entry = batch_usages_.find(batch_id);
  return entry == batch_usages_.end() ? BatchUsage() : entry->second;
}

}  // namespace tercet
