#pragma once

#include "coordinator/jobs/batch_admission.h"
#include "coordinator/jobs/job_table.h"
#include "coordinator/jobs/leader_services.h"
#include "coordinator/jobs/limiting_resource.h"
#include "coordinator/jobs/memory_failure.h"
#include "coordinator/jobs/plan_queue.h"
#include "coordinator/output/export_session.h"

namespace tercet {

// One batch, running or finished. While it runs, its plans drive the rounds, and a supervisor enforces
// timeouts and retry budgets, commits output and stores outcomes. Thread-safe.
class BatchRun {
 public:
  // `ended_jobs` and `stored_summary` are empty for a new batch.
  BatchRun(const LeaderServices& services, BatchSubmission submission, const std::vector<JobRecord>& ended_jobs = {},
           BatchSummary stored_summary = {});
  ~BatchRun();

  // Plans the batch and queues its plans. A new batch is durable on return. Throws MemoryLimitError, before anything is
  // stored, if the leader has no room for it.
  void add_plans(const DatasetSnapshots& snapshots, bool is_resumed);
  // Adds the first plans to the scheduler. The supervisor starts the others.
  void start_plans() noexcept {
    if (admission_ && admission_->try_admit()) plans_.start_plans();
  }
  // Follows start_plans, and returns when every job's outcome is durable.
  void supervise_jobs();

  JobTable& get_table() const { return *table_; }
  ExportSession& get_export_session() { return export_session_; }
  BatchSummary get_summary();
  // Returns the job's report without its result. The caller holds the table's lock.
  Json get_job_report(JobEntry& job) const;
  // Waits up to a second until the ledger has the retry_bytes of the reports so far, so that no restart lowers them.
  void wait_for_stored_retries() const;
  // Returns whether the job succeeded with stored output that no longer exists. The caller holds the table's lock.
  bool is_output_missing(const JobEntry& job) const;
  // Returns the completed share of the batch's estimated work, from 0 to 1.
  double measure_progress() const;
  // Waits up to `timeout` until more than `ended_count` jobs, or all, have ended.
  void wait_for_jobs(size_t ended_count, Duration timeout) const;
  // Returns once the jobs have ended, by this cancellation or otherwise.
  void cancel_jobs(std::optional<JobIndex> only_index);

 private:
  // Gives reports to the jobs that BatchStore::abandon_batch has left without.
  void end_abandoned_jobs();
  PlanningResult plan_revision(uint32_t revision) const;
  void queue_plans(PlanningResult planning, uint32_t revision, bool is_resumed);
  // If a job needs a revision, plans it again for the workers' lower cap, with the jobs that have opened no round.
  void revise_plans();
  void check_jobs();
  void commit_stored_output(JobEntry& job);
  // Returns whether the batch has ended.
  bool store_outcomes();
  // Lets a new leader inherit the measurements of a batch in which no job ends for a long time.
  void store_resource_seconds();
  // The caller of the methods of this block holds the table's lock.
  void sample_resources();
  // Builds the final report of a job that has an outcome.
  JobRecord finalize_job(JobEntry& job);
  JobTimes measure_times(const JobEntry& job) const;
  // Counts a job as ended once it has its final report.
  BatchSummary build_summary() const;

  LeaderServices services_;
  std::shared_ptr<JobTable> table_;
  ExportSession export_session_;
  BatchSummary inherited_summary_;  // As an earlier leader stored it.
  Reservation memory_;
  std::optional<BatchFootprint> footprint_;  // While the batch runs.
  std::optional<BatchAdmission> admission_;  // While the batch runs.
  DatasetSnapshots snapshots_;               // While the batch runs.
  uint32_t plan_count_ = 0;                  // Of all revisions.
  PlanQueue plans_;
  Clock::time_point summary_write_time_ = Clock::now();
  // The table's lock guards the remaining members.
  BatchSummary durable_summary_;
  BatchResourceMeter resource_meter_;
  std::map<JobIndex, double> estimated_seconds_;
  uint64_t stored_bytes_ = 0;
};

}  // namespace tercet
