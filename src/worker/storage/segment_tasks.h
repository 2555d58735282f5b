// The data movement of a worker's store: replication, repair, rewrites and the assembly of groups.
#pragma once

#include "catalog/replica_reader.h"
#include "worker/storage/replica_store.h"

namespace tercet {

// Shared by the thread that runs the storage tasks and the one that calls the leader; see SyncStorageRequest.
struct StorageTaskControl {
  std::atomic<uint64_t> progress_count = 0;
  std::atomic<uint64_t> unthrottled_task_id = 0;
};

struct LocalStorage {
  ReplicaStore& replicas;
  RpcClient& client;
  PeerFailures& peer_failures;
  WorkerId worker = 0;
  uint64_t incarnation = 0;
  size_t memory_bytes = 0;
};

// Publishes the finished file at `path`, and copies it to the first peer of `placement` that accepts it.
StoredSegment store_with_peer(const LocalStorage& local, const Path& path, const SegmentInfo& info,
                              const SegmentPlacement& placement, const std::function<void()>& report_progress,
                              const std::stop_token& stop_token);

// Reports a failure in the result.
StorageTaskResult run_storage_task(const LocalStorage& local, const StorageTask& task, uint64_t task_id,
                                   StorageTaskControl& control, const std::stop_token& stop_token);

}  // namespace tercet
