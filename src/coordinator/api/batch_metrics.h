#pragma once

#include "coordinator/api/publication_cache.h"
#include "coordinator/jobs/batch_service.h"
#include "rpc/monitoring.h"

namespace tercet {

// Adds the counts of jobs, and the latest outcome of each series of batches. A series is a run ID without its trailing
// date or number, such as "nightly" for "nightly-2026-01-05", and an owner.
void add_batch_metrics(MetricsPage& page, BatchService& batches, PublicationCache& publications);

}  // namespace tercet
