#pragma once

#include "coordinator/scheduling/unmeasured_attempts.h"

namespace tercet {

// Adds up the traffic of a stage's attempts. An attempt is counted once: by its final status, or else with its task's
// whole input when another attempt of the task succeeds.
class UsageMeter {
 public:
  explicit UsageMeter(const StageDefinition& definition);

  void record_start(uint64_t parameter_bytes, int64_t unix_ms);
  // Notes that a running attempt has yet to be counted. A known attempt keeps its permit.
  void track_attempt(AttemptId id, uint32_t task_index, InputPermit permit);
  // Ignores an attempt that has been counted.
  void set_lost_traffic(AttemptId id, std::optional<AttemptTraffic> traffic);
  // For a tracked attempt without a permit. With `includes_others`, one checkpoint will serve all such attempts.
  void request_permit(AttemptId id, bool includes_others);
  // Returns whether the attempt's permit was requested until now.
  bool grant_permit(AttemptId id);
  bool has_permit(AttemptId id) const;
  // Counts an accepted attempt, and the other unmeasured ones of its task.
  void record_result(WorkerId worker, const AttemptStatus& status, bool is_first_result);
  // Counts any other final status, and returns false if the attempt had been counted.
  bool record_unused_attempt(const AttemptStatus& status);
  void record_retry() { ++usage_.retry_count; }
  void add_output(const AttemptStatus& status);
  // Ignores an unknown ID.
  void remove_output(AttemptId id);
  void record_end(int64_t unix_ms) { usage_.end_unix_ms = unix_ms; }
  // Charges a scan's parameters, retries and time to this round, and its spills for `jobs`.
  void add_scan_usage(const UsageMeter& scan, std::span<const JobIndex> jobs);
  // The pieces that replace a lost output combine fewer rows and have more headers, so the input can grow.
  void update_input_bytes(std::span<const UsageMeter* const> producers, std::span<const JobIndex> jobs);
  RoundUsage measure_usage() const;
  uint64_t get_retry_count() const { return usage_.retry_count; }
  uint64_t get_permit_request_count() const { return permit_request_count_; }

 private:
  void record_first_result(WorkerId worker, const AttemptStatus& status);
  void charge_unmeasured_attempts(uint32_t task_index, const AttemptTraffic& whole_input);

  std::vector<double> input_shares_;  // See RoundSpec.
  RoundUsage usage_;
  UnmeasuredAttempts unmeasured_;
  std::vector<uint64_t> task_input_bytes_;  // See UnmeasuredAttempt. Empty for a scan.
  uint64_t permit_request_count_ = 0;
  std::map<AttemptId, std::vector<std::pair<JobIndex, uint64_t>>> output_sizes_;
  std::map<JobIndex, uint64_t> written_bytes_;  // The sum of `output_sizes_`.
  uint64_t added_output_count_ = 0;
  uint64_t measured_output_count_ = 0;  // The producers' `added_output_count_` at the last update_input_bytes.
};

}  // namespace tercet
