#pragma once

#include "rpc/server.h"
#include "worker/storage/disk_set.h"

namespace tercet {

// Serves the methods of catalog/batch_archive.h from the directories batches/ of `disks`.
void add_archive_handlers(RpcServer& server, DiskSet& disks);

}  // namespace tercet
