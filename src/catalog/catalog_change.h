// The changes of the catalog, each the body of one commit record. These types are stored; see dataset_catalog.h.
#pragma once

#include "catalog/dataset_group.h"
#include "catalog/dataset_upload.h"
#include "catalog/ingest_index_file.h"
#include "catalog/stored_token.h"
#include "record/checksum.h"
#include "record/prefix_table.h"
#include "storage/sort_key.h"

namespace tercet {

inline constexpr uint32_t kDefaultReplicaCount = 3;
inline constexpr uint32_t kMaxReplicaCount = 8;

// docs/storage.md describes each setting under its name here.
struct StorageSettings {
  uint64_t repair_grace_seconds = 600;
  uint64_t repair_bytes_per_second = 0;  // 0 derives it from the machines' rates.
  uint64_t upload_lease_seconds = 60;
  uint64_t orphan_grace_seconds = 600;  // For job output that an earlier leader placed.
  uint64_t quarantine_seconds = 86'400;
  uint64_t scrub_interval_seconds = 7 * 86'400;
  // An ingest's ID is remembered, and the ingest can be undone, within both limits. The count is per dataset.
  uint64_t batch_retention_seconds = 35 * 86'400;
  uint64_t batch_retention_count = 16'000'000;
  uint64_t index_buffer_entry_count = 4096;
  uint64_t groups_per_worker = 32;
};

struct CopysetSlot {
  WorkerId owner = 0;
  WorkerId worker = 0;  // The owner, or its substitute while the owner is lost.
  bool operator==(const CopysetSlot&) const = default;
};

// The sets of workers that hold groups together.
struct CopysetTable {
  std::vector<std::vector<CopysetSlot>> copysets;
  uint64_t membership_hash = 0;  // Of the workers, machines and racks that the owners were chosen from.
  bool operator==(const CopysetTable&) const = default;
};

// A replicated file that is not part of a dataset's records.
struct PlacedFile {
  SegmentInfo info;
  GroupPlacement placement;
};

struct IndexShard {
  ShardLayout layout;
  PlacedFile file;
  uint64_t last_ordinal = 0;  // The highest of its entries, without those of the file registry.
  SinceVersion<6> since_version_6;
  uint64_t registry_change_index = 0;  // The highest of its entries of the file registry; 0 if it has none.
};

// One content of a stored lookup table.
struct TableVersion {
  TableReference reference;
  uint64_t row_count = 0;
  PlacedFile file;
  uint64_t added_sequence = 0;
  uint64_t removed_sequence = kNeverRemoved;
  int64_t removal_time = 0;  // On the retention clock.
};

// The first change of each leader.
struct StartTerm {
  uint64_t nonce = 0;
  uint64_t recovered_generation = 0;  // If not 0, uploads and the recorders are discarded too.
};
struct SetClusterSeed {
  uint64_t seed = 0;
};
struct OpenUpload {
  UploadId upload = 0;
};
struct CloseUpload {
  UploadId upload = 0;
};
// Compaction, expiry, deletion, undo or the restoration of an ingest.
struct ReplaceGroups {
  std::string dataset;
  std::vector<GroupId> removed;
  std::vector<DatasetGroup> added;
  Word watermark = 0;  // If not 0, the new watermark.
  // If not 0, records of the ingests up to this sequence are replaced by their net records: all of them, or with a
  // `watermark` those below it.
  uint64_t netted_sequence = 0;
  std::string netting_job_id;
  std::optional<IndexEntry> undone_ingest;
  SinceVersion<6> since_version_6;
  std::optional<uint64_t> filtered_sequence;  // Set if a filter chose the rows: the latest ingest that loses one.
};
struct CommitIngest {
  std::string dataset;
  Schema schema;
  uint32_t replica_count = 0;
  IngestRecord ingest;
  IngestProvenance provenance;
  RecordSummary summary;
  std::vector<DatasetGroup> groups;
  SinceVersion<6> since_version_6;
  std::optional<SortKey> sort_key;    // Of a dataset that this ingest creates.
  std::optional<ReplaceGroups> undo;  // Of the ingest that this one replaces.
};
struct DropDataset {
  std::string dataset;
};
// Releases what was removed at or before `sequence` and no pinned snapshot sees, and forgets the ingests beyond the
// retention limits.
struct PurgeHistory {
  uint64_t sequence = 0;
  int64_t time = 0;                                               // On the clock of IngestPeriod.
  std::map<std::string, std::vector<uint64_t>> pinned_sequences;  // By dataset; ascending.
};
// Replaces the shard that starts at the first hash of `shards`.
struct FlushIngestIndex {
  std::string dataset;
  std::vector<IndexShard> shards;
  uint64_t change_index = 0;  // The shards hold their buffered entries up to this change.
};
struct CommitOutput {
  std::string output_id;
  std::vector<PlacedFile> parts;
};
struct DeleteOutput {
  std::string output_id;
};
struct RenameOutput {
  static constexpr FeatureVersion kSinceVersion = 4;
  std::string old_id;
  std::string new_id;
};
// The response to the request that made the preceding change, for a client that repeats the request.
struct OperationReceipt {
  static constexpr FeatureVersion kSinceVersion = 4;
  uint64_t request_hash = 0;
  uint64_t sequence = 0;
  uint64_t removed_record_count = 0;
};
// The workers that keep the commit records.
struct SetRecorders {
  std::vector<WorkerId> ids;
  std::vector<WorkerId> previous_ids;  // Set until the change is witnessed; nothing is acknowledged meanwhile.
  SinceVersion<6> since_version_6;
  uint32_t witness_count = 0;           // Four recorders, or this many machines, store a change before its receipt.
  uint32_t previous_witness_count = 0;  // Belongs to `previous_ids`.
};
// A worker has joined, or its location has changed.
struct RegisterWorker {
  static constexpr FeatureVersion kSinceVersion = 4;
  WorkerId id = 0;
  std::string name;
  std::string machine;
  std::string rack;
  std::string address;
  bool operator==(const RegisterWorker&) const = default;
};
struct RemoveWorker {
  static constexpr FeatureVersion kSinceVersion = 4;
  WorkerId id = 0;
};
// Stores the *retention clock*: the milliseconds for which the cluster has had a leader, by the leaders' monotonic
// clocks. It never runs faster than real time, so no wall clock can end a retention early.
struct SetRetentionTime {
  static constexpr FeatureVersion kSinceVersion = 4;
  int64_t time = 0;
};
// A history with sequence 0 counts as empty, so this precedes any other change to it that recovery must restore.
struct StartSequence {
  static constexpr FeatureVersion kSinceVersion = 5;
  uint64_t sequence = 1;
};
// The first commit record of `version`.
struct RaiseFeatureVersion {
  static constexpr FeatureVersion kSinceVersion = 6;
  FeatureVersion version = 0;
};
// Adds entries to a dataset's file registry without an ingest.
struct WriteRegistry {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::string dataset;
  std::vector<RegistryEntry> entries;
};
struct SetSortKey {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::string dataset;
  SortKey sort_key;
};
struct AddColumn {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::string dataset;
  Column column;
  std::vector<Word> default_value;
};
// Stores, replaces or drops a lookup table.
struct SetTable {
  static constexpr FeatureVersion kSinceVersion = 6;
  std::string name;
  std::optional<TableVersion> version;
  int64_t time = 0;  // On the retention clock.
};
// Draws the secret key of compute_keyed_checksum, which never changes.
struct SetChecksumKey {
  static constexpr FeatureVersion kSinceVersion = 6;
  ChecksumKey key{};
};
// The value of 'now' in a dataset operation, for a client that repeats the request.
struct SetRequestTime {
  static constexpr FeatureVersion kSinceVersion = 6;
  uint64_t request_hash = 0;
  int64_t unix_ms = 0;
};
// Lists, replaces or removes the archive of a batch; see batch_archive.h.
struct SetBatchArchive {
  static constexpr FeatureVersion kSinceVersion = 7;
  uint64_t batch_id_hash = 0;
  uint64_t content_hash = 0;  // 0 removes it.
};
// The latest secondary times of the rows that the preceding change, an expiry, has removed.
struct SetExpiredTimes {
  static constexpr FeatureVersion kSinceVersion = 7;
  std::string dataset;
  TimeMaxima times;
};
// Stores, replaces or removes an encoded MissedPublicationRecord; see missed_publications.h.
struct SetMissedPublication {
  static constexpr FeatureVersion kSinceVersion = 7;
  uint64_t key = 0;
  Bytes record;  // Empty to remove it.
};

// The order of the alternatives is part of the stored format.
using CatalogChange =
    std::variant<StartTerm, SetClusterSeed, OpenUpload, CloseUpload, CommitIngest, ReplaceGroups, DropDataset,
                 PurgeHistory, FlushIngestIndex, CommitOutput, DeleteOutput, StorageSettings, SetRecorders,
                 CopysetTable, RenameOutput, OperationReceipt, RegisterWorker, RemoveWorker, SetRetentionTime,
                 StartSequence, RaiseFeatureVersion, WriteRegistry, SetSortKey, AddColumn, SetTable, SetChecksumKey,
                 SetRequestTime, SetToken, SetBatchArchive, SetExpiredTimes, SetMissedPublication>;

}  // namespace tercet
