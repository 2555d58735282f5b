#pragma once

#include "coordinator/jobs/batch_records.h"
#include "coordinator/scheduling/definitions.h"

namespace tercet {

// Divides a stage's traffic among its jobs, and adds what earlier leaders measured. It performs no I/O.
class StageMeter {
 public:
  // `checkpoint` is the latest measurement that an earlier leader stored. `result` is not null if that leader closed
  // the stage.
  StageMeter(const RoundSpec& round, StageMeasurement checkpoint, const StageResult* result);

  // `usage` covers the attempts that this leader has started or adopted.
  void update_usage(const RoundUsage& usage);
  // Includes a provisional charge for the lost attempts that are still unmeasured.
  const StageMeasurement& get_measurement() const { return measurement_; }
  // Omits that charge, because the next leader counts those attempts itself.
  StageMeasurement build_ledger_measurement() const;
  void record_stored_checkpoint(const StageMeasurement& checkpoint);
  uint64_t get_provisional_bytes(JobIndex job) const {
    return provisional_bytes_.contains(job) ? provisional_bytes_.at(job) : 0;
  }
  // Returns whether the job is charged for more `retry_bytes` than a checkpoint has, apart from provisional ones.
  bool has_unstored_retries(JobIndex job) const;
  bool is_full_shuffle(JobIndex job) const { return std::ranges::contains(full_shuffle_jobs_, job); }
  bool shares_shuffle() const { return shares_shuffle_; }
  bool charges_retries(JobIndex job) const { return shares_shuffle_ || is_full_shuffle(job); }
  bool has_full_shuffle() const { return shares_shuffle_ || !full_shuffle_jobs_.empty(); }

 private:
  JobMeasurement measure_job(const RoundUsage& usage, JobIndex job) const;
  void add_provisional_charge(const RoundUsage& usage);

  std::vector<JobIndex> jobs_;
  std::vector<JobIndex> full_shuffle_jobs_;
  bool shares_shuffle_;
  bool is_all_traffic_shared_;  // Sorts of one order read the same partitions.
  double min_input_share_;      // `input_bytes` divided by it is at least the stage's input.
  StageMeasurement checkpoint_;
  std::optional<StageMeasurement> closed_measurement_;
  StageMeasurement measurement_;
  std::map<JobIndex, uint64_t> provisional_bytes_;
  std::map<JobIndex, uint64_t> stored_retry_bytes_;
};

// Adds `stage` to `total`, for a round of several stages.
void add_measurement(JobMeasurement& total, const JobMeasurement& stage);

}  // namespace tercet
