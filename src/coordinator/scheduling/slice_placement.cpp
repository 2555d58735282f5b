#include "coordinator/scheduling/slice_placement.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace tercet {
namespace {

// A worker is the only candidate for at most this share of the records that an even division gives it.
constexpr double kMaxPinnedShare = 0.95;
// The weight of a worker's records in a slice, relative to that of its load.
constexpr double kCoverageWeight = 4;

double sum_record_counts(std::span<ScanItem* const> items) {
  return std::ranges::fold_left(items | std::views::transform(&ScanItem::record_count), 0.0, std::plus());
}

// A greedy set cover, which prefers the workers that have many of `items` and a low load.
void pin_items(std::vector<ScanItem*> items, std::span<ScanLoad> loads, std::span<double> free_record_counts) {
  while (true) {
    std::map<uint32_t, double> record_counts;  // By candidate.
    for (const ScanItem* item : items) {
      for (const uint32_t index : item->candidates) record_counts[index] += item->record_count;
    }
    std::erase_if(record_counts, [&](const auto& entry) { return entry.second > free_record_counts[entry.first]; });
    if (record_counts.empty()) return;
    const auto [index, record_count] = *std::ranges::min_element(record_counts, {}, [&](const auto& entry) {
      return loads[entry.first].estimate_end_seconds(-kCoverageWeight * entry.second);
    });
    loads[index].seconds = loads[index].estimate_end_seconds(record_count);
    free_record_counts[index] -= record_count;
    for (ScanItem* item : std::exchange(items, {})) {
      if (std::ranges::contains(item->candidates, index)) {
        item->candidates = {index};
      } else {
        items.push_back(item);
      }
    }
  }
}

}  // namespace

void concentrate_slices(std::span<ScanItem> items, std::span<const uint32_t> slice_indexes,
                        std::vector<ScanLoad> loads) {
  if (std::ranges::adjacent_find(slice_indexes, std::not_equal_to()) == slice_indexes.end()) return;
  std::map<uint32_t, std::vector<ScanItem*>> slices;
  double record_count = 0;
  for (const auto& [item, slice_index] : std::views::zip(items, slice_indexes)) {
    slices[slice_index].push_back(&item);
    record_count += item.record_count;
  }
  const auto rates = loads | std::views::transform(&ScanLoad::records_per_second);
  const double seconds = record_count / std::ranges::fold_left(rates, 0.0, std::plus());
  std::vector<double> free_record_counts;
  for (const double rate : rates) free_record_counts.push_back(kMaxPinnedShare * seconds * rate);
  for (const std::vector<ScanItem*>& slice : slices | std::views::values) {
    // A larger slice amortizes its tables.
    if (sum_record_counts(slice) < record_count / loads.size()) pin_items(slice, loads, free_record_counts);
  }
}

}  // namespace tercet
