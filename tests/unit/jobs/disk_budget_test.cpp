#include "jobs/sort/disk_budget.h"

#include <gtest/gtest.h>

#include <random>

namespace tercet {
namespace {

TEST(DiskBudgetTest, WindowsCoverEveryPartAndFitBesideTheEarlierOutputs) {
  constexpr double kFreeBytes = 1e12;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const ClusterProfile cluster{.worker_count = 100, .free_disk_bytes = 10'000'000'000, .holds_exports = true};
    SortShape shape{.row_count = 2'000'000'000 + random() % 10'000'000'000,
                    .mean_row_bytes = 25,
                    .counts = {.part_count = static_cast<uint32_t>(2000 + random() % 1000)},
                    .regions = {{10, 10}, {20, 20}, {45, 45}}};
    const double size = static_cast<double>(shape.row_count) * shape.mean_row_bytes;
    DiskBudget budget(cluster, kFreeBytes);
    const auto sort_count = static_cast<int>(0.95 * kFreeBytes / estimate_retained_bytes(size, cluster));
    for (int index = 0; index < sort_count; ++index) ASSERT_TRUE(budget.reserve_bytes(size, false));
    EXPECT_EQ(budget.list_window_ends(size, size).size(), 1) << "seed=" << seed;
    double free_bytes = kFreeBytes;
    for (int index = 0; index < sort_count; ++index) {
      uint32_t next_part = 0;
      for (double begin = 0; const double end : budget.list_window_ends(size, size)) {
        const KeyWindow parts = select_parts_by_size(shape, std::exchange(begin, end), end);
        ASSERT_EQ(parts.first_part, std::exchange(next_part, parts.end_part)) << "seed=" << seed;
        const double window_bytes = shape.estimate_window_bytes(parts);
        budget.start_window(window_bytes);
        free_bytes -= estimate_retained_bytes(window_bytes, cluster);
        ASSERT_LE(window_bytes, 0.66 * free_bytes) << "seed=" << seed;
      }
      ASSERT_EQ(next_part, shape.counts.part_count) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace tercet
