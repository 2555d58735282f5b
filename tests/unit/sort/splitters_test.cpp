#include "sort/splitters.h"

#include <ranges>

#include "base/error.h"
#include "sort/partition_buffer.h"
#include "sort/test_records.h"

namespace tercet {
namespace {

// Uses all of `set` as the sample.
Bytes encode_exact_splitters(const RecordSet& set, size_t selected_range_count, size_t range_count) {
  MemoryBudget& budget = get_unlimited_budget();
  ExternalSorter sorter(budget, {.bounds = set.bounds, .memory_bytes = 32 * kMiB});
  visit_blocks(set.records, set.bounds.size(), [&](BlockView& block) { sorter.add_block(block); });
  const RowLayout layout(set.bounds);
  MemoryBudget selection_budget(get_splitter_selection_bytes(layout.get_stride(), selected_range_count));
  const Array<Word> splitters =
      select_splitters(selection_budget, layout, sorter, set.records.size(), selected_range_count);
  return encode_splitters(selection_budget, splitters, layout.get_stride(), range_count);
}

std::vector<std::vector<Record>> partition_records(const RecordSet& set, ByteSpan splitters, size_t range_count) {
  const size_t word_count = set.bounds.size();
  const RowLayout layout(set.bounds);
  MemoryBudget tree_budget(SplitterTree::get_memory_bytes(layout.get_stride(), range_count));
  const SplitterTree tree(tree_budget, splitters, layout.get_stride(), range_count);
  std::vector<std::vector<Record>> ranges(range_count);
  Block block(get_unlimited_budget(), word_count);
  const auto collect_range = [&](size_t range, const Word* rows, std::span<uint32_t> indexes) {
    layout.unpack_rows(rows, indexes, indexes.size(), block);
    append_records(block, word_count, ranges[range]);
  };
  PartitionBuffer buffer(get_unlimited_budget(), layout, tree,
                         {.row_capacity = 1000, .max_sink_row_count = 256, .end_range = range_count}, collect_range);
  visit_blocks(set.records, word_count, [&](BlockView& input) { buffer.add_block(input); });
  buffer.flush_rows();
  return ranges;
}

TEST(SplittersTest, DividesRecordsWithPositionsExactlyOnEveryTarget) {
  run_on_each_target([] {
    for (uint64_t seed = 0; seed < 30; ++seed) {
      std::mt19937_64 random(seed);
      const size_t range_count = std::array{1, 2, 3, 64, 100, 1500}[seed % 6];
      RecordSet set = generate_records(random, std::array{1, 3, 13, 20, 60}[seed % 5], 6000);
      // Long common prefixes reach past the first window, and identical records only differ in position.
      const size_t constant_word_count = random() % (set.bounds.size() + 1);
      for (size_t index = 0; index < set.records.size(); ++index) {
        std::copy_n(set.records[0].begin(), constant_word_count, set.records[index].begin());
        set.records[index].push_back(index);
      }
      set.bounds.push_back({0, set.records.size()});

      const Bytes splitters = encode_exact_splitters(set, range_count * (1 + seed % 4), range_count);
      std::vector<Record> output;
      for (std::vector<Record>& range : partition_records(set, splitters, range_count)) {
        const auto mean_size = static_cast<double>(set.records.size()) / static_cast<double>(range_count);
        ASSERT_NEAR(static_cast<double>(range.size()), mean_size, 1) << "seed=" << seed;
        std::ranges::sort(range);
        output.append_range(range);
      }
      std::ranges::sort(set.records);
      ASSERT_TRUE(output == set.records) << "seed=" << seed;
    }
  });
}

TEST(SplittersTest, KeepsTheLargestRowInTheLastRange) {
  RecordSet set{std::vector<WordBounds>(8), {Record(8, 0), Record(8, 1), Record(8, ~Word{0})}};
  EXPECT_EQ(partition_records(set, encode_exact_splitters(set, 3, 3), 3)[2], std::vector<Record>(1, set.records[2]));
}

TEST(SplitterTreeTest, MatchesBinarySearchNearSplittersWithinItsStatedMemory) {
  run_on_each_target([] {
    for (uint64_t seed = 0; seed < 200; ++seed) {
      std::mt19937_64 random(seed);
      const size_t stride = std::array{1, 2, 3, 9}[seed % 4];
      // Geometric values exhaust the tables' memory, and repeated ones make long ties.
      const auto generate_row = [&] {
        Record row(stride);
        for (Word& word : row) {
          word = std::array{Word{0},
                            ~Word{0},
                            random() % 3,
                            random(),
                            random() >> random() % 64,
                            Word{1} << 63,
                            ~(random() >> random() % 64)}[seed % 3 == 0 ? seed % 7 : random() % 7];
        }
        return row;
      };
      std::vector<Record> splitters(random() % (size_t{2} << random() % 10));
      std::ranges::generate(splitters, generate_row);
      std::ranges::sort(splitters);
      std::vector<Record> rows = {Record(stride, 0), Record(stride, ~Word{0})};
      for (const Record& splitter : splitters) {
        rows.push_back(generate_row());
        for (const Word change : {Word{0}, Word{1}, ~Word{0}}) rows.emplace_back(splitter)[random() % stride] += change;
      }

      const auto flatten = [](const auto& records) { return records | std::views::join | std::ranges::to<Record>(); };
      const size_t range_count = splitters.size() + 1;
      MemoryBudget budget(SplitterTree::get_memory_bytes(stride, range_count));
      const SplitterTree tree(budget, encode_splitters(get_unlimited_budget(), flatten(splitters), stride, range_count),
                              stride, range_count);
      std::vector<uint32_t> ranges(rows.size());
      tree.classify_rows(flatten(rows).data(), rows.size(), ranges.data());
      for (size_t row = 0; row < rows.size(); ++row) {
        ASSERT_EQ(ranges[row], std::ranges::upper_bound(splitters, rows[row]) - splitters.begin()) << "seed=" << seed;
      }
    }
  });
}

TEST(SplitterTreeTest, RejectsDescendingSplitters) {
  MemoryBudget& budget = get_unlimited_budget();
  EXPECT_THROW(SplitterTree(budget, encode_splitters(budget, Record{2, 1}, 1, 3), 1, 3), Error);
}

TEST(SplittersTest, RejectsSplittersOfAnotherRangeCount) {
  std::mt19937_64 random(1);
  const RecordSet set = generate_records(random, 4, 100);
  EXPECT_THROW(partition_records(set, encode_exact_splitters(set, 8, 8), 9), Error);
}

}  // namespace
}  // namespace tercet
