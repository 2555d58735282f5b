// Names sets of a dataset's records by their day and their ingest, which no compaction or repair changes.
#pragma once

#include "record/block.h"

namespace tercet {

// Consecutive rows of a segment that came from the ingest with `sequence`; 0 for rows that netting produced.
struct RowRun {
  uint64_t sequence = 0;
  uint64_t row_count = 0;
};

// Inclusive. The default is empty.
struct SequenceRange {
  uint64_t first = UINT64_MAX;
  uint64_t last = 0;

  bool has_sequence(uint64_t sequence) const { return first <= sequence && sequence <= last; }
  auto operator<=>(const SequenceRange&) const = default;
};

inline constexpr SequenceRange kAllSequences{.first = 0, .last = UINT64_MAX};

// UTC days since the Unix epoch, by the word that find_time_word returns. Without one, every record is of day 0.
using DayIndex = int64_t;

// Inclusive.
struct DayRange {
  DayIndex first = 0;
  DayIndex last = 0;

  bool has_day(DayIndex day) const { return first <= day && day <= last; }
  auto operator<=>(const DayRange&) const = default;
};

DayIndex get_day_index(Word time);
DayRange get_day_range(WordBounds times);
WordBounds get_time_bounds(DayRange days);

// The records of some days that came from some ingests.
struct RecordCell {
  DayRange days;
  SequenceRange sequences = kAllSequences;

  bool is_empty() const { return days.first > days.last || sequences.first > sequences.last; }
  auto operator<=>(const RecordCell&) const = default;
};

// Cells that are disjoint and not empty.
using RecordExtent = std::vector<RecordCell>;

RecordCell intersect_cells(const RecordCell& left, const RecordCell& right);
RecordExtent intersect_extents(std::span<const RecordCell> left, std::span<const RecordCell> right);
bool do_extents_overlap(std::span<const RecordCell> left, std::span<const RecordCell> right);
// The cells of `removed` may overlap.
RecordExtent subtract_extent(RecordExtent extent, std::span<const RecordCell> removed);
// Returns the union of `cells`, which may overlap, in a form that is equal for equal unions, and ascends by day.
RecordExtent normalize_extent(std::span<const RecordCell> cells);

// The change with `sequence` may have removed or replaced records of `cell`.
struct RecordRemoval {
  uint64_t sequence = 0;
  RecordCell cell;
};

// Returns the cells of the removals after `sequence`. They may overlap.
std::vector<RecordCell> list_removed_cells(std::span<const RecordRemoval> removals, uint64_t sequence);

// Restricts a scan to some records. Its consumer runs once for each *slice*, sees only that slice's records, and
// writes to partitions of its own; see task/slice_output.h.
struct ScanSlicing {
  std::vector<RecordExtent> slices;  // They may overlap or be empty. Without any, the scan reads all records, once.
  // If set, the scan also counts each slice's records by day, and divides the days at these ascending times.
  std::optional<std::vector<Word>> count_boundaries;

  bool operator==(const ScanSlicing&) const = default;
};

}  // namespace tercet
