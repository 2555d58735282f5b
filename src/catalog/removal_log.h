// This type is stored; see dataset_catalog.h.
#pragma once

#include "catalog/catalog_change.h"

namespace tercet {

// Which of a dataset's records each undo, expiry, deletion and netting may have changed. Work that was derived from a
// cell stays valid until a removal overlaps that cell, since later ingests have later sequences.
struct RemovalLog {
  std::vector<RecordRemoval> removals;  // Oldest first.
  uint64_t forgotten_sequence = 0;      // Removals up to this sequence may be missing.
  // Of the latest ingests, by sequence. They limit an undo to its own days after a compaction has merged several.
  std::map<uint64_t, DayRange> ingest_days;

  void add_ingest(const Schema& schema, uint64_t sequence, std::span<const DatasetGroup> groups);
  // Adds `change`, which has `sequence` and removed `removed_groups`, unless it kept every record.
  void add_change(const Schema& schema, const ReplaceGroups& change, uint64_t sequence,
                  std::span<const DatasetGroup> removed_groups);
  // Returns the removals up to `sequence`. One of all records stands for those that are forgotten.
  std::vector<RecordRemoval> list_removals(uint64_t sequence) const;
};

}  // namespace tercet
