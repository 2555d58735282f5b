#pragma once

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// Adds up the traffic of a stage's attempts.
class UsageMeter {
 public:
  void record_start(uint64_t parameter_bytes, int64_t unix_ms);
  // `new_unit_share` is below 1 for a scan that also repeated the units of a lost output.
  void record_first_result(WorkerId worker, const AttemptStatus& status, double new_unit_share, bool is_adopted);
  void record_retry(const std::map<JobIndex, JobTraffic>& traffic = {});
  void record_end(int64_t unix_ms) { usage_.end_unix_ms = unix_ms; }
  // Charges what `producer` wrote for `jobs` to this round, and a scan's parameters, spills, retries and time too.
  void add_producer_usage(const UsageMeter& producer, bool is_scan, std::span<const JobIndex> jobs);
  const RoundUsage& get_usage() const { return usage_; }

 private:
  RoundUsage usage_;
  std::map<JobIndex, uint64_t> written_bytes_;
};

}  // namespace tercet
