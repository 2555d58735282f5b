#include "planning/summary_cover.h"

#include <ranges>

namespace tercet {
namespace {

// A demand with more days to scan has slices of 2^k days.
constexpr size_t kMaxDaySliceCount = 64;
// Before that, a day with less than the mean day's records divided by this loses its own slice.
constexpr double kSparseDayDivisor = 16;
// Each pair of a slice and a demand costs every worker a table. Above this many, the late records of all days share
// one.
constexpr size_t kMaxFreeTableCount = 1024;
// Records count as late if they are less than this share of their day.
constexpr double kMaxLateShare = 0.25;
// A day with more summaries keeps its largest, and the records of the others are scanned again as one.
constexpr size_t kMaxDaySummaryCount = 16;

auto list_days(DayRange days) { return std::views::iota(days.first, days.last + 1); }

std::set<DayIndex> list_days(const RecordExtent& extent) {
  std::set<DayIndex> days;
  for (const RecordCell& cell : extent) days.insert_range(list_days(cell.days));
  return days;
}

RecordExtent select_day(const RecordExtent& extent, DayIndex day) {
  return intersect_extents(extent, RecordExtent{{.days = {day, day}}});
}

void drop_fragments(SummaryCover& cover) {
  std::map<DayIndex, std::vector<const SummaryEntry*>> day_entries;
  for (const auto& [set, entry] : cover.kept_summaries) {
    for (const DayIndex day : list_days(set->extent)) day_entries[day].push_back(entry);
  }
  for (std::vector<const SummaryEntry*>& entries : day_entries | std::views::values) {
    if (entries.size() <= kMaxDaySummaryCount) continue;
    entries.erase(std::ranges::max_element(entries, {}, &SummaryEntry::record_count));
    std::erase_if(cover.kept_summaries, [&](const auto& kept) { return std::ranges::contains(entries, kept.second); });
  }
}

}  // namespace

uint64_t compute_summary_key(const SummaryDemand& demand, const DayFilter& filter, const RecordExtent& extent) {
  uint64_t key = mix_bits(demand.content_hash) + demand.kernel_version;
  for (const RecordCell& cell : extent) {
    for (const DayIndex day : list_days(cell.days)) key = mix_bits(key) + filter.find_hash(day).value_or(0);
  }
  return key;
}

SummaryCoverFinder::SummaryCoverFinder(const ReuseContext& context, const SnapshotCells& cells, size_t demand_count)
    : sequence_(context.get_snapshot().sequence),
      cells_(cells),
      demand_count_(demand_count),
      hosts_(context.list_summary_hosts()) {
  std::vector<RecordCell> empty_cells;
  for (const auto& set : context.list_summary_sets()) {
    if (set->sequence > sequence_) continue;
    const std::vector<RecordCell> removed_cells =
        list_removed_cells(context.get_snapshot().history.removals, set->sequence);
    empty_cells.append_range(subtract_extent(set->empty_extent, removed_cells));
    if (!do_extents_overlap(set->extent, removed_cells) &&
        std::ranges::any_of(set->holders, [&](WorkerId holder) { return hosts_.contains(holder); }))
      sets_.push_back(set);
  }
  empty_extent_ = normalize_extent(empty_cells);
  std::ranges::stable_sort(sets_, std::greater(),
                           [](const auto& set) { return std::pair(set->sequence, set->ordinal); });
}

// A newer summary was computed to complement or to replace older ones, so it takes precedence.
void SummaryCoverFinder::select_kept_summaries(const SummaryDemand& demand, const DayFilter& filter,
                                               SummaryCover& cover) const {
  RecordExtent covered;
  for (const auto& set : sets_) {
    const auto entries = std::ranges::equal_range(set->entries, compute_summary_key(demand, filter, set->extent), {},
                                                  &SummaryEntry::key);
    const auto entry = std::ranges::find_if(entries, [&](const SummaryEntry& candidate) {
      return !demand.accepts_tag || demand.accepts_tag(candidate.tag);
    });
    if (entry == entries.end() || do_extents_overlap(covered, set->extent)) continue;
    cover.kept_summaries.emplace_back(set.get(), &*entry);
    covered.append_range(set->extent);
  }
  drop_fragments(cover);
}

SummaryCover SummaryCoverFinder::find_cover(const SummaryDemand& demand, const DayFilter& filter, bool may_use_kept) {
  SummaryCover cover;
  RecordExtent uncovered = filter.list_selected_cells({0, sequence_});
  if (!demand.unkept_reason.empty()) return {.slices = {uncovered}};
  if (may_use_kept) select_kept_summaries(demand, filter, cover);
  for (const SummarySet* set : cover.kept_summaries | std::views::keys)
    uncovered = subtract_extent(std::move(uncovered), set->extent);
  const auto [division, is_new] = divisions_.try_emplace(normalize_extent(uncovered));
  if (is_new) division->second = divide_extent(division->first);
  cover.slices = division->second;
  return cover;
}

std::vector<RecordExtent> SummaryCoverFinder::divide_extent(const RecordExtent& extent) const {
  std::vector<RecordCell> occupied_cells = cells_.list_occupied_cells(subtract_extent(extent, empty_extent_));
  std::map<DayIndex, double> record_counts;  // Of the days that get their own slices.
  for (RecordCell& cell : occupied_cells) {
    // A group that spans more days probably has a few wrong times.
    const bool is_wide = std::cmp_greater_equal(cell.days.last - cell.days.first, kMaxDaySliceCount);
    for (const DayIndex day : list_days(is_wide ? DayRange{cell.days.last, cell.days.last} : cell.days))
      record_counts[day];
    cell.sequences = kAllSequences;
  }
  RecordExtent remainder = intersect_extents(extent, normalize_extent(occupied_cells));
  double mean_count = 0;
  for (auto& [day, count] : record_counts) {
    count = cells_.estimate_record_count(select_day(extent, day));
    mean_count += count / record_counts.size();
  }
  if (record_counts.size() * demand_count_ > kMaxFreeTableCount) {
    std::erase_if(record_counts, [&](const auto& entry) {
      const auto [day, count] = entry;
      return count < kMaxLateShare * cells_.estimate_record_count(RecordExtent{{.days = {day, day}}});
    });
  }
  if (record_counts.size() > kMaxDaySliceCount)
    std::erase_if(record_counts, [&](const auto& entry) { return entry.second < mean_count / kSparseDayDivisor; });

  std::map<DayIndex, RecordExtent> spans;
  for (int shift = 0; shift == 0 || spans.size() > kMaxDaySliceCount; ++shift) {
    spans.clear();
    for (const DayIndex day : record_counts | std::views::keys)
      spans[day >> shift].append_range(select_day(extent, day));
  }
  std::vector<RecordExtent> slices;
  for (const RecordExtent& span : spans | std::views::values) {
    slices.push_back(normalize_extent(span));
    remainder = subtract_extent(std::move(remainder), span);
  }
  if (!remainder.empty()) slices.push_back(normalize_extent(remainder));
  return slices;
}

}  // namespace tercet
