#include "planning/snapshot_cells.h"

#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

double get_cell_area(const RecordCell& cell) {
  return (cell.days.last - cell.days.first + 1.0) * (cell.sequences.last - cell.sequences.first + 1.0);
}

}  // namespace

SnapshotCells::SnapshotCells(const DatasetSnapshot& snapshot) : snapshot_(snapshot) {
  for (size_t index = 0; index < snapshot.groups.size(); ++index) {
    const RecordCell cell = snapshot.get_group_cell(index);
    record_counts_[cell.days][cell.sequences] += snapshot.groups[index].record_count;
  }
}

std::vector<RecordCell> SnapshotCells::list_occupied_cells(std::span<const RecordCell> extent) const {
  std::vector<RecordCell> cells;
  for (const RecordCell& cell : extent) {
    for (const auto& [days, counts] : record_counts_) {
      const RecordCell common = intersect_cells(cell, {.days = days});
      const auto does_overlap = [&](SequenceRange sequences) {
        return !intersect_cells(common, {common.days, sequences}).is_empty();
      };
      if (!common.is_empty() && std::ranges::any_of(counts | std::views::keys | std::views::reverse, does_overlap))
        cells.push_back(common);
    }
  }
  return cells;
}

double SnapshotCells::estimate_record_count(std::span<const RecordCell> extent) const {
  double record_count = 0;
  for (const RecordCell& cell : extent) {
    for (const auto& [days, counts] : record_counts_) {
      if (intersect_cells(cell, {.days = days}).is_empty()) continue;
      for (const auto& [sequences, count] : counts) {
        const RecordCell common = intersect_cells(cell, {days, sequences});
        if (!common.is_empty()) record_count += count * get_cell_area(common) / get_cell_area({days, sequences});
      }
    }
  }
  return record_count;
}

RecordChanges SnapshotCells::list_changes(uint64_t sequence) const {
  check_invariant(sequence <= snapshot_.sequence, "sequence={} is after the snapshot's sequence={}", sequence,
                  snapshot_.sequence);
  const RecordCell later_ingests{get_day_range({}), {sequence + 1, snapshot_.sequence}};
  return {.added = normalize_extent(list_occupied_cells({&later_ingests, 1})),
          .removed = normalize_extent(list_removed_cells(snapshot_.history.removals, sequence))};
}

}  // namespace tercet
