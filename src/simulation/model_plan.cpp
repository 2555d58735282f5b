#include "simulation/model_plan.h"

#include <ranges>

#include "base/message.h"
#include "protocol/export_protocol.h"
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

JobIndex get_job(const StageModel& round, size_t step_index) { return round.first_job.value_or(step_index); }

}  // namespace

ModelPlan::ModelPlan(const PlanModel& model, PlanDefinition definition, const ModelPlan* repaired_plan)
    : model_(model),
      definition_(std::move(definition)),
      is_repair_(repaired_plan != nullptr),
      steps_(std::from_range, model.steps) {
  for (size_t index = 0; index < steps_.size() && !is_repair_; ++index) {
    for (const StageModel& round : steps_[index].rounds) {
      if (round.output_bytes == 0) continue;
      JobRecord& job = jobs_.try_emplace(get_job(round, index), JobRecord{.last_step_index = index}).first->second;
      job.files.add_parts(round.task_count);
      job.defers_lost_parts |= std::exchange(job.last_step_index, index) != index && model.plan_recovery;
      job.defers_lost_parts |= model.publishes_together;
    }
  }
  if (repaired_plan != nullptr) {
    for (const auto& [index, job] : repaired_plan->jobs_)
      jobs_[index] = {job.files, job.last_step_index, model.plan_recovery != nullptr, !job.needs_repair};
  }
  for (const GroupInfo& group : definition_.snapshot->groups) record_count_ += static_cast<double>(group.record_count);
}

void ModelPlan::attach_leader(TaskGraph& graph) {
  has_started_ = true;
  graph.add_plan(definition_);
  for (size_t index = 0; index < scan_ids_.size(); ++index) add_step(graph, index);
}

void ModelPlan::add_step(TaskGraph& graph, size_t step_index) {
  const StepModel& step = steps_[step_index];
  const StageId scan_id = scan_ids_[step_index];
  graph.add_stage(get_id(), define_stage(scan_id, step.scan, record_count_, step.rounds));
  StageId id = scan_id;
  for (const StageModel& round : step.rounds) {
    StageDefinition definition = define_stage(++id, round, record_count_);
    definition.inputs = {scan_id};
    definition.is_repair = (is_repair_ && round.output_bytes > 0) || !round.recovered_parts.empty();
    definition.has_stored_reports = step_index < closed_step_count_ || definition.is_repair;
    if (round.output_bytes > 0) {
      definition.spare_round_count = 1;  // As under the default round budget.
      if (round.recovered_parts.empty()) definition.first_partition = Partition{.job = id};
      const auto part_bytes = static_cast<uint64_t>(round.output_bytes / round.task_count);
      definition.parts = {{.expected_bytes = round.expected_part_bytes > 0 ? round.expected_part_bytes : part_bytes}};
    }
    graph.add_stage(get_id(), std::move(definition));
    const JobIndex job = rounds_.try_emplace(id, step_index, &round, get_job(round, step_index)).first->second.job;
    for (uint32_t index = 0; round.output_bytes > 0 && index < round.task_count; ++index) {
      if (jobs_.at(job).files.has_file(round.get_part(index)))
        graph.acknowledge_part(graph.get_stage(get_id(), id), {0, index});
    }
  }
  graph.release_stage(graph.get_stage(get_id(), scan_id));
}

void ModelPlan::apply_exports(TaskGraph& graph, const DownSeconds& down_seconds) {
  for (const auto& [attempt, worker] : std::exchange(new_exports_, {})) {
    const RoundRecord& round = rounds_.at(attempt.stage);
    JobRecord& job = jobs_.at(round.job);
    graph.acknowledge_part(graph.get_stage(get_id(), attempt.stage), {0, attempt.units[0]});
    if (!job.files.try_record_file(round.model->get_part(attempt.units[0]), worker)) continue;
    exported_bytes_[worker] += round.model->output_bytes / round.model->task_count;
    // The client reports lost parts with its last acknowledgement, while the shuffle still exists.
    if (job.files.has_all_files() && !job.defers_lost_parts)
      recompute_parts(graph, round.job, job.files.verify_files(down_seconds));
  }
}

