#include "coordinator/scheduling/scan_balancer.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace tercet {
namespace {

// With fewer workers, each shares items with nearly all others. With fewer items, their sizes matter more.
constexpr size_t kMinSpreadWorkerCount = 16;
constexpr size_t kMinSpreadItemsPerWorker = 12;

// Divides the items that have the same candidates equally among those, and also each prefix of `items`. The items of
// a lost worker then burden all its peers equally.
std::vector<uint32_t> spread_items(std::span<const ScanItem> items, std::span<ScanLoad> loads) {
  std::map<std::vector<uint32_t>, std::map<uint32_t, double>> record_counts;  // By candidates, then by the chosen one.
  std::vector<uint32_t> choices;
  for (const ScanItem& item : items) {
    std::vector<uint32_t> candidates = item.candidates;
    std::ranges::sort(candidates);
    std::map<uint32_t, double>& shares = record_counts[candidates];
    const uint32_t choice = choices.emplace_back(std::ranges::min(
        candidates, {}, [&](uint32_t index) { return std::pair(shares[index], loads[index].seconds); }));
    shares[choice] += item.record_count;
    loads[choice].seconds = loads[choice].estimate_end_seconds(item.record_count);
  }
  return choices;
}

}  // namespace

uint32_t find_earliest_candidate(const ScanItem& item, std::span<const ScanLoad> loads) {
  return std::ranges::min(item.candidates, {},
                          [&](uint32_t index) { return loads[index].estimate_end_seconds(item.record_count); });
}

std::vector<uint32_t> balance_scan(std::span<const ScanItem> items, std::span<ScanLoad> loads) {
  constexpr int kMaxPassCount = 8;
  std::vector<size_t> indexes(items.size());
  std::ranges::iota(indexes, 0);
  std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) { return items[index].record_count; });
  const bool is_spread =
      loads.size() >= kMinSpreadWorkerCount && items.size() >= kMinSpreadItemsPerWorker * loads.size();
  std::vector<uint32_t> choices = is_spread ? spread_items(items, loads) : std::vector<uint32_t>(items.size());
  // The first pass is greedy, largest first. Later passes move each item to the candidate that would finish it first.
  for (int pass = is_spread ? 1 : 0, move_count = 1; pass < kMaxPassCount && move_count > 0; ++pass) {
    move_count = 0;
    for (const size_t index : indexes) {
      const double record_count = items[index].record_count;
      uint32_t& choice = choices[index];
      if (pass > 0) loads[choice].seconds = loads[choice].estimate_end_seconds(-record_count);
      const uint32_t best = find_earliest_candidate(items[index], loads);
      if (pass == 0 ||
          loads[best].estimate_end_seconds(record_count) < loads[choice].estimate_end_seconds(record_count)) {
        choice = best;
        ++move_count;
      }
      loads[choice].seconds = loads[choice].estimate_end_seconds(record_count);
    }
  }
  return choices;
}

}  // namespace tercet
