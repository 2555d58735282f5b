#pragma once

#include "coordinator/jobs/batch_service.h"

namespace tercet {

// Starts a thread that recomputes a sample of the summaries, since a checksum does not show that one was computed
// correctly. An audit runs the job of a random summary on that summary's days, with and without summaries. If the
// results differ, it deletes all summaries of the dataset. `batches` lives as long as the process.
void start_summary_audits(BatchService& batches);

}  // namespace tercet