void ModelPlan::recompute_parts(TaskGraph& graph, JobIndex job, std::span<const uint32_t> parts) const {
  std::set remaining_parts(std::from_range, parts);
  for (const auto& [id, round] : rounds_ | std::views::reverse) {
    if (round.job != job || round.model->output_bytes == 0) continue;
    for (uint32_t index = 0; index < round.model->task_count; ++index) {
      if (remaining_parts.erase(round.model->get_part(index)) > 0)
        graph.invalidate_part(graph.get_stage(get_id(), id), {0, index}, 0);
    }
  }
}

void ModelPlan::acknowledge_returned_parts(TaskGraph& graph, JobIndex job, const DownSeconds& down_seconds) {
  const std::set parts(std::from_range, jobs_.at(job).files.restore_returned_files(down_seconds));
  if (parts.empty()) return;
  if (const auto lost = lost_parts_.find(job); lost != lost_parts_.end()) {
    std::erase_if(lost->second, [&](uint32_t part) { return parts.contains(part); });
    if (lost->second.empty()) lost_parts_.erase(lost);
  }
  for (const auto& [id, round] : rounds_) {
    if (round.job != job || round.model->output_bytes == 0) continue;
    for (uint32_t index = 0; index < round.model->task_count; ++index) {
      if (parts.contains(round.model->get_part(index)))
        graph.acknowledge_part(graph.get_stage(get_id(), id), {0, index});
    }
  }
}

void ModelPlan::publish_jobs(TaskGraph& graph, const DownSeconds& down_seconds, SimulationResult& result) {
  if (model_.publishes_together && closed_step_count_ < model_.steps.size()) return;
  for (auto& [index, job] : jobs_) {
    if (job.defers_lost_parts && !job.is_published) acknowledge_returned_parts(graph, index, down_seconds);
    const auto is_unsettled = [&](const auto& round) {
      return round.second.job == index && !graph.get_stage(get_id(), round.first).is_settled();
    };
    if (job.is_published || job.last_step_index >= closed_step_count_ || lost_parts_.contains(index) ||
        std::ranges::any_of(rounds_, is_unsettled))
      continue;
    std::vector<uint32_t> parts = job.files.verify_files(down_seconds);
    job.is_published = parts.empty();
    result.timeline.push_back(format_text("{:8.1f} s  plan {} job {}: {}", result.seconds, get_id(), index,
                                          job.is_published ? "published" : format_text("{} parts lost", parts.size())));
    if (job.defers_lost_parts && !parts.empty()) {
      lost_parts_[index] = std::move(parts);
    } else {
      recompute_parts(graph, index, parts);
    }
  }
}

void ModelPlan::recover_lost_parts(TaskGraph& graph, SimulationResult& result) {
  if (lost_parts_.empty() || closed_step_count_ < model_.steps.size()) return;
  loss_report_seconds_ = std::min(loss_report_seconds_, result.seconds);
  const auto has_reported = [&](const auto& job) { return job.second.is_published || lost_parts_.contains(job.first); };
  if (!std::ranges::all_of(jobs_, has_reported) && result.seconds < (1 + kLossReportWaitShare) * loss_report_seconds_)
    return;
  loss_report_seconds_ = kForever;
  for (StepModel& step : model_.plan_recovery(lost_parts_)) {
    steps_.push_back(std::move(step));
    start_step(graph, result);
  }
  for (const auto& [job, parts] : std::exchange(lost_parts_, {})) recompute_parts(graph, job, parts);
}

std::optional<bool> ModelPlan::check_for_loss(const DownSeconds& down_seconds, double timeout_seconds) {
  for (JobRecord& job : jobs_ | std::views::values) {
    const std::optional<bool> has_loss = job.files.check_for_loss(down_seconds, timeout_seconds);
    if (!has_loss) return std::nullopt;
    job.needs_repair = *has_loss;
  }
  return std::ranges::any_of(jobs_ | std::views::values, &JobRecord::needs_repair);
}

