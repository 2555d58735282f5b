#pragma once

#include "coordinator/space/scratch_reservation.h"
#include "simulation/model_plan.h"

namespace tercet::simulation {

// Starts plans as a leader's DiskSpaceLedger permits, and measures the disk space that they then take.
class ModelDisks {
 public:
  explicit ModelDisks(const Scenario& scenario) : scenario_(scenario) {}

  // As in PlanQueue, a plan also waits for the earlier ones of its batch.
  bool try_start_plan(const ModelPlan& plan);
  // Frees the reservations of finished plans. Sets `result.failure` if a worker's files exceed its free space.
  void check_space(const std::deque<ModelPlan>& plans, const TaskGraph& graph, SimulationResult& result);

 private:
  const Scenario& scenario_;
  DiskSpaceLedger ledger_;
  std::map<std::string, BatchSpaceAccount> accounts_;
  std::map<std::string, const ModelPlan*> waiting_plans_;  // By batch.
  std::map<const ModelPlan*, ScratchReservation> reservations_;
};

}  // namespace tercet::simulation
