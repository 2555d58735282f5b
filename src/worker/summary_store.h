#pragma once

#include <thread>

#include "catalog/replica_reader.h"
#include "protocol/summary_protocol.h"
#include "worker/disk_summaries.h"
#include "worker/storage_node.h"

namespace tercet {

// Serves a worker's summaries. In the background, it deletes those that the leader's index does not list, and verifies
// the others. Thread-safe.
class SummaryStore {
 public:
  // All arguments outlive this object.
  SummaryStore(const ProcessConfig& config, RpcServer& server, RpcClient& client, LeaderConnection& leader,
               const StorageNode& storage, DiskSet& disks);

  // Returns a task's access to the stores of all workers.
  std::unique_ptr<SummaryTransport> open_transport(std::stop_token stop_token);

 private:
  class Transport;

  void write_pages(uint64_t writer_id, ByteSpan pages);
  // Appends the pages to `extents`.
  ReadSummariesRequest::Response find_partitions(const ReadSummariesRequest& request, std::vector<FileExtent>& extents);
  void maintain_files(const std::stop_token& stop_token);

  const WorkerId worker_;
  const std::string address_;
  RpcClient& client_;
  LeaderConnection& leader_;
  const StorageNode& storage_;
  DiskSummaries files_;
  PeerFailures peer_failures_;
  std::map<uint64_t, uint64_t> writer_digests_;  // See SyncSummariesRequest. Only the background thread uses it.
  std::jthread thread_;
};

}  // namespace tercet