// A scan's output counts in full from its end, unless it fits its buffer. Its units are taken to be equally large.
void ModelPlan::add_file_sizes(const TaskGraph& graph, std::span<double> sizes) const {
  for (const auto& [worker, size] : exported_bytes_) sizes[worker] += size;
  for (size_t index = delivered_step_count_; index < scan_ids_.size() && !is_finished_; ++index) {
    const StepModel& step = steps_[index];
    StageId id = scan_ids_[index];
    const UnitTable& units = graph.get_stage(get_id(), id).get_units();
    double unit_bytes = 0;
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
  if (scan_ids_.size() == steps_.size()) return false;
  const StepModel& step = steps_[scan_ids_.size()];
  return scan_ids_.size() <= closed_step_count_ + step.overlapped_step_count &&
         delivered_step_count_ >= step.required_delivered_step_count;
}

void ModelPlan::start_step(TaskGraph& graph, SimulationResult& result) {
  if (steps_[scan_ids_.size()].rounds[0].output_bytes > 0)
    result.sample_seconds = std::min(result.sample_seconds, result.seconds);
  scan_ids_.push_back(scan_ids_.size() + rounds_.size());
  add_step(graph, scan_ids_.size() - 1);
}

bool ModelPlan::advance_steps(TaskGraph& graph, SimulationResult& result) {
  const auto record_event = [&](size_t& step_count, std::string_view event) {
    result.timeline.push_back(
        format_text("{:8.1f} s  plan {} step {}: {}", result.seconds, get_id(), step_count, event));
    ++step_count;
  };
  while (scanned_step_count_ < scan_ids_.size() &&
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
  const size_t started_step_count = scan_ids_.size();
  while (can_start_next_step()) start_step(graph, result);
  return scan_ids_.size() > started_step_count;
}

void ModelPlan::advance_plan(TaskGraph& graph, const DownSeconds& down_seconds, SimulationResult& result) {
  apply_exports(graph, down_seconds);
  for (const auto& [id, round] : rounds_) {
    if (const auto& failure = graph.get_stage(get_id(), id).get_retry_policy().get_failure()) {
      result.failure = failure->message;
    }
  }
  const double elapsed_seconds = result.seconds - std::exchange(advance_seconds_, result.seconds);
  if (closed_step_count_ < scanned_step_count_ && steps_[closed_step_count_].rounds[0].output_bytes > 0 &&
      !check_rounds(graph, closed_step_count_, &Stage::has_all_inputs)) {
    result.recovery_wait_seconds += elapsed_seconds;
  }
  // A repair's steps with parts finish at once.
  for (bool has_advanced = true; has_advanced;) has_advanced = advance_steps(graph, result);
  if (closed_step_count_ == steps_.size()) graph.close_plan(get_id());
  publish_jobs(graph, down_seconds, result);
  recover_lost_parts(graph, result);
  is_finished_ = delivered_step_count_ >= model_.steps.size() &&
                 std::ranges::all_of(jobs_ | std::views::values, &JobRecord::is_published);
  if (!is_finished_) return;
  record_usage(graph, result);
  graph.remove_plan(get_id());
}

void ModelPlan::record_usage(const TaskGraph& graph, SimulationResult& result) {
  for (auto& [id, round] : rounds_) {
    for (const auto& [job, usage] : graph.get_stage(get_id(), id).get_usage().jobs) {
      round.transferred_bytes += static_cast<double>(usage.received_bytes - usage.adopted_bytes + usage.retry_bytes);
    }
    if (!is_finished()) continue;
    if (!round.model->recovered_parts.empty()) {
      result.repeated_bytes += round.transferred_bytes;
      continue;
    }
    const double repeated_bytes = std::max(0.0, round.transferred_bytes - round.model->input_bytes);
    result.shuffled_bytes += round.model->input_bytes;
    result.repeated_bytes += repeated_bytes;
    if (round.model->output_bytes == 0) continue;
    result.max_repeated_share = std::max(result.max_repeated_share, repeated_bytes / round.model->input_bytes);
  }
}

}  // namespace tercet::simulation
