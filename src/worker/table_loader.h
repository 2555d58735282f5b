#pragma once

#include "worker/leader_connection.h"
#include "worker/storage/disk_set.h"

namespace tercet {

// Makes open_stored_table fetch tables from their replicas, and cache them on `disks`. All arguments must
// outlive every task.
void install_table_loader(DiskSet& disks, RpcClient& client, LeaderConnection& leader);

}  // namespace tercet
