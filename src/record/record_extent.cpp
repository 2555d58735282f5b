#include "record/record_extent.h"

#include <ranges>
#include <set>

#include "record/value.h"

namespace tercet {
namespace {

constexpr int64_t kDayMilliseconds = 86'400'000;

// Returns the sequences that `cells` have on `day`, as ascending ranges that do not touch.
std::vector<SequenceRange> list_day_sequences(std::span<const RecordCell> cells, DayIndex day) {
  std::vector<SequenceRange> ranges;
  for (const RecordCell& cell : cells) {
    if (cell.days.has_day(day) && !cell.is_empty()) ranges.push_back(cell.sequences);
  }
  std::ranges::sort(ranges);
  std::vector<SequenceRange> merged;
  for (const SequenceRange range : ranges) {
    if (merged.empty() || (range.first > 0 && range.first - 1 > merged.back().last)) merged.push_back(range);
    merged.back().last = std::max(merged.back().last, range.last);
  }
  return merged;
}

}  // namespace

DayIndex get_day_index(Word time) {
  const int64_t milliseconds = decode_i64(time);
  return milliseconds / kDayMilliseconds - (milliseconds % kDayMilliseconds < 0 ? 1 : 0);
}

DayRange get_day_range(WordBounds times) { return {get_day_index(times.minimum), get_day_index(times.maximum)}; }

WordBounds get_time_bounds(DayRange days) {
  const auto encode_time = [](Int128 time) {
    return encode_i64(static_cast<int64_t>(std::clamp<Int128>(time, INT64_MIN, INT64_MAX)));
  };
  return {encode_time(Int128{days.first} * kDayMilliseconds),
          encode_time(Int128{days.last + 1} * kDayMilliseconds - 1)};
}

RecordCell intersect_cells(const RecordCell& left, const RecordCell& right) {
  return {{std::max(left.days.first, right.days.first), std::min(left.days.last, right.days.last)},
          {std::max(left.sequences.first, right.sequences.first), std::min(left.sequences.last, right.sequences.last)}};
}

RecordExtent intersect_extents(std::span<const RecordCell> left, std::span<const RecordCell> right) {
  RecordExtent extent;
  for (const RecordCell& cell : left) {
    for (const RecordCell& other : right) {
      if (const RecordCell common = intersect_cells(cell, other); !common.is_empty()) extent.push_back(common);
    }
  }
  return extent;
}

bool do_extents_overlap(std::span<const RecordCell> left, std::span<const RecordCell> right) {
  return !intersect_extents(left, right).empty();
}

RecordExtent subtract_extent(RecordExtent extent, std::span<const RecordCell> removed) {
  for (const RecordCell& removed_cell : removed) {
    for (const RecordCell& cell : std::exchange(extent, {})) {
      const RecordCell common = intersect_cells(cell, removed_cell);
      if (common.is_empty()) {
        extent.push_back(cell);
        continue;
      }
      const auto& [days, sequences] = cell;
      if (days.first < common.days.first) extent.push_back({{days.first, common.days.first - 1}, sequences});
      if (sequences.first < common.sequences.first)
        extent.push_back({common.days, {sequences.first, common.sequences.first - 1}});
      if (sequences.last > common.sequences.last)
        extent.push_back({common.days, {common.sequences.last + 1, sequences.last}});
      if (days.last > common.days.last) extent.push_back({{common.days.last + 1, days.last}, sequences});
    }
  }
  return extent;
}

RecordExtent normalize_extent(std::span<const RecordCell> cells) {
  std::set<DayIndex> boundaries;
  for (const RecordCell& cell : cells) boundaries.insert({cell.days.first, cell.days.last + 1});
  RecordExtent extent;
  std::vector<SequenceRange> previous_ranges;
  for (const auto [first_day, end_day] : std::views::pairwise(boundaries)) {
    std::vector<SequenceRange> ranges = list_day_sequences(cells, first_day);
    if (ranges != previous_ranges) {
      for (const SequenceRange range : ranges) extent.push_back({{first_day, first_day}, range});
    }
    for (RecordCell& cell : std::span(extent).last(ranges.size())) cell.days.last = end_day - 1;
    previous_ranges = std::move(ranges);
  }
  return extent;
}

std::vector<RecordCell> list_removed_cells(std::span<const RecordRemoval> removals, uint64_t sequence) {
  std::vector<RecordCell> cells;
  for (const RecordRemoval& removal : removals) {
    if (removal.sequence > sequence) cells.push_back(removal.cell);
  }
  return cells;
}

}  // namespace tercet
