#include "simulation/model_plan.h"

#include "base/message.h"
#include "simulation/model_task.h"

namespace tercet::simulation {
namespace {

StageDefinition define_stage(StageId id, const StageModel& model, double record_count,
                             std::span<const StageModel> consumers = {}) {
  ModelTask::StageWork work{model, record_count};
  for (StageId consumer_id = id; const StageModel& round : consumers)
    work.partition_bytes[++consumer_id] = round.input_bytes / round.task_count;
  return {.id = id,
          .parameter_hash = mix_bits(id),
          .function = model.function,
          .parameters = std::make_shared<Bytes>(encode_message(work)),
          .memory_bytes = model.memory_bytes,
          .thread_count = model.thread_count,
          .is_scan = model.task_count == 0,
          .block_kind = model.block_kind,
          .task_parameters = std::vector<Bytes>(model.task_count)};
}

}  // namespace

ModelPlan::ModelPlan(const PlanModel& model, PlanDefinition definition)
    : model_(model), definition_(std::move(definition)) {
  for (const GroupInfo& group : definition_.snapshot->groups) record_count_ += static_cast<double>(group.record_count);
}

void ModelPlan::attach_leader(TaskGraph& graph) {
  has_started_ = true;
  graph.add_plan(definition_);
  for (size_t index = 0; index < scan_ids_.size(); ++index) add_step(graph, index);
}

void ModelPlan::add_step(TaskGraph& graph, size_t step_index) {
  const StepModel& step = model_.steps[step_index];
  const StageId scan_id = scan_ids_[step_index];
  graph.add_stage(get_id(), define_stage(scan_id, step.scan, record_count_, step.rounds));
  StageId id = scan_id;
  for (const StageModel& round : step.rounds) {
    StageDefinition definition = define_stage(++id, round, record_count_);
    definition.inputs = {scan_id};
    definition.has_stored_reports = step_index < closed_step_count_;
    if (round.output_bytes > 0) {
      definition.spare_round_count = 1;  // As under the default round budget.
      definition.first_partition = Partition{.job = id};
      const auto part_bytes = static_cast<uint64_t>(round.output_bytes / round.task_count);
      definition.parts = {{.expected_bytes = round.expected_part_bytes > 0 ? round.expected_part_bytes : part_bytes}};
    }
    graph.add_stage(get_id(), std::move(definition));
    for (const auto& [task_index, worker] : rounds_.try_emplace(id, step_index, &round).first->second.exported_parts) {
      graph.acknowledge_part(graph.get_stage(get_id(), id), {0, task_index});
    }
  }
  graph.release_stage(graph.get_stage(get_id(), scan_id));
}

void ModelPlan::apply_exports(TaskGraph& graph) {
  for (const auto& [attempt, worker] : std::exchange(new_exports_, {})) {
    RoundRecord& round = rounds_.at(attempt.stage);
    if (round.exported_parts.try_emplace(attempt.units[0], worker).second)
      exported_bytes_[worker] += round.model->output_bytes / round.model->task_count;
    graph.acknowledge_part(graph.get_stage(get_id(), attempt.stage), {0, attempt.units[0]});
  }
  // The parts of a published job are left to plan_repair.
  for (const WorkerId machine : std::exchange(lost_machines_, {})) {
    for (auto& [id, round] : rounds_) {
      if (round.step_index < delivered_step_count_) continue;
      std::erase_if(round.exported_parts, [&](const auto& part) {
        if (part.second == machine) graph.invalidate_part(graph.get_stage(get_id(), id), {0, part.first}, 0);
        return part.second == machine;
      });
    }
  }
}

// A scan's output counts in full from its end, unless it fits its buffer. Its units are taken to be equally large.
void ModelPlan::add_file_sizes(const TaskGraph& graph, std::span<double> sizes) const {
  for (const auto& [worker, size] : exported_bytes_) sizes[worker] += size;
  for (size_t index = delivered_step_count_; index < scan_ids_.size(); ++index) {
    const StepModel& step = model_.steps[index];
    StageId id = scan_ids_[index];
    const UnitTable& units = graph.get_stage(get_id(), id).get_units();
    double unit_bytes = 0;  // A repair's scan omits the partitions that no task reads.
    for (const StageModel& round : step.rounds)
      unit_bytes += round.input_bytes / static_cast<double>(units.get_unit_count());
    for (const auto& [attempt_id, output] : units.get_outputs()) {
      const double size = unit_bytes * static_cast<double>(output.units.size());
      if (size > step.scan.buffer_bytes) sizes[output.worker] += size;
    }
    for (const StageModel& round : step.rounds) {
      const Stage& stage = graph.get_stage(get_id(), ++id);
      if (round.spilled_share == 0) continue;
      for (const ScheduledTask* task : graph.get_tasks().list_stage_tasks(stage)) {
        if (task->has_started()) sizes[task->worker] += round.spilled_share * round.input_bytes / round.task_count;
      }
    }
  }
}

bool ModelPlan::check_rounds(const TaskGraph& graph, size_t step_index, bool (Stage::*predicate)() const) const {
  return std::ranges::all_of(rounds_, [&](const auto& entry) {
    return entry.second.step_index != step_index || (graph.get_stage(get_id(), entry.first).*predicate)();
  });
}

bool ModelPlan::can_start_next_step() const {
  if (scan_ids_.size() == model_.steps.size()) return false;
  const StepModel& step = model_.steps[scan_ids_.size()];
  return scan_ids_.size() <= closed_step_count_ + step.overlapped_step_count &&
         delivered_step_count_ >= step.required_delivered_step_count;
}

// Like `batch repair`, it repeats the samples and the whole scans, but only the tasks of the lost parts.
PlanModel ModelPlan::plan_repair(const std::set<WorkerId>& lost_machines) const {
  PlanModel repair{.batch_id = "repair", .dataset_index = model_.dataset_index, .scratch_share = model_.scratch_share};
  std::vector<size_t> repeated_step_counts = {0};  // Among the first 0, 1, ... steps.
  bool has_lost_part = false;
  for (size_t index = 0; index < model_.steps.size(); ++index) {
    StepModel step = model_.steps[index];
    StageId id = scan_ids_.at(index);
    for (StageModel& round : step.rounds) {
      const auto lost_count = std::ranges::count_if(
          rounds_.at(++id).exported_parts, [&](const auto& part) { return lost_machines.contains(part.second); });
      if (round.output_bytes == 0) continue;
      has_lost_part |= lost_count > 0;
      const double lost_share = static_cast<double>(lost_count) / std::exchange(round.task_count, lost_count);
      round.cpu_seconds *= lost_share;
      round.input_bytes *= lost_share;
      round.output_bytes *= lost_share;
    }
    std::erase_if(step.rounds, [](const StageModel& round) { return round.task_count == 0; });
    step.required_delivered_step_count = repeated_step_counts.at(step.required_delivered_step_count);
    if (!step.rounds.empty()) repair.steps.push_back(std::move(step));
    repeated_step_counts.push_back(repair.steps.size());
  }
  if (!has_lost_part) repair.steps.clear();
  return repair;
}

void ModelPlan::advance_plan(TaskGraph& graph, SimulationResult& result) {
  apply_exports(graph);
  for (const auto& [id, round] : rounds_) {
    if (const auto& failure = graph.get_stage(get_id(), id).get_retry_policy().get_failure()) {
      result.failure = failure->message;
    }
  }
  const double elapsed_seconds = result.seconds - std::exchange(advance_seconds_, result.seconds);
  if (closed_step_count_ < scanned_step_count_ && model_.steps[closed_step_count_].rounds[0].output_bytes > 0 &&
      !check_rounds(graph, closed_step_count_, &Stage::has_all_inputs)) {
    result.recovery_wait_seconds += elapsed_seconds;
  }
  const auto record_event = [&](size_t& step_count, std::string_view event) {
    result.timeline.push_back(
        format_text("{:8.1f} s  plan {} step {}: {}", result.seconds, get_id(), step_count, event));
    ++step_count;
  };
  if (scanned_step_count_ < scan_ids_.size() &&
      (scanned_step_count_ < closed_step_count_ ||
       graph.get_stage(get_id(), scan_ids_[scanned_step_count_]).has_completed())) {
    record_event(scanned_step_count_, "scanned");
  }
  while (closed_step_count_ < scan_ids_.size() && check_rounds(graph, closed_step_count_, &Stage::has_all_reports)) {
    ++closed_step_count_;
  }
  while (delivered_step_count_ < closed_step_count_ && check_rounds(graph, delivered_step_count_, &Stage::is_settled)) {
    record_event(delivered_step_count_, "finished");
  }
  while (can_start_next_step()) {
    if (model_.steps[scan_ids_.size()].rounds[0].output_bytes > 0) {
      result.sample_seconds = std::min(result.sample_seconds, result.seconds);
    }
    scan_ids_.push_back(scan_ids_.size() + rounds_.size());
    add_step(graph, scan_ids_.size() - 1);
  }
  if (closed_step_count_ == model_.steps.size()) graph.close_plan(get_id());
  if (!is_finished()) return;
  record_usage(graph, result);
  graph.remove_plan(get_id());
}

void ModelPlan::record_usage(const TaskGraph& graph, SimulationResult& result) {
  for (auto& [id, round] : rounds_) {
    for (const auto& [job, usage] : graph.get_stage(get_id(), id).get_usage().jobs) {
      round.transferred_bytes += static_cast<double>(usage.received_bytes - usage.adopted_bytes + usage.retry_bytes);
    }
    if (!is_finished()) continue;
    const double repeated_bytes = std::max(0.0, round.transferred_bytes - round.model->input_bytes);
    result.shuffled_bytes += round.model->input_bytes;
    result.repeated_bytes += repeated_bytes;
    if (round.model->output_bytes == 0) continue;
    result.max_repeated_share = std::max(result.max_repeated_share, repeated_bytes / round.model->input_bytes);
  }
}

}  // namespace tercet::simulation
