#pragma once

#include "coordinator/membership.h"
#include "coordinator/space/disk_space_ledger.h"

namespace tercet {

// Returns the host of the worker's address. All loopback addresses are one host.
std::string get_worker_host(const WorkerDescription& worker);
// Omits the workers that have sent no heartbeat to this leader.
std::vector<DiskReport> list_disk_reports(std::span<const WorkerInfo> workers);

}  // namespace tercet
