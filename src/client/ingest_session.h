#pragma once

#include "catalog/ingest_provenance.h"
#include "client/cluster_client.h"
#include "record/block.h"

namespace tercet {

struct IngestOptions {
  std::string dataset;
  std::string batch_id;
  Schema schema;
  std::optional<uint32_t> replica_count;
  uint64_t estimated_record_count = 0;  // Sizes the segments; 0 if unknown.
  bool has_explicit_batch_id = true;    // If not, the leader refuses a file that a live ingest has stored.
  // A segment stays in memory until it is durable, so that any replica can be replaced. All threads share this limit.
  // With a sort key, half of it limits the rows that wait for their sort.
  size_t open_segment_bytes = 128 * kMiB;
  std::optional<std::vector<std::string>> sort_key;  // Absent for the dataset's, or else the schema's default.
  ChecksumKey checksum_key{};
};

struct IngestReceipt {
  uint64_t sequence = 0;
  uint64_t record_count = 0;
  uint64_t expired_record_count = 0;  // Skipped, because their time is below the dataset's watermark.
  bool is_duplicate = false;
  bool is_restored = false;  // A duplicate whose records had no copy left, and are stored again.
};

struct BlockChecksums {
  uint64_t multiset_checksum = 0;
  uint64_t ingest_checksum = 0;
  uint64_t keyed_checksum = 0;
};

BlockChecksums compute_block_checksums(BlockView& block, size_t word_count, const ChecksumKey& key);

IngestTarget describe_ingest_target(ClusterClient& cluster, const std::string& dataset);

// One atomic ingest. It rides through worker and leader failures, and stores nothing unless commit_batch is called.
class IngestSession {
 public:
  IngestSession(ClusterClient& cluster, IngestOptions options);
  ~IngestSession();

  // Encodes on the calling thread and uploads in bounded memory. Many threads may call it at once.
  BlockChecksums append_block(BlockView& block);
  // On return the records are on two machines, in the catalog and in the replicas' commit records. Returns nullopt
  // instead if the guard is stale, and may then be called again.
  std::optional<IngestReceipt> commit_batch(IngestProvenance provenance, const CommitConditions& conditions);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
