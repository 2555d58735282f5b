#pragma once

#include "coordinator/scheduling/task_graph.h"
#include "simulation/model_export.h"

namespace tercet::simulation {

// Adds a PlanModel's stages to the scheduler as its plan would. What it remembers stands for the ledger and the
// exporter, which outlive a leader.
class ModelPlan {
 public:
  // With `repaired_plan`, it computes only the parts that the exports of that plan have lost.
  ModelPlan(const PlanModel& model, PlanDefinition definition, const ModelPlan* repaired_plan);

  // Adds the plan to a leader, and replays the steps that it has started.
  void attach_leader(TaskGraph& graph);
  // Closes finished steps and starts further ones. Appends events and failures to `result`.
  void advance_plan(TaskGraph& graph, const DownSeconds& down_seconds, SimulationResult& result);
  // Adds the plan's traffic under this leader to `result`.
  void record_usage(const TaskGraph& graph, SimulationResult& result);
  void record_export(const AttemptName& attempt, WorkerId worker) { new_exports_.emplace_back(attempt, worker); }
  // Adds the plan's exports and scratch files to `sizes`, which is indexed by worker.
  void add_file_sizes(const TaskGraph& graph, std::span<double> sizes) const;
  // For a finished plan; see ModelExport.
  std::optional<bool> check_for_loss(const DownSeconds& down_seconds, double timeout_seconds);

  const PlanModel& get_model() const { return model_; }
  const std::string& get_id() const { return definition_.id; }
  bool has_started() const { return has_started_; }
  bool is_finished() const { return is_finished_; }

 private:
  struct RoundRecord {
    size_t step_index = 0;
    const StageModel* model = nullptr;
    JobIndex job = 0;  // The key in `jobs_`, if it has parts.
    double transferred_bytes = 0;
  };
  // The jobs of one shuffle.
  struct JobRecord {
    ModelExport files;
    size_t last_step_index = 0;      // Apart from recoveries.
    bool defers_lost_parts = false;  // See PartTable.
    bool is_published = false;
    bool needs_repair = false;
  };
  void start_step(TaskGraph& graph, SimulationResult& result);
  // Returns whether it has started a step.
  bool advance_steps(TaskGraph& graph, SimulationResult& result);
  void add_step(TaskGraph& graph, size_t step_index);
  bool can_start_next_step() const;
  void apply_exports(TaskGraph& graph, const DownSeconds& down_seconds);
  // Leaves each of the ascending `parts` to the newest round that writes it.
  void recompute_parts(TaskGraph& graph, JobIndex job, std::span<const uint32_t> parts) const;
  void acknowledge_returned_parts(TaskGraph& graph, JobIndex job, const DownSeconds& down_seconds);
  void publish_jobs(TaskGraph& graph, const DownSeconds& down_seconds, SimulationResult& result);
  void recover_lost_parts(TaskGraph& graph, SimulationResult& result);
  // Returns whether `predicate` holds for all rounds of a step.
  bool check_rounds(const TaskGraph& graph, size_t step_index, bool (Stage::*predicate)() const) const;

  const PlanModel& model_;
  const PlanDefinition definition_;
  const bool is_repair_;
  std::deque<StepModel> steps_;  // Those of the model, then those of recoveries.
  std::map<JobIndex, JobRecord> jobs_;
  LostParts lost_parts_;
  double loss_report_seconds_ = kForever;  // Since when a recovery has waited for further jobs.
  bool is_finished_ = false;
  double record_count_ = 0;
  double advance_seconds_ = 0;  // The time of the last advance_plan.
  bool has_started_ = false;
  std::vector<StageId> scan_ids_;  // Of the started steps. Each one's rounds have the next IDs.
  std::map<StageId, RoundRecord> rounds_;
  size_t scanned_step_count_ = 0;
  size_t closed_step_count_ = 0;
  size_t delivered_step_count_ = 0;
  std::vector<std::pair<AttemptName, WorkerId>> new_exports_;
  std::map<WorkerId, double> exported_bytes_;
};

}  // namespace tercet::simulation
