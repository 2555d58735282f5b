#include "coordinator/scheduling/scan_balancer.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

namespace tercet {

std::vector<WorkerId> balance_scan(std::span<const std::vector<WorkerId>> candidates, std::span<const uint64_t> sizes,
                                   const std::map<WorkerId, double>& speeds) {
  constexpr int kMaxPassCount = 8;
  std::vector<size_t> items(sizes.size());
  std::ranges::iota(items, 0);
  std::ranges::stable_sort(items, std::greater(), [&](size_t item) { return sizes[item]; });
  std::unordered_map<WorkerId, uint64_t> loads;
  std::vector<WorkerId> choices(sizes.size());
  const auto get_cost = [&](size_t item) {
    const auto speed = speeds.find(choices[item]);
    return speed == speeds.end() ? sizes[item]
                                 : static_cast<uint64_t>(static_cast<double>(sizes[item]) / speed->second);
  };
  // The first pass is greedy, largest first. Later passes move each item to its least loaded candidate.
  for (int pass = 0, move_count = 1; pass < kMaxPassCount && move_count > 0; ++pass) {
    move_count = 0;
    for (const size_t item : items) {
      if (pass > 0) loads[choices[item]] -= get_cost(item);
      const WorkerId lightest = std::ranges::min(candidates[item], {}, [&](WorkerId worker) { return loads[worker]; });
      if (pass == 0 || loads[lightest] < loads[choices[item]]) {
        choices[item] = lightest;
        ++move_count;
      }
      loads[choices[item]] += get_cost(item);
    }
  }
  return choices;
}

}  // namespace tercet
