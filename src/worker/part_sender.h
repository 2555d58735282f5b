#pragma once

#include "protocol/worker_protocol.h"
#include "rpc/thread_pool.h"
#include "worker/leader_connection.h"
#include "worker/part_store.h"
#include "worker/storage/replica_store.h"

namespace tercet {

// Sends the leader the pieces of parts that it relays. Thread-safe. It lives as long as the process.
class PartSender {
 public:
  PartSender(PartStore& parts, DiskSet& disks, LeaderConnection& leader)
      : parts_(parts), replicas_(disks, /*worker=*/0, /*incarnation=*/0), leader_(leader) {}

  // Does not block.
  void send_piece(RelayPartRequest request);

 private:
  RelayedPiece read_piece(const RelayPartRequest& request);

  PartStore& parts_;
  const ReplicaStore replicas_;  // Only locates files.
  LeaderConnection& leader_;
  ThreadPool pool_{0, 1};
};

}  // namespace tercet
