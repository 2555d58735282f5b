#include "catalog/removal_log.h"

#include "storage/block_packer.h"

namespace tercet {
namespace {

constexpr size_t kMaxRemovalCount = 4096;
constexpr size_t kMaxLoggedIngestCount = 1024;
// A change of more day ranges is logged as one cell.
constexpr size_t kMaxChangeCellCount = 128;

// Returns the records and the retractions.
std::pair<uint64_t, uint64_t> count_records(std::span<const DatasetGroup> groups) {
  std::pair<uint64_t, uint64_t> counts;
  for (const DatasetGroup& group : groups) {
    counts.first += group.info.record_count;
    counts.second += group.info.retraction_count;
  }
  return counts;
}

// Returns cells that cover the records of `groups`.
std::vector<RecordCell> cover_groups(const Schema& schema, std::span<const DatasetGroup> groups) {
  const bool has_time = find_time_word(schema).has_value();
  std::map<DayRange, SequenceRange> day_sequences;
  for (const DatasetGroup& group : groups) {
    SequenceRange& range = day_sequences[has_time ? get_day_range(group.info.time_bounds) : DayRange()];
    range = {std::min(range.first, group.ingest_sequences.first), std::max(range.last, group.ingest_sequences.last)};
  }
  if (day_sequences.size() > kMaxChangeCellCount) return {{.days = get_day_range({})}};
  std::vector<RecordCell> cells;
  cells.reserve(day_sequences.size());
  for (const auto& [days, sequences] : day_sequences) cells.push_back({days, sequences});
  return cells;
}

std::vector<RecordCell> list_changed_cells(const Schema& schema, const ReplaceGroups& change,
                                           std::span<const DatasetGroup> removed_groups,
                                           const std::map<uint64_t, DayRange>& ingest_days) {
  RecordCell limit{.days = get_day_range({})};
  if (change.netted_sequence != 0) return {{limit.days, {0, change.netted_sequence}}};
  const auto removed_counts = count_records(removed_groups);
  const auto added_counts = count_records(change.added);
  if (change.undone_ingest) {
    const uint64_t sequence = std::get<IngestRecord>(change.undone_ingest->second.content).sequence;
    limit.sequences = {sequence, sequence};
    if (ingest_days.contains(sequence)) limit.days = ingest_days.at(sequence);
  } else if (added_counts == removed_counts) {
    return {};
  } else if (added_counts.first >= removed_counts.first) {
    return {limit};
  } else if (change.watermark != 0) {
    limit.days.last = get_day_index(change.watermark - 1);
  }
  return intersect_extents(cover_groups(schema, removed_groups), {&limit, 1});
}

}  // namespace

void RemovalLog::add_ingest(const Schema& schema, uint64_t sequence, std::span<const DatasetGroup> groups) {
  for (const RecordCell& cell : cover_groups(schema, groups)) {
    DayRange& days = ingest_days.try_emplace(sequence, cell.days).first->second;
    days = {std::min(days.first, cell.days.first), std::max(days.last, cell.days.last)};
  }
  if (ingest_days.size() > kMaxLoggedIngestCount) ingest_days.erase(ingest_days.begin());
}

void RemovalLog::add_change(const Schema& schema, const ReplaceGroups& change, uint64_t sequence,
                            std::span<const DatasetGroup> removed_groups) {
  for (const RecordCell& cell : list_changed_cells(schema, change, removed_groups, ingest_days))
    removals.push_back({sequence, cell});
  if (removals.size() <= kMaxRemovalCount) return;
  const auto first_kept = removals.end() - kMaxRemovalCount;
  forgotten_sequence = std::prev(first_kept)->sequence;
  removals.erase(removals.begin(), first_kept);
}

std::vector<RecordRemoval> RemovalLog::list_removals(uint64_t sequence) const {
  std::vector<RecordRemoval> visible;
  if (forgotten_sequence != 0) visible.push_back({std::min(forgotten_sequence, sequence), {.days = get_day_range({})}});
  for (const RecordRemoval& removal : removals) {
    if (removal.sequence <= sequence) visible.push_back(removal);
  }
  return visible;
}

}  // namespace tercet
