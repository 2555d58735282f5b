// The data movement of a worker's store: replication, repair, rewrites and the assembly of groups.
#pragma once

#include "catalog/replica_reader.h"
#include "worker/storage/group_store.h"

namespace tercet {

struct LocalStorage {
  SegmentStore& store;
  GroupStore& groups;
  RpcClient& client;
  PeerFailures& peer_failures;
  ReplicaReceipt receipt;  // Names this worker and incarnation.
  size_t memory_bytes = 0;
};

// Publishes the finished file at `path`, and copies it to the first peer of `placement` that accepts it.
StoredSegment store_with_peer(const LocalStorage& local, const Path& path, const SegmentInfo& info,
                              const SegmentPlacement& placement, const std::stop_token& stop_token);

// Reports a failure in the result.
StorageTaskResult run_storage_task(const LocalStorage& local, const StorageTask& task,
                                   const std::stop_token& stop_token);

}  // namespace tercet
