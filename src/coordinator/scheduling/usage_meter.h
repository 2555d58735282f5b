#pragma once

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// Adds up the traffic of a stage's attempts.
class UsageMeter {
 public:
  void record_start(uint64_t parameter_bytes, int64_t unix_ms);
  void record_first_result(WorkerId worker, const AttemptStatus& status, bool is_adopted);
  void record_retry(const std::map<JobIndex, JobTraffic>& traffic = {});
  // The traffic of an attempt without a final status. It is withdrawn if that status arrives.
  void add_lost_traffic(const std::map<JobIndex, JobTraffic>& traffic);
  void withdraw_lost_traffic(const std::map<JobIndex, JobTraffic>& traffic);
  void add_output(const AttemptStatus& status);
  // Ignores an unknown ID.
  void remove_output(AttemptId id);
  void record_end(int64_t unix_ms) { usage_.end_unix_ms = unix_ms; }
  // Charges a scan's parameters, retries and time to this round, and its spills for `jobs`.
  void add_scan_usage(const UsageMeter& scan, std::span<const JobIndex> jobs);
  // The pieces that replace a lost output combine fewer rows and have more headers, so the input can grow.
  void update_input_bytes(std::span<const UsageMeter* const> producers, std::span<const JobIndex> jobs);
  const RoundUsage& get_usage() const { return usage_; }

 private:
  RoundUsage usage_;
  std::map<AttemptId, std::vector<std::pair<JobIndex, uint64_t>>> output_sizes_;
  std::map<JobIndex, uint64_t> written_bytes_;  // The sum of `output_sizes_`.
  uint64_t added_output_count_ = 0;
  uint64_t measured_output_count_ = 0;  // The producers' `added_output_count_` at the last update_input_bytes.
};

}  // namespace tercet
