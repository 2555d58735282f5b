#pragma once

#include "coordinator/jobs/job_table.h"
#include "coordinator/jobs/round_ledger.h"

namespace tercet {

// Runs one plan: it checks each round against the jobs' budgets, records it in the ledger and hands it to the
// scheduler.
class PlanRun final : public PlanContext {
 public:
  // Adds the plan to the scheduler.
  PlanRun(std::shared_ptr<JobTable> table, Plan plan, uint32_t plan_index,
          std::shared_ptr<const DatasetSnapshot> snapshot, Scheduler& scheduler, MetadataStore& store, bool is_resumed);
  // Returns when the outcomes of the plan's jobs are durable, and the scheduler has forgotten the plan.
  void run_plan();

  StageId define_scan(StageSpec stage) override;
  StageId start_round(RoundSpec round) override;
  std::optional<std::vector<Bytes>> wait_for_round(StageId round) override;
  void release_stage(StageId stage) override { scheduler_.release_stage(id_, stage); }
  void finish_job(JobIndex job, Json result) override;
  void finish_job_with_parts(JobIndex job, Json result, StageId round, std::vector<RankOffsets> rank_offsets) override;
  void fail_job(JobIndex job, std::string message) override;

 private:
  struct OpenRound {
    std::string name;
    std::vector<JobIndex> jobs;
    bool is_cancelled = false;
  };
  StageDefinition define_stage(StageSpec stage);
  // The caller holds the table's lock.
  void check_budgets(const RoundSpec& round);
  // Cancels the rounds whose jobs have all ended, then waits until `is_done`, which runs under the table's lock.
  void wait_until(const std::function<bool()>& is_done);

  std::shared_ptr<JobTable> table_;
  Plan plan_;
  std::string id_;
  Scheduler& scheduler_;
  RoundLedger ledger_;
  std::vector<uint64_t> parameter_hashes_;  // By StageId.
  std::map<StageId, OpenRound> rounds_;
  bool is_opening_extra_round_ = false;
};

}  // namespace tercet
