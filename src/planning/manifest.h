#pragma once

#include <map>

#include "planning/job_kind.h"

namespace tercet {

inline constexpr size_t kMaxBatchJobCount = 10'000;

struct Manifest {
  std::vector<JobSpec> jobs;
  std::map<JobIndex, std::string> invalid_reasons;  // Jobs whose common fields are wrong.
  std::map<std::string, JobIndex> job_indexes;      // By name. Of several jobs with one name, the valid one.
  uint64_t table_bytes = 0;                         // Of the CSV text in `tables`.
  double stall_timeout_seconds = 0;                 // How long a job waits for a lost segment or worker.
  double retention_seconds = 0;                     // How long results and stored output are kept after the batch ends.
};

// Throws kInvalidInput for an error outside the jobs; an invalid job fails alone.
// `default_seed` applies if neither a job nor the batch has a seed.
Manifest parse_manifest(const Json& document, std::span<const JobKind> kinds, uint64_t default_seed);
// Returns a manifest with only the jobs of `document` at `indexes`. `manifest` is the parsed `document`.
Json select_manifest_jobs(const Json& document, const Manifest& manifest, std::span<const JobIndex> indexes);
// Returns BATCH_ID.INDEX, with as many leading zeros as tell the index from the other jobs' names.
std::string get_unambiguous_job_id(const std::string& batch_id, const Manifest& manifest, JobIndex index);

}  // namespace tercet
