#include "coordinator/scheduling/scan_balancer.h"

#include <algorithm>
#include <numeric>

namespace tercet {

uint32_t find_earliest_candidate(const ScanItem& item, std::span<const ScanLoad> loads) {
  return std::ranges::min(item.candidates, {},
                          [&](uint32_t index) { return loads[index].estimate_end_seconds(item.record_count); });
}

std::vector<uint32_t> balance_scan(std::span<const ScanItem> items, std::span<ScanLoad> loads) {
  constexpr int kMaxPassCount = 8;
  std::vector<size_t> indexes(items.size());
  std::ranges::iota(indexes, 0);
  std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) { return items[index].record_count; });
  std::vector<uint32_t> choices(items.size());
  // The first pass is greedy, largest first. Later passes move each item to the candidate that would finish it first.
  for (int pass = 0, move_count = 1; pass < kMaxPassCount && move_count > 0; ++pass) {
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
