#include "coordinator/scheduling/scan_limiter.h"

#include <ranges>

#include "coordinator/scheduling/assignment_builder.h"
#include "task/output_limit.h"

namespace tercet {
namespace {

// Assigned scans take this fraction of the task memory, and those of one batch half of that.
constexpr uint64_t kAssignmentMemoryDivisor = 16;
// An attempt's schema, units and state on its worker.
constexpr uint64_t kAttemptOverheadBytes = 4 * kKiB;

}  // namespace

ScanLimiter::ScanLimiter(const TaskGraph& graph, std::span<const Stage* const> active_stages)
    : max_assigned_bytes_(graph.get_workers().get_task_memory_bytes() / kAssignmentMemoryDivisor),
      max_output_count_(get_max_scan_output_count(graph.get_workers().get_task_memory_bytes())) {
  std::map<TaskId, std::vector<const Stage*>> scans;
  for (const Stage* stage : active_stages) {
    if (!stage->is_scan() || !stage->has_running_attempts()) continue;
    const AttemptId id = stage->get_units().get_running_attempts().begin()->first;
    scans[graph.get_tasks().get_attempt_task(id).id].push_back(stage);
  }
  for (const auto& stages : scans | std::views::values) add_scan(stages);
  for (const ScheduledPlan& plan : graph.get_plans() | std::views::values) {
    for (const Stage& stage : plan.stages | std::views::values) count_waiting_outputs(stage);
  }
}

// Counts only rounds that can settle without a further scan, so that the limit causes no deadlock.
void ScanLimiter::count_waiting_outputs(const Stage& round) {
  if (round.is_settled() || round.is_stopped() || !round.has_all_inputs()) return;
  if (!round.is_active() && std::ranges::any_of(round.get_definition().parts, &PartDefinition::is_export_deferred))
    return;
  batches_[{round.get_plan().batch_id, round.get_plan().priority}].waiting_output_count += round.get_inputs().size();
}

void ScanLimiter::add_scan(std::span<const Stage* const> stages) {
  const PlanDefinition& plan = stages[0]->get_plan();
  uint64_t size = plan.batch_where.size();
  for (const Stage* stage : stages) {
    size += kAttemptOverheadBytes + std::min(stage->get_definition().parameters->size(), kMaxInlineParameterBytes);
  }
  assigned_bytes_[{plan.is_interactive, plan.priority}] += size;
  BatchLoad& batch = batches_[{plan.batch_id, plan.priority}];
  batch.assigned_bytes += size;
  batch.waiting_output_count += stages.size();
}

bool ScanLimiter::can_start_scan(const PlanDefinition& plan) const {
  if (const auto batch = batches_.find({plan.batch_id, plan.priority}); batch != batches_.end()) {
    const BatchLoad& load = batch->second;
    if (load.assigned_bytes > max_assigned_bytes_ / 2 || load.waiting_output_count >= max_output_count_) return false;
  }
  // A scan does not wait for those of a lower priority, nor an interactive one for the others.
  uint64_t size = 0;
  for (const auto& [key, assigned_bytes] : assigned_bytes_) {
    if (key.first == plan.is_interactive && key.second >= plan.priority) size += assigned_bytes;
  }
  return size <= max_assigned_bytes_;
}

}  // namespace tercet
