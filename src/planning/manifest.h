#pragma once

#include <map>

#include "planning/job_kind.h"

namespace tercet {

inline constexpr size_t kMaxBatchJobCount = 10'000;

struct Manifest {
  std::vector<JobSpec> jobs;
  std::map<JobIndex, std::string> invalid_reasons;  // Jobs whose common fields are wrong.
  double stall_timeout_seconds = 0;                 // How long a job waits for a lost segment or worker.
  double retention_seconds = 0;                     // How long results and stored output are kept after the batch ends.
};

// Throws kInvalidInput for an error outside the jobs; an invalid job fails alone.
// `default_seed` applies if neither a job nor the batch has a seed.
Manifest parse_manifest(const Json& document, std::span<const JobKind> kinds, uint64_t default_seed);
// Removes the batch filters of datasets that no job reads, which parse_manifest rejects as misspelled.
void remove_unused_filters(Json& manifest);

}  // namespace tercet
