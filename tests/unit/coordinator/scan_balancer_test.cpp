#include "coordinator/scheduling/scan_balancer.h"

#include <gmock/gmock.h>

#include <random>

namespace tercet {
namespace {

TEST(ScanBalancerTest, BalancesWithinTwoItems) {
  constexpr uint32_t kWorkerCount = 16;
  constexpr uint32_t kItemCount = 400;
  std::mt19937 random(1);
  std::vector<ScanItem> items;
  for (uint32_t index = 0; index < kItemCount; ++index) {
    const auto peer = static_cast<uint32_t>((index + 1 + random() % 5) % kWorkerCount);
    items.push_back({.record_count = 1, .candidates = {index % kWorkerCount, peer}});
    std::erase(items.back().candidates, 0);  // Worker 0 is down.
  }
  std::vector<ScanLoad> loads(kWorkerCount);
  const std::vector<uint32_t> choices = balance_scan(items, loads);
  for (size_t index = 0; index < kItemCount; ++index)
    EXPECT_THAT(items[index].candidates, testing::Contains(choices.at(index)));
  for (uint32_t worker = 1; worker < kWorkerCount; ++worker) {
    EXPECT_EQ(loads[worker].seconds, std::ranges::count(choices, worker));
    EXPECT_NEAR(loads[worker].seconds, kItemCount / (kWorkerCount - 1.0), 2);
  }
}

TEST(ScanBalancerTest, SharesFollowSpeeds) {
  const std::vector items(300, ScanItem{.record_count = 1000, .candidates = {0, 1, 2}});
  std::vector<ScanLoad> loads = {{.records_per_second = 0.7}, {.records_per_second = 1}, {.records_per_second = 1.3}};
  const std::vector<uint32_t> choices = balance_scan(items, loads);
  EXPECT_NEAR(std::ranges::count(choices, 0), 70, 1);
  EXPECT_NEAR(std::ranges::count(choices, 2), 130, 1);
}

}  // namespace
}  // namespace tercet
