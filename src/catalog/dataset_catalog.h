// The catalog of datasets and stored job output, as a deterministic state machine. It does no I/O.
//
// DatasetCatalog, CatalogChange and every type inside them are stored. docs/formats.md says how to change one.
#pragma once

#include <cereal/types/set.hpp>
#include <set>

#include "catalog/dataset.h"

namespace tercet {

struct Term {
  uint64_t first_index = 0;
  uint64_t hash = 0;
  uint64_t sequence = 0;  // At its start.
};

struct DatasetCatalog {
  HistoryPosition position;
  std::vector<Term> terms;
  uint64_t cluster_seed = 0;
  uint64_t seed_change_index = 0;  // 0 until the seed is drawn.
  StorageSettings settings;
  SetRecorders recorders;
  uint64_t recorder_change_index = 0;
  CopysetTable copyset_table;
  UploadId last_upload = 0;
  std::set<UploadId> open_uploads;
  std::multimap<std::string, Dataset> datasets;  // A dropped dataset stays until it is purged.
  std::map<std::string, std::vector<PlacedFile>> outputs;
  SinceVersion<4> since_version_4;
  std::vector<OperationReceipt> receipts;  // The latest ones, oldest first.
  std::map<WorkerId, RegisterWorker> members;
  std::set<WorkerId> removed_workers;     // They are never admitted again.
  std::optional<int64_t> retention_time;  // Of the last SetRetentionTime.
  SinceVersion<6> since_version_6;
  FeatureVersion feature_version = 5;               // Of the commit records that are written now.
  std::multimap<std::string, TableVersion> tables;  // A removed version stays until it is purged.
  std::optional<ChecksumKey> checksum_key;
  std::vector<SetRequestTime> request_times;  // The latest ones, oldest first.
  std::map<std::string, StoredToken> tokens;  // By name.
  SinceVersion<7> since_version_7;
  std::vector<SetBatchArchive> batch_archives;    // By ascending batch_id_hash.
  std::map<uint64_t, Bytes> missed_publications;  // By SetMissedPublication::key.

  // Returns the body of the commit record of `change`. Throws kConflict if it needs a higher `feature_version`.
  Bytes encode_change(const CatalogChange& change) const;
  // Applies `change`, whose encoding is `body`. The caller has validated it against this state.
  void apply_change(const CatalogChange& change, ByteSpan body, const GroupObserver& observer);
  // Returns the dataset that had this name at `sequence`, by default now.
  const Dataset* find_dataset(const std::string& name, uint64_t sequence = kNeverRemoved - 1) const;
  // Throws kNotFound.
  const Dataset& get_dataset(const std::string& name) const;
  // See SnapshotHistory::dataset_id. It is never 0.
  uint64_t get_dataset_id(const Dataset& dataset) const {
    // Incrementing it discards all summaries and incremental exports. Those of release 0.4.0, with 0, can be wrong.
    constexpr uint64_t kKeptWorkVersion = 1;
    const uint64_t cluster_hash = mix_bits(cluster_seed + kKeptWorkVersion);
    return mix_bits(mix_bits(cluster_hash + position.generation) + dataset.created_sequence) | 1;
  }
  const TableVersion* find_table(const std::string& name, uint64_t sequence = kNeverRemoved - 1) const;
  // Returns the content hash of a batch's archive, or 0.
  uint64_t find_batch_archive(uint64_t batch_id_hash) const;
  void visit_groups(const GroupObserver& observer) const;
  // Returns whether `purge` would release or forget anything.
  bool is_purge_effective(const PurgeHistory& purge) const;
  // Returns whether `other` is a position of this catalog's history.
  bool shares_history(const HistoryPosition& other) const;
  // The same, but also true if `other` precedes every dataset or the last recovery.
  bool includes_position(const HistoryPosition& other) const;
  bool has_only_settings() const {
    return position.sequence == StartSequence{}.sequence && datasets.empty() && tables.empty() && tokens.empty();
  }
  // Counts the changes to datasets that this catalog's leaders made after its history left that of `other`.
  uint64_t count_forked_changes(const DatasetCatalog& other) const;
};

// A GroupObserver.
inline void ignore_group(const GroupInfo& /*info*/, const GroupPlacement& /*placement*/) {}

// Applies the commit records of `stream`, which continue the history of `catalog`. Throws kCorrupt.
void replay_changes(DatasetCatalog& catalog, ByteSpan stream);
// Removes the checkpoint record from `stream`, and returns its catalog. Throws kCorrupt.
DatasetCatalog take_checkpoint(ByteSpan& stream);
void append_checkpoint(Bytes& stream, const DatasetCatalog& catalog);

}  // namespace tercet
