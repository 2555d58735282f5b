#pragma once

#include <thread>

#include "catalog/replica_reader.h"
#include "protocol/summary_protocol.h"
#include "worker/storage_node.h"

namespace tercet {

// A worker's summary files, in summaries/WRITER/INDEX-PARTITION. They are not synced, since a damaged one is
// recomputed. In the background, it deletes those that the leader's index does not list, and verifies the others.
// Thread-safe.
class SummaryStore {
 public:
  // All arguments outlive this object.
  SummaryStore(const ProcessConfig& config, RpcServer& server, RpcClient& client, LeaderConnection& leader,
               const StorageNode& storage);

  // Returns a task's access to the stores of all workers.
  std::unique_ptr<SummaryTransport> open_transport(std::stop_token stop_token);

 private:
  class Transport;

  Path get_writer_directory(uint64_t writer_id) const;
  Path get_file_path(const SummaryFileName& name) const;
  void write_page(const SummaryPageLocation& location, ByteSpan page) const;

  // For the background thread.
  void maintain_files(const std::stop_token& stop_token);
  void delete_unlisted_files(uint64_t writer_id, std::span<const uint32_t> live_indexes) const;
  void scrub_files(uint64_t writer_id, const std::stop_token& stop_token) const;

  const WorkerId worker_;
  const std::string address_;
  const Path directory_;
  RpcClient& client_;
  LeaderConnection& leader_;
  const StorageNode& storage_;
  PeerFailures peer_failures_;
  std::map<uint64_t, uint64_t> writer_digests_;  // See SyncSummariesRequest. Only the background thread uses it.
  std::jthread thread_;
};

}  // namespace tercet
