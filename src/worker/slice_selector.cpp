#include "worker/slice_selector.h"

#include <numeric>
#include <ranges>

#include "base/error.h"
#include "record/value.h"
#include "storage/block_packer.h"
#include "task/slice_output.h"

namespace tercet {
namespace {

// Stands for the times of records that have none.
constexpr WordBounds kEpochBounds{encode_i64(0), encode_i64(0)};

// Returns the times around `time` that are counted together.
WordBounds get_count_interval(std::span<const Word> boundaries, Word time) {
  WordBounds interval = get_time_bounds(get_day_range({time, time}));
  const auto next = std::ranges::upper_bound(boundaries, time);
  if (next != boundaries.begin()) interval.minimum = std::max(interval.minimum, *std::prev(next));
  if (next != boundaries.end()) interval.maximum = std::min(interval.maximum, *next - 1);
  return interval;
}

bool do_intervals_contain(std::span<const WordBounds> intervals, WordBounds times) {
  const auto interval = std::ranges::lower_bound(intervals, times.maximum, {}, &WordBounds::maximum);
  return interval != intervals.end() && interval->minimum <= times.minimum;
}

}  // namespace

SliceSelector::SliceSelector(const Schema& schema, RecordExtent extent)
    : word_count_(schema.get_word_count()),
      default_words_(schema.list_default_words()),
      time_word_(find_time_word(schema)),
      extent_(std::move(extent)) {}

std::optional<ScanSegment> SliceSelector::add_segment(const LocalSegment& segment) {
  SelectedSegment selected{{segment.info, segment.path}, time_word_ ? segment.time_bounds : kEpochBounds};
  const RecordCell segment_cell{.days = get_day_range(selected.time_bounds)};
  RecordExtent cells = intersect_extents(extent_, {&segment_cell, 1});
  std::ranges::sort(cells);
  std::vector<RowRun> runs = segment.runs;
  std::ranges::sort(runs, {}, &RowRun::sequence);
  uint64_t row_count = 0;
  std::optional<std::vector<DayRange>> previous_days;
  for (const RowRun& run : runs) {
    std::vector<DayRange> days;
    for (const RecordCell& cell : cells) {
      if (!cell.sequences.has_sequence(run.sequence)) continue;
      if (days.empty() || days.back().last + 1 < cell.days.first) days.push_back(cell.days);
      days.back().last = cell.days.last;
    }
    if (days != previous_days)
      selected.intervals[run.sequence].assign_range(std::views::transform(days, get_time_bounds));
    row_count += run.row_count;
    if (!days.empty()) selected.max_row_count += run.row_count;
    previous_days = std::move(days);
  }
  check_invariant(row_count == segment.info.record_count, "the runs of segment {:016x} have {} rows, expected {}",
                  segment.info.id, row_count, segment.info.record_count);
  if (selected.max_row_count == 0) return std::nullopt;
  selected.file.runs = segment.runs;
  const std::scoped_lock lock(mutex_);
  return segments_.emplace(segment.info.id, std::move(selected)).first->second.file;
}

WordBounds SliceSelector::get_block_times(const BlockView& block) const {
  return time_word_ ? block.get_bounds(*time_word_) : kEpochBounds;
}

bool SliceSelector::can_select_rows(const BlockView& bounds) const {
  const RecordCell block_cell{.days = get_day_range(get_block_times(bounds))};
  return do_extents_overlap(extent_, {&block_cell, 1});
}

void SliceSelector::mark_needed_words(const BlockView& bounds, std::span<uint8_t> is_needed) const {
  const DayRange days = get_day_range(get_block_times(bounds));
  if (days.first != days.last) is_needed[time_word_.value()] = 1;
}

std::span<const uint16_t> SliceSelector::restrict_rows(SegmentReader& reader, BlockView& block,
                                                       std::span<const uint16_t> rows,
                                                       std::vector<uint16_t>& buffer) const {
  std::unique_lock lock(mutex_);
  const auto& intervals = segments_.at(reader.get_segment_id()).intervals;
  lock.unlock();
  const WordBounds bounds = get_block_times(block);
  auto entry = intervals.begin();
  if (intervals.size() == 1 && do_intervals_contain(entry->second, bounds)) return rows;

  const DayRange days = get_day_range(bounds);
  const Word* const times = days.first != days.last ? block.get_words(time_word_.value()) : nullptr;
  const uint64_t* const sequences = intervals.size() > 1 ? reader.get_ingest_sequences() : nullptr;
  buffer.resize(kMaxBlockRowCount + kArrayPaddingBytes);
  size_t count = 0;
  uint64_t sequence = entry->first;
  for (const uint16_t row : rows) {
    if (sequences != nullptr && std::exchange(sequence, sequences[row]) != sequences[row])
      entry = std::prev(intervals.upper_bound(sequence));
    buffer[count] = row;
    count +=
        do_intervals_contain(entry->second, times != nullptr ? WordBounds{times[row], times[row]} : bounds) ? 1 : 0;
  }
  return std::span(buffer).first(count);
}

void SliceSelector::count_records(MemoryBudget& budget, std::span<const Word> boundaries,
                                  std::map<Word, uint64_t>& counts) const {
  std::vector<ScanSegment> divided_segments;
  for (const SelectedSegment& segment : segments_ | std::views::values) {
    const WordBounds interval = get_count_interval(boundaries, segment.time_bounds.minimum);
    if (segment.time_bounds.maximum > interval.maximum) {
      divided_segments.push_back(segment.file);
    } else {
      add_slice_count(counts, interval.minimum, segment.max_row_count);
    }
  }
  if (divided_segments.empty()) return;

  const uint32_t time_word = time_word_.value();
  ScanCounters counters;
  auto next_segment = divided_segments.begin();
  ReadPlan plan{
      .claim_segment =
          [&] { return next_segment == divided_segments.end() ? std::nullopt : std::optional(*next_segment++); },
      .select_words = [&](BlockView& bounds,
                          std::span<uint8_t> is_needed) { is_needed[time_word] = can_select_rows(bounds) ? 1 : 0; },
      .counters = counters,
      .default_words = default_words_};
  SegmentReader reader(budget, word_count_, plan);
  std::vector<uint16_t> all_rows(kMaxBlockRowCount);
  std::ranges::iota(all_rows, 0);
  std::vector<uint16_t> buffer;
  WordBounds interval = kEmptyBounds;
  uint64_t count = 0;  // Of the latest rows, which are in `interval`.
  while (BlockView* const block = reader.read_next_block()) {
    const Word* const times = block->get_words(time_word);
    for (const uint16_t row :
         restrict_rows(reader, *block, std::span(all_rows).first(block->get_row_count()), buffer)) {
      if (count == 0 || times[row] < interval.minimum || times[row] > interval.maximum) {
        if (count > 0) add_slice_count(counts, interval.minimum, std::exchange(count, 0));
        interval = get_count_interval(boundaries, times[row]);
      }
      ++count;
    }
  }
  if (count > 0) add_slice_count(counts, interval.minimum, count);
}

}  // namespace tercet
