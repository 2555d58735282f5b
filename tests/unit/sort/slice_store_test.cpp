#include "sort/slice_store.h"

#include <cstring>
#include <set>

#include "sort/external_sorter.h"
#include "sort/test_records.h"

namespace tercet {
namespace {

constexpr uint32_t kDiscardedSource = 3;

TEST(SliceStoreTest, ReturnsEachRangesSlicesWithAndWithoutSpilling) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    const size_t range_count = std::array{1, 2, 50}[seed % 3];
    const size_t max_size = seed % 2 == 0 ? SliceStore::kMaxSliceBytes : 5000;
    MemoryBudget budget(std::array{SliceStore::kMinMemoryBytes, 3 * kMiB, 16 * kMiB}[seed / 4]);
    SliceStore store(budget, budget.get_limit_bytes(), range_count, 0,
                     [] { return File::create_temporary(testing::TempDir()); });
    std::vector<std::multiset<Bytes>> expected(range_count);
    for (size_t total_size = 0; total_size < 8 * kMiB;) {
      const size_t size = random() % 8 == 0 ? max_size : std::max(random() % max_size, sizeof(SliceHeader));
      Bytes slice(size, static_cast<uint8_t>(random()));
      const SliceHeader header{static_cast<uint32_t>(size), static_cast<uint32_t>(random() % 10)};
      std::memcpy(slice.data(), &header, sizeof(header));
      const size_t range = random() % range_count;
      store.add_slice(range, slice, header.tag);
      if (header.tag != kDiscardedSource) expected[range].insert(slice);
      total_size += size;
    }
    EXPECT_EQ(store.get_spilled_bytes() > 0, budget.get_limit_bytes() < 8 * kMiB);
    store.discard_source(kDiscardedSource);
    Array<uint8_t> buffer(get_unlimited_budget(), SliceStore::kReadBufferBytes);
    for (size_t range = 0; range < range_count; ++range) {
      std::multiset<Bytes> slices;
      store.take_slices(range, buffer, [&](ByteSpan slice) { slices.emplace(slice.begin(), slice.end()); });
      ASSERT_TRUE(slices == expected[range]) << "seed=" << seed << " range=" << range;
    }
  }
}

TEST(SliceStoreTest, SmallExcessSpillsLittle) {
  constexpr size_t kMemoryBytes = 32 * kMiB;
  constexpr size_t kRangeCount = 64;
  SliceStore store(get_unlimited_budget(), kMemoryBytes, kRangeCount, 0,
                   [] { return File::create_temporary(testing::TempDir()); });
  Bytes slice(16 * kKiB);
  const SliceHeader header{static_cast<uint32_t>(slice.size())};
  std::memcpy(slice.data(), &header, sizeof(header));
  for (size_t index = 0; index < kMemoryBytes / slice.size(); ++index) store.add_slice(index % kRangeCount, slice, 0);
  EXPECT_GT(store.get_spilled_bytes(), 0U);
  EXPECT_LT(store.get_spilled_bytes(), kMemoryBytes / 4);
  Array<uint8_t> buffer(get_unlimited_budget(), SliceStore::kReadBufferBytes);
  size_t size = 0;
  for (size_t range = 0; range < kRangeCount; ++range)
    store.take_slices(range, buffer, [&](ByteSpan bytes) { size += bytes.size(); });
  EXPECT_EQ(size, kMemoryBytes);
}

TEST(SliceStoreTest, BoundsLetOneSorterSortEveryRange) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    MemoryBudget& budget = get_unlimited_budget();
    const size_t word_count = 1 + random() % 20;
    // With many ranges, only the leading words have bounds.
    SliceStore store(budget, SliceStore::kMinMemoryBytes, seed % 2 == 0 ? 4 : 1000, word_count,
                     [] { return File::create_temporary(testing::TempDir()); });
    std::vector<std::vector<Record>> ranges(4);
    Bytes slice(get_max_slice_size(word_count, 1000));
    for (const size_t range : {0, 3, 1, 3}) {
      const RecordSet set = generate_records(random, word_count, 1 + random() % 1000);
      visit_blocks(set.records, word_count, [&](BlockView& block) {
        store.add_slice(range, {slice.data(), encode_slice(block, word_count, 0, slice.data())}, 0);
      });
      ranges[range].append_range(set.records);
    }
    ExternalSorter sorter(budget, {.bounds = std::vector<WordBounds>(word_count), .memory_bytes = 4 * kMiB});
    Array<uint8_t> buffer(budget, SliceStore::kReadBufferBytes);
    Block decoded(budget, word_count);
    for (size_t range = 0; range < ranges.size(); ++range) {
      sorter.narrow_bounds(store.get_bounds(range));
      store.take_slices(range, buffer, [&](ByteSpan input) {
        decode_slice(input, decoded);
        sorter.add_block(decoded);
      });
      std::vector<Record> output;
      while (BlockView* block = sorter.read_next_block()) append_records(*block, word_count, output);
      std::ranges::sort(ranges[range]);
      ASSERT_TRUE(output == ranges[range]) << "seed=" << seed << " range=" << range;
    }
  }
}

}  // namespace
}  // namespace tercet
