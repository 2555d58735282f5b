#pragma once

#include "coordinator/jobs/job_table.h"
#include "coordinator/jobs/leader_services.h"
#include "coordinator/jobs/round_ledger.h"
#include "coordinator/space/batch_space_account.h"
#include "coordinator/summaries/round_space_queue.h"
#include "planning/reuse_context.h"

namespace tercet {

// Runs one plan: it checks each round against the jobs' budgets, records its stages in the ledger and hands them to the
// scheduler.
class PlanRun final : public PlanContext {
 public:
  // Adds the plan to the scheduler.
  PlanRun(const LeaderServices& services, std::shared_ptr<JobTable> table, Plan plan, uint32_t plan_index,
          uint32_t revision, std::shared_ptr<const DatasetSnapshot> snapshot, bool is_resumed, BatchSpaceAccount& space,
          uint64_t initial_summary_bytes);
  const std::string& get_id() const { return id_; }
  // Implements reserve_disk_space under the table's lock. The flag says that an earlier leader has admitted the job.
  using DiskSpaceHandler = std::function<void(bool, JobEntry&, const DiskDemand&)>;
  void set_disk_space_handler(DiskSpaceHandler handler) { disk_space_handler_ = std::move(handler); }
  // Returns when the outcomes of the plan's jobs are durable, and the scheduler has forgotten the plan.
  void run_plan();
  // These four are for the batch's supervisor, which does not hold the table's lock.
  // Ends the jobs of failed stages, and cancels the work that only jobs with an outcome need.
  void check_stages();
  // Stores the measurements of full shuffles that have changed, and then grants the input permits that they list.
  void write_checkpoints();
  // Called at the batch's end, before its clients see that. Also releases the batch's scratch space.
  void close_ledger();
  // Returns for how long check_stages has found a stalled stage.
  double get_stall_seconds() const { return stall_time_ ? convert_to_seconds(Clock::now() - *stall_time_) : 0; }

  StageId define_scan(StageSpec stage) override;
  StageId start_round(RoundSpec round) override;
  std::optional<std::vector<Bytes>> wait_for_round(StageId round) override;
  void release_stage(StageId stage) override;
  void wait_for_release(StageId stage) override;
  ReuseContext& get_reuse_context() override {
    return reuse_context_ ? *reuse_context_ : PlanContext::get_reuse_context();
  }
  void record_selected_count(JobIndex job, int64_t net_record_count) override;
  void add_report_field(JobIndex job, const std::string& name, const Json& value) override;
  void finish_job(JobIndex job, Json result) override;
  void finish_job_with_parts(JobIndex job, Json result, StageId round, std::vector<RankOffsets> rank_offsets) override;
  void fail_job(JobIndex job, std::string message) override;
  void refuse_job(JobIndex job, std::string message) override;
  void reserve_disk_space(JobIndex job, const DiskDemand& demand) override;

 private:
  // Like JobTable::wait_until. Meanwhile it writes the checkpoints that tasks wait for, sooner than the supervisor
  // would.
  void wait_until(const std::function<bool()>& is_done);
  // Returns the reports as the workers sent them.
  std::optional<std::vector<Bytes>> wait_for_reports(StageId round);
  // See ReuseContext. A decision takes a stage ID, and is stored as that stage's report.
  Bytes record_decision(const std::function<Bytes()>& decide);
  // Starts the first round of incremental sorts, and completes their `reuse`.
  StageId start_counting_round(RoundSpec round);
  StageDefinition define_stage(StageSpec stage) const;
  // Takes the stage and the task parameters from `round`.
  StageDefinition define_round_stage(RoundSpec& round) const;
  // Calls `update` under the table's lock, unless the job has an outcome.
  void update_job(JobIndex index, const std::function<void(JobEntry&)>& update);

  // The caller of these holds the table's lock.
  // These two are like JobTable's, but also return nullptr for a job whose plan was replaced.
  JobEntry* find_job(JobIndex index);
  JobEntry* find_active_job(JobIndex index);
  // Returns whether `status` shows a failure, and a worker's memory cap is lower than the plan assumes.
  bool needs_revision(const StageStatus& status) const;
  // For a failure that any of the plan's jobs may have caused. Returns whether the job will run again, with only
  // the jobs that have the same `key`.
  bool try_separate_job(JobEntry& job, std::string key);
  // Returns whether the plan's jobs differ in the stored tables that they use.
  bool has_several_table_sets() const;
  void check_budgets(const RoundSpec& round);
  std::optional<uint32_t> count_spare_rounds(const RoundSpec& round, StageId id);
  void track_stage(const RoundSpec& round, const StageDefinition& definition);
  // Makes the checks that precede a job's success.
  void verify_completion(JobEntry& job);
  std::vector<uint32_t> read_report_hashes(const RoundSpec& round, StageId id) const;
  void record_report_hashes(StageId id, std::span<const Bytes> reports);
  void finish_repair(JobEntry& job);
  std::span<const JobIndex> get_dependent_jobs(const RoundStage& stage) const;
  bool is_stage_needed(const RoundStage& stage);
  bool is_stage_needed_after_failover(const RoundStage& stage);
  bool have_all_jobs_ended();

  std::shared_ptr<JobTable> table_;
  const BatchSubmission& submission_;
  const LeaderServices services_;
  BatchSpaceAccount& space_;
  const uint32_t revision_;
  const ClusterProfile cluster_;
  const DatasetProfile& dataset_;
  Plan plan_;
  std::string id_;
  Scheduler& scheduler_;
  RoundLedger ledger_;
  DiskSpaceHandler disk_space_handler_;
  const std::shared_ptr<RoundSpaceOwner> space_owner_ = std::make_shared<RoundSpaceOwner>();
  std::unique_ptr<ReuseContext> reuse_context_;  // Set while a plan of incremental jobs runs.
  std::map<JobIndex, WordBounds> time_bounds_;
  std::optional<SortReuse> sort_reuse_;  // Of the first job. The others have the same extent.
  bool has_count_window_ = false;
  std::vector<uint64_t> parameter_hashes_;  // By StageId.
  std::map<StageId, std::vector<StageId>> consumers_;
  std::map<StageId, size_t> appended_checksum_counts_;  // See AttemptStatus::report.
  // Released rounds whose reports are not in the ledger yet. A new leader would need their attempts.
  std::vector<StageId> deferred_releases_;
  bool is_opening_extra_round_ = false;
  std::optional<Clock::time_point> stall_time_;
  std::shared_ptr<std::atomic<bool>> has_permit_request_ = std::make_shared<std::atomic<bool>>();
  std::mutex checkpoint_mutex_;  // Keeps checkpoints in order. Taken before the table's lock.
  std::atomic<Clock::time_point> next_checkpoint_time_;
  // The table's lock guards the remaining members.
  std::vector<std::shared_ptr<BudgetRound>> rounds_;
  // See JobOutputRecord. A repair skips them too, so that its plan defines the original stages.
  std::vector<StageId> skipped_stages_;
  std::map<StageId, RoundStage*> stages_;
  std::map<JobIndex, std::shared_ptr<BudgetRound>> latest_rounds_;
  std::map<StageId, std::map<JobIndex, PartStage>> part_stages_;  // The outputs that have not been discarded.
};

}  // namespace tercet
