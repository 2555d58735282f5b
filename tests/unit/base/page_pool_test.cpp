#include "base/page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tercet {
namespace {

class PagePoolTest : public testing::Test {
 protected:
  PagePoolTest() { set_page_pool_limit(16 * kMiB); }
  ~PagePoolTest() override { set_page_pool_limit(0); }

  MemoryBudget budget{16 * kMiB};
};

TEST_F(PagePoolTest, ReusesPagesInArraysOfOtherSizes) {
  std::ranges::fill(ScratchArray<uint8_t>(budget, 9 * kMiB), 7);
  EXPECT_EQ(get_page_pool_bytes(), 9 * kMiB + 4 * kKiB);  // The last page has the padding.
  const ScratchArray<uint8_t> first(budget, 2 * kMiB);
  const ScratchArray<uint8_t> second(budget, 13 * kMiB + 1);
  EXPECT_EQ(get_page_pool_bytes(), 0U);
  EXPECT_EQ(std::ranges::count(first, 7) + std::ranges::count(second, 7), 8 * kMiB);
  std::fill_n(second.data(), second.size() + kArrayPaddingBytes, 1);
  EXPECT_EQ(std::ranges::count(first, 7), 2 * kMiB);
}

TEST_F(PagePoolTest, YieldsToAnyBudgetsReservation) {
  std::ranges::fill(ScratchArray<uint8_t>(budget, 16 * kMiB), 7);
  EXPECT_EQ(get_page_pool_bytes(), 16 * kMiB);
  const Reservation reservation(get_unlimited_budget(), 9 * kMiB);
  EXPECT_EQ(get_page_pool_bytes(), 6 * kMiB);
  set_page_pool_limit(0);
  EXPECT_EQ(get_page_pool_bytes(), 0U);
}

TEST_F(PagePoolTest, ZeroesAReusedSmallArray) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "AddressSanitizer builds allocate arrays on the heap, so none is pooled";
#endif
  std::ranges::fill(Array<uint8_t>(budget, 300 * kKiB), 7);
  EXPECT_GE(get_page_pool_bytes(), 300 * kKiB);
  EXPECT_EQ(std::ranges::count(Array<uint8_t>(budget, 300 * kKiB), 0), 300 * kKiB);
  EXPECT_LT(get_page_pool_bytes(), 600 * kKiB);
  const Reservation reservation(budget, 16 * kMiB);
  EXPECT_EQ(get_page_pool_bytes(), 0U);
}

TEST_F(PagePoolTest, ResizesAReusedTail) {
  std::ranges::fill(ScratchArray<uint8_t>(budget, 2 * kMiB + 600 * kKiB), 7);
  for (const size_t size : {2 * kMiB + 800 * kKiB, 2 * kMiB + 700 * kKiB}) {
    const ScratchArray<uint8_t> array(budget, size);
    EXPECT_EQ(std::ranges::count(array, 7), 2 * kMiB + 600 * kKiB);
    EXPECT_EQ(get_page_pool_bytes(), 0U);
  }
}

TEST_F(PagePoolTest, EnforcesTheBudget) {
  EXPECT_THROW(ScratchArray<uint8_t>(budget, 17 * kMiB), MemoryLimitError);
  EXPECT_EQ(budget.get_available_bytes(), 16 * kMiB);
}

}  // namespace
}  // namespace tercet
