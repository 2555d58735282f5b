// One dataset of the catalog. These types are stored; see dataset_catalog.h.
#pragma once

#include "catalog/catalog_change.h"
#include "catalog/dataset_history.h"
#include "catalog/removal_log.h"
#include "storage/block_packer.h"

namespace tercet {

// Receives a group that the catalog now references; `placement.replica_count` is 0 when it no longer does.
using GroupObserver = std::function<void(const GroupInfo& info, const GroupPlacement& placement)>;

// The summary of consecutive ingests. Several are kept so that expired records stop counting.
struct SummaryPartition {
  RecordSummary summary;
  uint64_t record_count = 0;
  uint64_t added_sequence = 0;
  uint64_t removed_sequence = kNeverRemoved;
};

// Consecutive ingests, which are forgotten together once the last is beyond the retention time. The times are those
// of the retention clock, or Unix milliseconds before a catalog's first SetRetentionTime.
struct IngestPeriod {
  int64_t first_time = 0;
  int64_t last_time = 0;
  uint64_t end_ordinal = 0;
};

// The catalog's part of a dataset's ingest index; see ingest_index_file.h.
struct IngestHistory {
  uint64_t hash_seed = 0;
  uint64_t ingest_count = 0;
  uint64_t forgotten_count = 0;  // An entry with a lower ordinal is ignored.
  int64_t last_commit_time = 0;
  std::vector<IngestPeriod> periods;
  std::vector<IngestRecord> recent_ingests;  // For `dataset describe`; oldest first.
  std::map<IndexKey, IndexValue> buffer;     // Overrides the shards.
  std::vector<IndexShard> shards{1};         // They cover all hashes, in order.
  SinceVersion<6> since_version_6;
  // The `last_commit_time` when the file registry began or lost entries: it may lack the files of ingests up to then.
  std::optional<int64_t> untracked_commit_time;
  uint64_t untracked_ingest_count = UINT64_MAX;  // The `ingest_count` at that time.

  void add_ingest(const IngestRecord& ingest, std::span<const InputFileDigest> files, uint64_t change_index,
                  int64_t time, const StorageSettings& settings);
  void write_registry(std::span<const RegistryEntry> entries, uint64_t change_index);
  // Forgets all ingests, and the file registry.
  void clear_index(const GroupObserver& observer);
  // Shifts the periods so that the newest ends at `time`, and none later.
  void rebase_periods(int64_t time);
  void mark_undone(IndexEntry entry, uint64_t change_index);
  void flush_buffer(const FlushIngestIndex& change, const GroupObserver& observer);
  // Returns the `forgotten_count` that the retention limits demand at `time`, with `slack` ingests above the count.
  uint64_t count_expired_ingests(const StorageSettings& settings, int64_t time, uint64_t slack) const;
  void forget_ingests(uint64_t count, const GroupObserver& observer);
  const IndexShard& get_shard(uint64_t hash) const;
};

// Of a dataset's live groups.
struct DatasetTotals {
  uint64_t segment_count = 0;
  uint64_t size = 0;
  uint64_t record_count = 0;
  uint64_t retraction_count = 0;
  WordBounds time_bounds = kEmptyBounds;

  void add_group(const GroupInfo& group);
};

struct Dataset {
  Schema schema;
  uint32_t replica_count = 0;
  uint64_t created_sequence = 0;
  uint64_t dropped_sequence = kNeverRemoved;
  std::string timezone;
  std::map<uint32_t, std::string> exporter_names;

  // A snapshot is readable from this sequence on, and at `pinned_sequences`.
  uint64_t oldest_readable_sequence = 0;
  std::vector<uint64_t> pinned_sequences;
  uint64_t last_deletion_sequence = 0;  // Of the last change that deleted records.
  uint64_t netted_sequence = 0;         // The ingests up to this sequence cannot be undone.
  std::string netting_job_id;
  std::map<uint64_t, Word> watermarks;  // By the sequence from which each applies.

  std::vector<DatasetGroup> groups;          // The live ones, ascending by ID.
  std::vector<DatasetGroup> removed_groups;  // Until they are purged.
  DatasetTotals totals;
  std::vector<SummaryPartition> summaries;
  IngestHistory ingests;

  SinceVersion<4> since_version_4;
  // From this sequence on, records below `truncation_watermark` are missing and were not folded.
  uint64_t truncation_sequence = kNeverRemoved;
  Word truncation_watermark = 0;
  // The `timezone` before each of the latest ingests that set one, by the ingest's sequence.
  std::map<uint64_t, std::string> replaced_timezones;
  // The ingests with a lower ordinal may have one digest of their whole input, as release 0.1.0 stored it.
  uint64_t single_digest_ingest_count = 0;

  SinceVersion<6> since_version_6;
  RemovalLog removal_log;
  std::optional<SortKey> sort_key;         // Absent for the schema's default.
  uint64_t filtered_sequence = 0;          // A filter may have deleted records of the ingests up to this sequence.
  std::vector<uint64_t> column_sequences;  // At which each of the schema's added columns was added.

  SinceVersion<7> since_version_7;
  // Upper bounds on the secondary times of all expired records, by the sequence from which each applies.
  std::map<uint64_t, TimeMaxima> expired_times;

  SortKey get_sort_key() const { return sort_key ? *sort_key : get_default_sort_key(schema); }
  Word get_watermark(uint64_t sequence = kNeverRemoved) const;
  bool has_single_digests() const { return ingests.forgotten_count < single_digest_ingest_count; }
  bool is_readable(uint64_t sequence) const;
  DatasetSnapshot make_snapshot(uint64_t sequence) const;
  // Visits every group and file that the dataset references.
  void visit_groups(const GroupObserver& observer) const;

  // `position` is that of the change.
  void commit_ingest(const CommitIngest& change, const HistoryPosition& position, int64_t time,
                     const StorageSettings& settings, const GroupObserver& observer);
  void replace_groups(const ReplaceGroups& change, const HistoryPosition& position, const GroupObserver& observer);
  void add_column(const AddColumn& change, uint64_t sequence);
  // Notes that the change with `sequence` discarded records below `watermark`, unless that is 0.
  void record_truncation(uint64_t sequence, Word watermark);
  // Returns the entry of `expired_times` for `sequence`, or an estimate if only earlier feature versions expired
  // records.
  TimeMaxima get_expired_times(uint64_t sequence) const;
  // Each updates `expired_times` after the change with `sequence` has been applied. They need feature version 7.
  void record_expiry_times(uint64_t sequence);
  void record_skipped_times(const CommitIngest& change, uint64_t sequence);
  // Replaces what record_expiry_times has derived from the summaries by the measured `times`.
  void set_expiry_times(uint64_t sequence, TimeMaxima times);
  void drop_groups(uint64_t sequence);
  // Returns whether purge_groups would release a group.
  bool has_purgeable_group(uint64_t sequence, std::span<const uint64_t> pins) const;
  // Releases what was removed at or before `sequence` and is invisible at each of the ascending `pins`.
  void purge_groups(uint64_t sequence, std::span<const uint64_t> pins, const GroupObserver& observer);
};

// Returns whether something that existed in [`added_sequence`, `removed_sequence`) can be released.
bool is_purgeable(uint64_t added_sequence, uint64_t removed_sequence, uint64_t purge_sequence,
                  std::span<const uint64_t> pins);

}  // namespace tercet
