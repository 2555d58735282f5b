#pragma once

#include "catalog/replica_reader.h"
#include "coordinator/storage/placement_service.h"
#include "coordinator/storage/upload_table.h"

namespace tercet {

// Reads the shards of the ingest indexes from the workers, and in the background moves buffered entries into them. See
// catalog/ingest_index_file.h. The leader keeps nothing per shard entry, so a new one needs no warm-up.
class IngestIndex {
 public:
  IngestIndex(CatalogService& catalog, ReplicaMap& replicas, PlacementService& placement, UploadTable& uploads,
              const Credentials& credentials);

  // Returns the remembered entries in the range of the shard of `hash`. Releases `lock` while it waits for workers.
  std::vector<IndexEntry> read_shard(Lock& lock, const std::string& dataset, uint64_t hash);

 private:
  friend class IngestLookup;

  // These four release `lock` while they wait for workers. `source_offset` rotates the order of the holders.
  std::vector<IndexEntry> read_pages(Lock& lock, const std::string& dataset, SegmentId id, uint32_t first_page_index,
                                     uint32_t page_count, size_t source_offset);
  void flush_shard(Lock& lock, const std::string& name);
  IndexShard write_shard(Lock& lock, SegmentId id, ShardLayout layout, std::span<const IndexEntry> entries);
  void wait_for_copies(Lock& lock, std::span<const IndexShard> shards);
  // Replaces each shard that has no copy left by an empty one, once its ingests are forgotten. Its part of the file
  // registry would otherwise block ingests for ever. Does nothing while a worker is down or has a failed disk.
  void discard_lost_shards();
  void run_flush_loop(const std::stop_token& stop_token);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  PlacementService& placement_;
  UploadTable& uploads_;
  RpcClient client_;
  PeerFailures peer_failures_;
  // By dataset, its `created_sequence` and `ingest_count` when its buffer last had few large entries.
  std::map<std::string, std::pair<uint64_t, uint64_t>> examined_states_;
  std::map<std::string, uint64_t> next_hashes_;      // By dataset. Shards are flushed in rotation.
  std::map<SegmentId, uint32_t> loss_check_counts_;  // By shard file; see kLossCheckCount.
  std::jthread flush_thread_;
};

inline constexpr uint64_t kMaxFlushMemoryBytes = 24 * kMiB;
// Returns the memory that a flush may take, and that commits leave free. Returns nullopt without a memory cap.
std::optional<uint64_t> get_flush_memory_bytes();

struct RepeatedFile {
  InputFileDigest file;
  // Absent if the index has dropped entries of the file, so that one of their ingests may still have its records.
  std::optional<IngestedFile> earlier_file;
};

// One request's lookups in the ingest index of one dataset. A lookup that needs a shard releases the lock, and throws
// kUnavailable if no replica answers.
class IngestLookup {
 public:
  IngestLookup(IngestIndex& index, Lock& lock, std::string dataset, std::string replaced_id = "")
      : index_(index), lock_(lock), dataset_(std::move(dataset)), replaced_id_(std::move(replaced_id)) {}

  // Returns the entry, whose content is an IngestRecord, of the remembered ingest `id`.
  std::optional<IndexEntry> find_ingest(const std::string& id);
  // Returns one of `files` whose content a remembered ingest has stored, unless that was undone.
  std::optional<RepeatedFile> find_repeated_file(std::span<const InputFileDigest> files);
  // Returns the value, whose content is an IngestedFile, of a file with `digest` of any remembered ingest.
  std::optional<IndexValue> find_file(const InputFileDigest& digest);
  // Returns the value, whose content is a RegistryValue, of `key` if it was set after the change `after_index`.
  std::optional<IndexValue> find_registry_entry(const RegistryKey& key, uint64_t after_index = 0);
  bool is_guard_stale(const RegistryGuard& guard);
  // Announces lookups, so that one read of a page serves all of them that need it.
  void expect_lookups(std::span<const RegistryKey> keys, std::span<const InputFileDigest> digests);
  // Returns whether `entry` is that of a file whose ingest was undone or forgotten.
  bool is_file_removed(const IndexEntry& entry);
  // Repeats `lookups` until they have not released the lock, so that their results all hold now.
  void run_atomically(const std::function<void()>& lookups);

 private:
  std::optional<RepeatedFile> find_live_file(const InputFileDigest& digest);
  // Returns the remembered entries with the hash that `hash_key(seed)` returns, newest first. With
  // `registry_index`, it needs to return only those of the file registry that were set after that change.
  std::vector<IndexEntry> find_entries(const std::function<uint64_t(uint64_t)>& hash_key,
                                       std::optional<uint64_t> registry_index = std::nullopt);
  // Adds the entries of the expected hashes in the page of `hash` to `shard_entries_`.
  void read_page(SegmentId id, ShardLayout layout, uint64_t hash);

  IngestIndex& index_;
  Lock& lock_;
  std::string dataset_;
  std::string replaced_id_;  // The files of this ingest count as removed.
  size_t source_offset_ = 0;
  Clock::duration source_duration_{};  // Of the reads with this `source_offset_`.
  std::set<uint64_t> expected_hashes_;
  std::map<std::pair<SegmentId, uint64_t>, std::vector<IndexEntry>> shard_entries_;  // By file and hash.
};

}  // namespace tercet
