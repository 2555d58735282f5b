#pragma once

#include <mutex>
#include <ranges>

#include "base/change_signal.h"
#include "coordinator/jobs/batch_store.h"
#include "coordinator/jobs/job_lifecycle.h"
#include "coordinator/jobs/round.h"
#include "coordinator/output/part_table.h"

namespace tercet {

struct JobEntry {
  const JobSpec& spec;
  JobLifecycle lifecycle{spec};
  uint32_t revision = 0;          // Only a plan of this revision may change the entry.
  uint32_t durable_revision = 0;  // Below `revision` until that is stored.
  bool needs_revision = false;
  bool is_interactive = false;         // Of a small query, which may use the memory that the workers reserve for those.
  std::optional<SortReuse> reuse;      // Of an incremental sort, as of `revision`.
  std::vector<ExportedDay> lost_days;  // Kept days of `reuse` that lack files, so that it needs a revision.
  bool has_lost_summary = false;       // Another cause of a revision.
  std::string separation_key;          // Set if a shared stage failed. Only jobs with equal keys share a revision.
  DiscardedWork discarded_work;
  JobEstimate estimate;
  std::vector<std::shared_ptr<BudgetRound>> rounds;
  std::optional<PartTable> parts;
  // Set once the export is committed. A new leader has it before its replay has restored `parts`.
  std::optional<JobOutputRecord> committed_output;
  bool has_selected_count = false;
  Json report_fields = Json::object();  // What the plan and the exporter add to the report.
  Json report;                          // The final report without its result. Clients see it once the job has ended.
  // The result as JSON text, which is far smaller than a tree. Empty without a success, and constant after the end.
  std::string result_text;

  // Sets `report`, and `result_text` if `final_report` has a result that is not null.
  void set_report(Json final_report);
  // Brings the measurements of the full shuffles up to date.
  void poll_shuffles(Scheduler& scheduler);
  // Charges the retries that the rounds have measured to the round budget.
  void charge_retries();
  bool can_be_revised() const {
    return lifecycle.get_state() < (lost_days.empty() ? JobState::kPublishing : JobState::kEnding) && !committed_output;
  }
  // Returns whether `failure_message` is kLostSummaryMessage, and a revision will replace the failed plan.
  bool try_replace_lost_summary(std::string_view failure_message);
  // Returns what `discarded_work` becomes if the job's plan is replaced now.
  DiscardedWork measure_discarded_work(Scheduler& scheduler);
};

// The jobs of one batch, shared by its plans, its supervisor and the API.
class JobTable {
 public:
  JobTable(BatchSubmission submission, const std::vector<JobRecord>& ended_jobs);

  // These need no lock, but only the supervisor may read the submission's `revisions` without it.
  const BatchSubmission& get_submission() const { return submission_; }
  const Json& get_manifest_document() const { return manifest_document_; }
  const Manifest& get_manifest() const { return manifest_; }
  double get_elapsed_seconds() const { return (get_unix_milliseconds() - submission_.submit_unix_ms) / 1e3; }
  // Absent if another version of the program planned the batch.
  const std::optional<PlanningInputs>& get_planning_inputs() const { return planning_inputs_; }
  // Notified when a job or one of its stages changes. Its version is unique across leaders, since clients wait on it.
  const std::shared_ptr<ChangeSignal>& get_signal() const { return signal_; }

  // Guards the entries and their rounds. It is taken before the scheduler's lock, and never held across I/O.
  [[nodiscard]] std::unique_lock<std::mutex> lock_jobs() const { return std::unique_lock(mutex_); }
  auto list_jobs() { return std::views::values(jobs_); }
  // Throws kNotFound.
  JobEntry& get_job(JobIndex index);
  // Returns nullptr if the job is not part of this repair.
  JobEntry* find_job(JobIndex index);
  // Also returns nullptr if the job has an outcome.
  JobEntry* find_active_job(JobIndex index);
  // Appends `revision` to the submission, and resets its jobs. For the supervisor.
  void add_revision(PlanRevision revision);
  ClusterProfile get_cluster_profile(uint32_t revision) const;
  SortReuses get_sort_reuses(uint32_t revision) const;
  // A revision divides the rows into other parts, so it has its own ID.
  std::string get_export_id(const JobEntry& job) const;

  // Returns whether `is_done` became true before `deadline`. It runs under the lock, which the caller must not hold.
  bool wait_until(const std::function<bool()>& is_done, Clock::time_point deadline = Clock::time_point::max()) const;

 private:
  void apply_revision(uint32_t revision);

  BatchSubmission submission_;
  Json manifest_document_;
  Manifest manifest_;
  std::optional<PlanningInputs> planning_inputs_;
  std::shared_ptr<ChangeSignal> signal_;
  mutable std::mutex mutex_;
  std::map<JobIndex, JobEntry> jobs_;  // A repair has only some of the manifest's jobs.
};

}  // namespace tercet
