#include "base/page_chains.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(PageArenaTest, ChargesLittleMoreThanASmallContent) {
  MemoryBudget budget(8 * kMiB);
  PageArena arena(budget, budget.get_limit_bytes(), 6);
  PageChain chain;
  arena.append_bytes(chain, Bytes(200 * kKiB));
  EXPECT_EQ(budget.get_limit_bytes() - budget.get_available_bytes(), 256 * kKiB);
}

TEST(PageArenaTest, KeepsTheBytesAcrossSlabsOfBothSizes) {
  MemoryBudget budget(5 * kMiB);
  PageArena arena(budget, budget.get_limit_bytes(), 1);
  Bytes expected(5 * kMiB - kKiB);
  for (size_t index = 0; index < expected.size(); ++index) expected[index] = index % 251;
  PageChain chain;
  ASSERT_TRUE(arena.can_append_bytes(chain, expected.size()));
  arena.append_bytes(chain, expected);
  Bytes actual(expected.size());
  PageChainReader(arena, chain).read_bytes(actual);
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace tercet
