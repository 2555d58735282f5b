#include "simulation/model_disks.h"

namespace tercet::simulation {

bool ModelDisks::try_start_plan(const ModelPlan& plan) {
  const PlanModel& model = plan.get_model();
  if (waiting_plans_.try_emplace(model.batch_id, &plan).first->second != &plan) return false;
  const BatchSpaceAccount& account = accounts_.try_emplace(model.batch_id, ledger_, ClusterProfile(), 0).first->second;
  ScratchReservation& reservation =
      reservations_.try_emplace(&plan, account, model.priority, model.scratch_share, model.has_filter).first->second;
  if (!reservation.try_acquire_share()) return false;
  waiting_plans_.erase(model.batch_id);
  return true;
}

void ModelDisks::check_space(const std::deque<ModelPlan>& plans, const TaskGraph& graph, SimulationResult& result) {
  std::erase_if(reservations_, [](const auto& entry) { return entry.first->is_finished(); });
  std::vector<double> sizes(scenario_.worker_count);
  for (const ModelPlan& plan : plans) plan.add_file_sizes(graph, sizes);
  const auto max_size = std::ranges::max_element(sizes);
  result.peak_disk_bytes = std::max(result.peak_disk_bytes, *max_size);
  if (*max_size <= scenario_.machine.free_disk_bytes) return;
  result.failure = format_text("worker {} has {:.3g} bytes of files, above free_disk_bytes={:.3g}",
                               max_size - sizes.begin(), *max_size, scenario_.machine.free_disk_bytes);
}

}  // namespace tercet::simulation
