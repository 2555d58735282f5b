#pragma once

#include "storage/stored_segment.h"

namespace tercet {

struct RecordChanges {
  RecordExtent added;
  RecordExtent removed;
};

// Where a snapshot's records are, judged by the bounds of its groups. So an extent that it returns can have no records.
class SnapshotCells {
 public:
  // `snapshot` must outlive this object.
  explicit SnapshotCells(const DatasetSnapshot& snapshot);

  // Returns, for each cell of `extent` and each day range of groups that overlap it, that cell on their common days.
  // The results may overlap.
  std::vector<RecordCell> list_occupied_cells(std::span<const RecordCell> extent) const;
  // Assumes that a group's records are spread evenly over its days and sequences.
  double estimate_record_count(std::span<const RecordCell> extent) const;
  // Returns where the snapshot can differ from that of the same dataset_id at `sequence`, which is not a later one.
  RecordChanges list_changes(uint64_t sequence) const;

 private:
  const DatasetSnapshot& snapshot_;
  std::map<DayRange, std::map<SequenceRange, uint64_t>> record_counts_;
};

}  // namespace tercet
