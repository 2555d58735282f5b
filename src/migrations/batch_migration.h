// Reads batch records as any release stored them.
#pragma once

#include <set>

#include "base/stored_record.h"
#include "catalog/stored_batch.h"
#include "storage/segment.h"

namespace tercet {

// Is in the report of a job that succeeded under release 0.1.0, and says why the API does not serve its result.
inline constexpr const char* kVerificationErrorField = "verification_error";

// Release 0.1.0 wrote no header.
inline FeatureVersion get_batch_record_version(ByteSpan bytes) { return find_stored_record_version(bytes).value_or(2); }

// Throws kCorrupt, or as check_version_readable.
template <class Record>
Record decode_batch_record(ByteSpan bytes) {
  return decode_stored_record<Record>(bytes);
}

template <>
BatchSubmission decode_batch_record(ByteSpan bytes);
template <>
BatchSummary decode_batch_record(ByteSpan bytes);
template <>
std::vector<JobRecord> decode_batch_record(ByteSpan bytes);

// Supplies what the summaries of earlier releases lack.
class SummaryMigration {
 public:
  // Every stored summary must be added before another method is called.
  void add_summary(const BatchSummary& summary, FeatureVersion version);
  // Of the batches that ended without a retention time, the last counts as having ended when that clock started.
  int64_t get_end_retention_time(const BatchSummary& summary) const {
    return summary.end_retention_time.value_or(summary.end_unix_ms - last_undated_unix_ms_);
  }
  bool lacks_held_datasets(const BatchSummary& summary) const { return version_2_ids_.contains(summary.id); }

 private:
  int64_t last_undated_unix_ms_ = 0;
  std::set<std::string> version_2_ids_;  // Only of batches with a job that has not succeeded.
};

// Releases up to 0.2.0 stored output under the job's ID, so a job could succeed with the output of a deleted batch that
// had the same ID. Returns whether the report of `job` describes `segments`.
bool describes_output(const JobRecord& job, std::span<const SegmentInfo> segments);

}  // namespace tercet
