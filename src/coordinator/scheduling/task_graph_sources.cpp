// What readers are told about their sources: lists, placeholders and replacements.
#include <ranges>

#include "coordinator/scheduling/task_graph.h"

namespace tercet {
namespace {

// From this size on, the workers that repeat a lost scan run a small share of a round's readers.
constexpr size_t kMinPreemptingWorkerCount = 32;
// Bounds an assignment after a large failure. A reader finds the other sources unreachable by itself.
constexpr size_t kMaxListedLostSourceCount = 256;

}  // namespace

std::shared_ptr<const std::vector<StageInput>> TaskGraph::list_stage_inputs(const Stage& stage) {
  auto inputs = std::make_shared<std::vector<StageInput>>();
  for (const Stage* producer : stage.get_inputs()) {
    const StageDefinition& definition = producer->get_definition();
    const UnitTable& units = producer->get_units();
    StageInput& input = inputs->emplace_back(definition.id, definition.parameter_hash, producer->get_coverage());
    for (const auto& [id, output] : units.get_outputs()) {
      if (units.get_gap(output.units[0]) == 0)
        input.sources.push_back({id, workers_.get_worker(output.worker).description.address});
    }
    for (const AttemptId gap : units.get_gaps() | std::views::keys) {
      // A placeholder has its own ID, because its replacement can be the lost source itself.
      AttemptId& placeholder = placeholders_[gap];
      if (placeholder == 0) placeholder = ++last_id_;
      input.sources.push_back({.attempt_id = placeholder});
    }
  }
  const auto has_same_sources = [](const StageInput& first, const StageInput& second) {
    const auto get_key = [](const OutputSource& source) { return std::tie(source.attempt_id, source.address); };
    return std::ranges::equal(first.sources, second.sources, {}, get_key, get_key);
  };
  auto& last_inputs = stage_inputs_[&stage];
  if (!last_inputs || !std::ranges::equal(*last_inputs, *inputs, has_same_sources)) last_inputs = std::move(inputs);
  return last_inputs;
}

void TaskGraph::set_preemption_policy(TaskAssignment& task, const Stage& stage, WorkerId worker) const {
  const bool is_cluster_large = workers_.get_workers().size() >= kMinPreemptingWorkerCount;
  for (const Stage* input : stage.get_inputs()) {
    if (!is_cluster_large || !stage.can_afford_preemption())
      task.recovery_memory_bytes = std::max(task.recovery_memory_bytes, input->get_definition().memory_bytes);
  }
  if (!task.is_recovery && !task.is_scan()) return;
  task.cancels_readers_early = task.is_recovery && is_cluster_large;
  for (const Stage* other : list_active_stages()) {
    const auto gaps = other->get_units().get_gaps() | std::views::keys;
    task.lost_sources.append_range(gaps | std::views::take(kMaxListedLostSourceCount - task.lost_sources.size()));
  }
  for (const ScheduledTask* other : tasks_.get_worker_tasks(worker))
    task.cancels_readers_early &= other->get_first_stage().can_afford_preemption();
}

void TaskGraph::publish_replacement(const Stage& stage, const UnitTable::Acceptance& acceptance) {
  const auto placeholder = placeholders_.extract(acceptance.filled_gap);
  std::set<WorkerId> reader_workers;
  for (const Stage* consumer : list_consumers(stage)) {
    if (consumer->is_active() && acceptance.replaced_source != 0) get_mutable(*consumer).get_meter().record_retry();
    for (const auto& [id, reader] : consumer->get_units().get_running_attempts()) reader_workers.insert(reader.worker);
  }
  for (const AttemptId lost_id : {acceptance.replaced_source, placeholder ? placeholder.mapped() : 0}) {
    if (lost_id == 0 || reader_workers.empty()) continue;
    SourceReplacement& replacement =
        replacements_.emplace_back(stage.get_plan().id, stage.get_definition().id, lost_id);
    for (const AttemptId id : acceptance.replacements) {
      replacement.sources.push_back({id, workers_.get_worker(attempts_.at(id).worker).description.address});
    }
    for (const WorkerId worker : reader_workers) send_command(worker, replacement);
  }
}

bool TaskGraph::has_replacement(const Stage& consumer, AttemptId source) const {
  const auto has_gap = [&](const Stage* input) { return input->get_units().has_gap(source); };
  return std::ranges::any_of(consumer.get_inputs(), has_gap) ||
         std::ranges::contains(placeholders_ | std::views::values, source) ||
         std::ranges::contains(replacements_, source, &SourceReplacement::lost_id);
}

}  // namespace tercet
