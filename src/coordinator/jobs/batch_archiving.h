#pragma once

#include "coordinator/jobs/batch_records.h"
#include "coordinator/jobs/leader_services.h"

namespace tercet {

// Stores the archive of a batch that has ended in etcd, and waits until the workers have recorded that. A failure is
// only logged, and BatchService repairs it.
void archive_batch(const LeaderServices& services, const BatchSummary& summary);
// The same after a change to the etcd entries of a batch, which may also be running or deleted.
void update_batch_archive(const LeaderServices& services, const std::string& batch_id);

}  // namespace tercet
