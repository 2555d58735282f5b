// Finds the batch or the job that a request names.
#pragma once

#include "coordinator/jobs/batch_service.h"

namespace tercet {

struct JobHandle {
  std::shared_ptr<BatchRun> batch;
  JobIndex index = 0;
};

// With `submit_unix_ms`, both ignore a batch that was submitted at another time. Both throw kNotFound.
std::shared_ptr<BatchRun> find_batch(BatchService& batches, const std::string& batch_id,
                                     std::optional<int64_t> submit_unix_ms);
// `job_id` is BATCH_ID.INDEX or BATCH_ID.JOB_NAME. Throws kInvalidInput if it can mean several jobs.
JobHandle find_job(BatchService& batches, const std::string& job_id, std::optional<int64_t> submit_unix_ms);

}  // namespace tercet
