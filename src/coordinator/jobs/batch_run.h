#pragma once

#include "coordinator/jobs/job_table.h"

namespace tercet {

struct LeaderServices {
  MetadataStore& store;
  Membership& membership;
  StorageService& storage;
  Scheduler& scheduler;
  bool has_tls = false;
};

// One batch, running or finished. While it runs, one thread per plan drives the rounds, and a supervisor enforces
// deadlines and retry budgets, commits output and stores outcomes. Thread-safe.
class BatchRun {
 public:
  BatchRun(const LeaderServices& services, BatchSubmission record, const std::vector<JobRecord>& ended_jobs,
           int64_t end_unix_ms);

  // Plans the batch and pins its snapshot. A new batch is durable on return.
  void start_plans(bool is_resumed);
  // Returns when every job's outcome is durable.
  void supervise_jobs();

  const BatchSubmission& get_record() const { return table_->record; }
  BatchSummary get_summary();
  // Waits up to `timeout` until more than `ended_count` jobs, or all, have ended.
  void wait_for_jobs(size_t ended_count, Duration timeout);
  // Without `has_details`, a batch that still runs lists only each job's name and state.
  Json describe_batch(bool has_details);
  Json describe_job(JobIndex index);
  Json describe_output(JobIndex index);
  // Returns the manifest with only the jobs that did not succeed.
  Json build_rerun_manifest();

  // Returns once the job has ended, by this cancellation or otherwise.
  void cancel_jobs(std::optional<JobIndex> index);
  // Applies the exporter's acknowledgements, and returns the parts that are ready.
  Json exchange_parts(const Json& request);
  // Ends a streaming job: it succeeds if `error` is empty.
  void publish_job(JobIndex index, const std::string& error);

 private:
  BatchSummary build_summary() const;
  void check_job_index(JobIndex index) const;
  void check_job(JobIndex index, std::unique_lock<std::mutex>& lock);
  void check_rounds(JobIndex index, std::unique_lock<std::mutex>& lock);
  // Returns whether the job's retries have used another round. Past the budget, an abort replaces any outcome.
  bool charge_retries(JobIndex index);
  void commit_parts(JobIndex index, std::unique_lock<std::mutex>& lock);
  void store_outcomes(std::unique_lock<std::mutex>& lock);
  // Waits until `is_done`, which runs under the table's lock, or until `timeout`.
  bool wait_until(const std::function<bool()>& is_done, Duration timeout);

  LeaderServices services_;
  std::shared_ptr<JobTable> table_;
  // The next three are guarded by the table's mutex.
  int64_t end_unix_ms_;
  uint64_t stored_bytes_ = 0;
  Clock::time_point export_request_time_ = Clock::now();
};

// Splits a job ID into its batch ID and index. Throws kNotFound.
std::pair<std::string, JobIndex> parse_job_id(const std::string& job_id);

}  // namespace tercet
