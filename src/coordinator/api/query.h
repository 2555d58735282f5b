#pragma once

#include "coordinator/jobs/batch_service.h"

namespace tercet {

// Runs `job` on a new snapshot, and returns its report with its first rows. Nothing of it is retained.
// The stop token of `request` cancels the job.
std::string run_query(BatchService& batches, Json job, const HttpRequest& request);

}  // namespace tercet
