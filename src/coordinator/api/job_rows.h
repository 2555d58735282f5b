#pragma once

#include "coordinator/jobs/batch_run.h"

namespace tercet {

// Returns `rows` and `is_truncated` for the first kMaxResultRowCount rows of a job's stored output. Throws
// kInvalidInput if the job stored none, kNotFound if it was deleted, and kIo if no replica can be read.
Json read_job_rows(StorageService& storage, BatchRun& batch, JobIndex index);

}  // namespace tercet
