#include "coordinator/scheduling/slice_placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <set>

namespace tercet {
namespace {

constexpr uint32_t kWorkerCount = 8;
constexpr uint32_t kItemCount = 240;

struct Placement {
  size_t pass_count = 0;
  double seconds = 0;
  bool operator==(const Placement&) const = default;
};

Placement place_random_items(uint64_t seed, uint32_t slice_count, bool concentrates) {
  std::mt19937_64 generator(seed);
  std::vector<ScanItem> items;
  std::vector<uint32_t> slice_indexes;
  std::vector<uint32_t> workers(std::from_range, std::views::iota(0U, kWorkerCount));
  for (uint32_t index = 0; index < kItemCount; ++index) {
    std::ranges::shuffle(workers, generator);
    items.push_back({100.0 + generator() % 50, {workers.begin(), workers.begin() + 3}});
    slice_indexes.push_back(index % slice_count);
  }
  const std::vector<ScanItem> original_items = items;
  std::vector<ScanLoad> loads(kWorkerCount);
  loads[0].records_per_second = 0.5;
  if (concentrates) concentrate_slices(items, slice_indexes, loads);
  std::set<std::pair<uint32_t, uint32_t>> passes;
  for (const auto [index, worker] : std::views::enumerate(balance_scan(items, loads))) {
    EXPECT_TRUE(std::ranges::contains(original_items[index].candidates, worker));
    passes.emplace(worker, slice_indexes[index]);
  }
  return {passes.size(), std::ranges::max(loads, {}, &ScanLoad::seconds).seconds};
}

TEST(SlicePlacementTest, SavesPassesAndKeepsTheBalance) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Placement plain = place_random_items(seed, 30, false);
    const Placement concentrated = place_random_items(seed, 30, true);
    EXPECT_LT(concentrated.pass_count, 0.7 * plain.pass_count);
    EXPECT_LT(concentrated.seconds, 1.05 * plain.seconds);
  }
}

TEST(SlicePlacementTest, LeavesLargeSlicesUnchanged) {
  for (const uint32_t slice_count : {1, 4})
    EXPECT_EQ(place_random_items(1, slice_count, true), place_random_items(1, slice_count, false));
}

}  // namespace
}  // namespace tercet
