// The JSON that the API returns for batches and jobs.
#pragma once

#include "coordinator/api/publication_cache.h"
#include "coordinator/jobs/batch_service.h"

namespace tercet {

// From this version on, a job whose publication is unconfirmed has the state "committed".
inline constexpr FeatureVersion kCommittedStateVersion = 7;

size_t count_stalled_jobs(JobTable& table);
Json describe_batch_summary(const BatchSummary& summary, int64_t retention_time);
// Returns the counts of a finished batch's succeeded jobs whose export needs a repair.
Json count_export_problems(BatchService& batches, PublicationCache& publications, const BatchSummary& summary);
// The remaining functions return JSON text.
// Without `has_details`, a batch that still runs lists only each job's name and state.
std::string describe_batch(BatchRun& batch, bool has_details, bool is_replayed = false);
std::string describe_job(BatchRun& batch, JobIndex index);
// Returns `jobs` with each one's state, and the members that a ResultTable reads.
std::string list_job_results(BatchRun& batch);
// Returns the `rows` of that table. Throws kResourceExhausted if they are too large.
std::string list_result_rows(StorageService& storage, BatchRun& batch);

}  // namespace tercet
