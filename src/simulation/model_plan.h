#pragma once

#include "coordinator/scheduling/task_graph.h"
#include "simulation/scenario.h"

namespace tercet::simulation {

// Adds a PlanModel's stages to the scheduler as its plan would. What it remembers stands for the ledger and the
// exporter, which outlive a leader.
class ModelPlan {
 public:
  ModelPlan(const PlanModel& model, PlanDefinition definition);

  // Adds the plan to a leader, and replays the steps that it has started.
  void attach_leader(TaskGraph& graph);
  // Closes finished steps and starts further ones. Appends events and failures to `result`.
  void advance_plan(TaskGraph& graph, SimulationResult& result);
  // Adds the plan's traffic under this leader to `result`.
  void record_usage(const TaskGraph& graph, SimulationResult& result);
  void record_export(const AttemptName& attempt, WorkerId worker) { new_exports_.emplace_back(attempt, worker); }
  void record_machine_loss(WorkerId worker) { lost_machines_.push_back(worker); }
  // Adds the plan's exports and scratch files to `sizes`, which is indexed by worker.
  void add_file_sizes(const TaskGraph& graph, std::span<double> sizes) const;
  // Returns the plan that computes the parts on `lost_machines` again, which has no steps if there are none.
  PlanModel plan_repair(const std::set<WorkerId>& lost_machines) const;

  const PlanModel& get_model() const { return model_; }
  const std::string& get_id() const { return definition_.id; }
  bool has_started() const { return has_started_; }
  bool is_finished() const { return delivered_step_count_ == model_.steps.size(); }

 private:
  struct RoundRecord {
    size_t step_index = 0;
    const StageModel* model = nullptr;
    std::map<uint32_t, WorkerId> exported_parts;  // By task index.
    double transferred_bytes = 0;
  };
  void add_step(TaskGraph& graph, size_t step_index);
  bool can_start_next_step() const;
  void apply_exports(TaskGraph& graph);
  // Returns whether `predicate` holds for all rounds of a step.
  bool check_rounds(const TaskGraph& graph, size_t step_index, bool (Stage::*predicate)() const) const;

  const PlanModel& model_;
  const PlanDefinition definition_;
  double record_count_ = 0;
  double advance_seconds_ = 0;  // The time of the last advance_plan.
  bool has_started_ = false;
  std::vector<StageId> scan_ids_;  // Of the started steps. Each one's rounds have the next IDs.
  std::map<StageId, RoundRecord> rounds_;
  size_t scanned_step_count_ = 0;
  size_t closed_step_count_ = 0;
  size_t delivered_step_count_ = 0;
  std::vector<std::pair<AttemptName, WorkerId>> new_exports_;
  std::vector<WorkerId> lost_machines_;
  std::map<WorkerId, double> exported_bytes_;
};

}  // namespace tercet::simulation
