// The catalog of datasets and stored job output, as a deterministic state machine. It does no I/O.
#pragma once

#include <cereal/types/set.hpp>
#include <map>
#include <set>
#include <variant>

#include "catalog/dataset_history.h"
#include "catalog/dataset_upload.h"

namespace tercet {

inline constexpr uint64_t kNeverRemoved = UINT64_MAX;
inline constexpr uint32_t kDefaultReplicaCount = 3;

struct StorageSettings {
  uint64_t repair_grace_seconds = 30;
  uint64_t upload_lease_seconds = 60;
  uint64_t orphan_grace_seconds = 600;  // For job output that an earlier leader placed.
  uint64_t quarantine_seconds = 86'400;
  uint64_t scrub_interval_seconds = 7 * 86'400;
  // A batch's ID is remembered, and the batch can be undone, within both of these limits. The count is per dataset.
  uint64_t batch_retention_seconds = 35 * 86'400;
  uint64_t batch_retention_count = 200'000;
};

// Consecutive rows of a segment that came from the batch with `sequence`; 0 for batches that are forgotten.
struct RowRun {
  uint64_t sequence = 0;
  uint64_t row_count = 0;
};

struct DatasetSegment {
  SegmentInfo info;
  WordBounds time_bounds;
  uint32_t replica_count = 0;
  uint64_t added_sequence = 0;
  uint64_t removed_sequence = kNeverRemoved;
  std::vector<RowRun> runs;  // Empty if all rows came from the batch with `added_sequence`.

  bool is_live() const { return removed_sequence == kNeverRemoved; }
  std::vector<RowRun> list_runs() const;
};

// A list of segments is encoded by column and bit-packed, since a catalog holds millions.
void save(MessageWriter& writer, const std::vector<DatasetSegment>& segments);
void load(MessageReader& reader, std::vector<DatasetSegment>& segments);

struct BatchRecord {
  std::string id;
  UploadId upload = 0;
  int64_t commit_time = 0;  // Unix milliseconds.
  uint64_t input_record_count = 0;
  uint64_t input_checksum = 0;
  uint64_t record_count = 0;
  uint64_t index = 0;  // Of its commit record.
  bool is_undone = false;
};

// The summary of consecutive batches. Several are kept so that expired records stop counting.
struct SummaryPartition {
  RecordSummary summary;
  uint64_t record_count = 0;
  uint64_t added_sequence = 0;
  uint64_t removed_sequence = kNeverRemoved;
};

struct Dataset {
  Schema schema;
  uint32_t replica_count = 0;
  uint64_t created_sequence = 0;
  uint64_t dropped_sequence = kNeverRemoved;
  uint64_t oldest_readable_sequence = 0;
  uint64_t last_deletion_sequence = 0;  // Of the last change that deleted records.
  uint64_t undo_floor = 0;              // Batches up to this sequence cannot be undone.
  std::string netting_job_id;
  Word watermark = 0;
  std::vector<DatasetSegment> segments;                         // Ascending by ID.
  std::map<uint64_t, std::vector<SegmentId>> removed_segments;  // By `removed_sequence`.
  std::vector<SummaryPartition> summaries;
  std::map<uint64_t, BatchRecord> batches;  // By sequence.
  std::map<std::string, uint64_t> batch_sequences;
};

// The first change of each leader.
struct StartTerm {
  uint64_t nonce = 0;
  uint64_t recovered_generation = 0;  // If not 0, uploads, job output and the recorders are discarded too.
};
struct OpenUpload {
  UploadId upload = 0;
};
struct CloseUpload {
  UploadId upload = 0;
};
struct CommitBatch {
  std::string dataset;
  Schema schema;
  uint32_t replica_count = 0;
  BatchRecord batch;
  RecordSummary summary;
  std::vector<DatasetSegment> segments;
};
// Compaction, expiry or undo.
struct ReplaceSegments {
  std::string dataset;
  std::vector<SegmentId> removed;
  std::vector<DatasetSegment> added;
  Word watermark = 0;            // If not 0, the new watermark.
  uint64_t undone_sequence = 0;  // If not 0, this batch is undone.
  uint64_t netted_sequence = 0;  // If not 0, the batches up to it are replaced by their net records,
  std::string netting_job_id;    // which this job computed.
};
struct DropDataset {
  std::string dataset;
};
// Releases what was removed at or before `sequence`, and forgets the batches beyond the retention limits.
struct PurgeHistory {
  uint64_t sequence = 0;
  int64_t time = 0;
};
struct CommitOutput {
  std::string job_id;
  std::vector<SegmentInfo> segments;
};
struct DeleteOutput {
  std::string job_id;
};

// The workers that keep the commit records.
struct SetRecorders {
  std::vector<WorkerId> ids;
  std::vector<WorkerId> previous_ids;  // Set until the change is witnessed; nothing is acknowledged meanwhile.
};

// The order of the alternatives is part of the stored format.
using CatalogChange = std::variant<StartTerm, OpenUpload, CloseUpload, CommitBatch, ReplaceSegments, DropDataset,
                                   PurgeHistory, CommitOutput, DeleteOutput, StorageSettings, SetRecorders>;

// Receives a segment that the catalog now references; `replica_count` is 0 when it no longer does.
using SegmentObserver = std::function<void(const SegmentInfo& info, uint32_t replica_count)>;

struct Term {
  uint64_t first_index = 0;
  uint64_t hash = 0;
  uint64_t sequence = 0;  // At its start.
};

struct DatasetCatalog {
  HistoryPosition position;
  std::vector<Term> terms;
  StorageSettings settings;
  SetRecorders recorders;
  uint64_t recorder_change_index = 0;
  UploadId last_upload = 0;
  std::set<UploadId> open_uploads;
  std::multimap<std::string, Dataset> datasets;  // A dropped dataset stays until it is purged.
  std::map<std::string, std::vector<SegmentInfo>> outputs;

  // Applies `change`, whose encoding is `body`. The caller has validated it against this state.
  void apply_change(const CatalogChange& change, ByteSpan body, const SegmentObserver& observer);
  // Returns the dataset that had this name at `sequence`, by default now.
  const Dataset* find_dataset(const std::string& name, uint64_t sequence = kNeverRemoved - 1) const;
  // Throws kNotFound.
  const Dataset& get_dataset(const std::string& name) const;
  void visit_segments(const SegmentObserver& observer) const;
  // Returns whether `purge` would change anything.
  bool is_purge_effective(const PurgeHistory& purge) const;
  // Returns whether `other` is a position of this catalog's history.
  bool shares_history(const HistoryPosition& other) const;
  // The same, but also true if `other` precedes every dataset or the last recovery.
  bool includes_position(const HistoryPosition& other) const;
  // Counts the changes to datasets that this catalog's leaders made after its history left that of `other`.
  uint64_t count_forked_changes(const DatasetCatalog& other) const;
};

DatasetSnapshot make_snapshot(const Dataset& dataset, uint64_t sequence);

// Returns the catalog after a checkpoint record and the records that follow it. Throws kCorrupt.
DatasetCatalog replay_history(ByteSpan stream);

}  // namespace tercet
