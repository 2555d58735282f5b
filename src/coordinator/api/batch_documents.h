// The JSON that the API returns for batches and jobs.
#pragma once

#include "coordinator/jobs/batch_service.h"

namespace tercet {

Json describe_batch_summary(const BatchSummary& summary, int64_t retention_time);
// Without `has_details`, a batch that still runs lists only each job's name and state.
Json describe_batch(BatchRun& batch, bool has_details);
Json describe_job(BatchRun& batch, JobIndex index);
// Returns the results so far as an array of objects that all have the same members.
Json list_result_rows(BatchRun& batch);

}  // namespace tercet
