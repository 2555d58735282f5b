// A stage is what the scheduler runs. A round is what a job's budget counts, and consists of one or more stages.
#pragma once

#include <deque>

#include "coordinator/jobs/stage_meter.h"

namespace tercet {

class Scheduler;

// The leader's copy of the progress of one stage of a round. Not thread-safe.
class RoundStage {
 public:
  RoundStage(std::string plan_id, StageId id, const RoundSpec& round, StageMeter meter);

  StageId get_id() const { return id_; }
  const std::vector<JobIndex>& get_jobs() const { return jobs_; }
  bool has_job(JobIndex job) const { return std::ranges::binary_search(jobs_, job); }
  const StageStatus& get_status() const { return status_; }
  const StageMeter& get_meter() const { return meter_; }

  // These four need the plan to be in `scheduler`.
  // Reads the status. The usage is large, so it is read only when it can affect a retry charge.
  void poll_status(Scheduler& scheduler);
  // Reads the status, and the usage if it has changed.
  void poll_usage(Scheduler& scheduler);
  // Returns a number from 0 to 1, of which the stage's inputs are one half.
  double measure_progress(Scheduler& scheduler) const;
  // Lets the attempts that a stored checkpoint lists read their input.
  void confirm_checkpoint(Scheduler& scheduler, const StageMeasurement& checkpoint);
  // Returns the measurement of a full shuffle if it has changed since the last call.
  std::optional<LedgerCheckpoint> take_checkpoint();

 private:
  std::string plan_id_;
  StageId id_;
  std::vector<JobIndex> jobs_;  // Ascending.
  std::vector<StageId> inputs_;
  StageMeter meter_;
  StageStatus status_;
  StageStatus metered_status_;  // As of the last update of `meter_`.
  bool needs_checkpoint_ = false;
};

struct BudgetRound {
  std::string name;
  uint32_t window_count = 1;
  std::deque<RoundStage> stages;  // Those that have started.
  int64_t open_unix_ms = get_unix_milliseconds();

  bool is_full_shuffle(JobIndex job) const { return count_probe_windows(job) < stages.size(); }
  // Returns the number of stages before the first one that is a full shuffle for `job`.
  size_t count_probe_windows(JobIndex job) const;
  // Returns the sum over the stages.
  JobMeasurement measure_job(JobIndex job) const;
  // Returns how often retries have repeated the round, if it is a full shuffle for `job`.
  // `repeated_bytes` selects the bytes that count as repeated.
  uint64_t count_repeated_shuffles(JobIndex job, uint64_t JobMeasurement::* repeated_bytes) const;
};

// Returns the sum over a job's `rounds`, in which those that share a shuffle count as one round.
uint64_t count_repeated_shuffles(std::span<const std::shared_ptr<BudgetRound>> rounds, JobIndex job,
                                 uint64_t JobMeasurement::* repeated_bytes);

}  // namespace tercet
