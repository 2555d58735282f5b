#include "graph/contraction.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <ranges>

#include "graph/range_contraction.h"
#include "graph/test_graphs.h"

namespace tercet {
namespace {

using Rows = std::vector<std::vector<Word>>;

// The exchange between two simulated rounds.
struct MemoryExchange : KeyedExchange {
  MemoryExchange(size_t device_width, size_t partition_count) : width(device_width), partitions(partition_count) {}
  void send_row(uint64_t key_rank, const Word* key, const Word* other, Word tag) override {
    std::vector<Word>& row = partitions[get_device_owner(key_rank, partitions.size())].emplace_back(key, key + width);
    row.insert(row.end(), other, other + width);
    row.push_back(tag);
  }

  size_t width;
  std::vector<Rows> partitions;
};

void visit_blocks(const Rows& rows, size_t word_count, const BlockConsumer& consume) {
  RowBuffer buffer(get_unlimited_budget(), word_count, 4 * kKiB, consume);
  for (const std::vector<Word>& row : rows) buffer.append_row(std::span(row).first(word_count - 1), {}, row.back());
  buffer.flush_rows();
}

// Device d is `width` words, of which the last is d.
Rows convert_to_rows(const GraphContext& context, std::span<const TestLink> links) {
  const size_t width = context.width;
  Rows rows;
  for (const auto& [first, second] : links) {
    std::vector<Word>& row = rows.emplace_back(context.get_row_word_count());
    row[width - 1] = first;
    row[2 * width - 1] = second;
    if (compute_rank(row.data(), width, context.seed) < compute_rank(&row[width], width, context.seed)) {
      std::swap(row[width - 1], row[2 * width - 1]);
    }
  }
  return rows;
}

// One round in which each partition is a task. Returns the next round's partitions.
std::vector<Rows> run_round(const GraphContext& context, DeviceForest& forest, const std::vector<Rows>& partitions,
                            bool eliminates_devices, size_t partition_count) {
  MemoryExchange exchange(context.width, partition_count);
  for (const Rows& rows : partitions) {
    const auto visit_input = [&](const BlockConsumer& consume) {
      visit_blocks(rows, context.get_row_word_count(), consume);
    };
    forest.reset_table(2 * rows.size());
    visit_input([&](BlockView& block) {
      if (!eliminates_devices) return forest.stream_rows(block, 0, true, exchange);
      forest.add_rows(block, 0);
    });
    if (eliminates_devices && forest.is_full()) {
      visit_input([&](BlockView& block) { forward_rows(context, block, true, exchange); });
    } else {
      forest.contract_devices(eliminates_devices ? Elimination::kUnpinned : Elimination::kNone, true, exchange);
    }
  }
  return std::move(exchange.partitions);
}

void expect_summary(const ComponentSummary& summary, const Labels& labels) {
  std::map<Word, uint64_t> counts;
  for (const Word label : labels | std::views::values) ++counts[label];
  auto sizes = counts | std::views::values | std::ranges::to<std::vector>();
  const size_t isolated_count = std::erase(sizes, 1);
  EXPECT_EQ(summary.isolated_device_count, isolated_count);
  EXPECT_EQ(summary.device_count, labels.size() - isolated_count);
  EXPECT_EQ(summary.component_count, sizes.size());
  std::ranges::sort(sizes, std::greater{});
  sizes.resize(std::min(sizes.size(), kLargestComponentCount));
  EXPECT_EQ(summary.largest_sizes, sizes);
}

// Tables from 16 devices up force early sends and forwarded partitions. Small limits and a wrong estimate force
// nested splits of ranges, also after they were partly loaded.
TEST(ContractionTest, MatchesSearchForAnyRoundCountAndTableSize) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const size_t width = seed % 3 == 0 ? 3 : 1;
    const size_t capacity = size_t{16} << random() % 9;
    const size_t page_row_count = 1 + random() % 8;
    const RangeLimits limits{page_row_count, size_t{2} << random() % 6, 8 * page_row_count << random() % 5,
                             random() % 100};
    MemoryBudget budget(DeviceForest::get_memory_bytes(width, capacity) + limits.get_memory_bytes(width));
    const GraphContext context = make_test_context(budget, width, random());
    const std::vector<TestLink> links = generate_links(seed % 5, 200 + random() % 2000, random);
    std::vector<TestLink> members;
    CompletedComponents completed;
    const bool has_membership = seed % 2 == 0;
    if (has_membership) {
      completed.add_member = [&](const Word* root, const Word* device) {
        members.emplace_back(root[width - 1], device[width - 1]);
      };
    }
    DeviceForest forest(context, capacity, completed);
    std::vector<Rows> partitions(5);
    for (std::vector<Word>& row : convert_to_rows(context, links)) partitions[random() % 5].push_back(std::move(row));
    for (size_t round = 0, round_count = random() % 6; round < round_count; ++round) {
      partitions = run_round(context, forest, partitions, round > 0, 1 + random() % 40);
    }
    const auto read_input = [&](const BlockConsumer& consume) {
      for (const Rows& rows : partitions) visit_blocks(rows, context.get_row_word_count(), consume);
    };
    forest.reset_table(capacity);
    read_input([&](BlockView& block) { forest.add_rows(block, 0); });
    if (forest.is_full()) {
      contract_ranges(context, limits, random() % 2 == 0 ? 1 : links.size(), read_input, completed);
    } else {
      forest.complete_components();
    }

    const Labels expected_labels = compute_expected_labels(links);
    expect_summary(completed.summary, expected_labels);
    if (has_membership) {
      EXPECT_EQ(convert_to_labels(members), expected_labels);
    }
  }
}

TEST(ContractionTest, RangeLimitsFitTheirMemory) {
  std::mt19937_64 random(1);
  for (size_t index = 0; index < 10000; ++index) {
    const size_t width = 1 + random() % (size_t{1} << random() % 9);
    const size_t memory_bytes = get_min_range_memory_bytes(width) + random() % (size_t{1} << random() % 36);
    const uint64_t device_count = random() % (uint64_t{1} << random() % 45);
    SCOPED_TRACE(format_text("width={} memory_bytes={} device_count={}", width, memory_bytes, device_count));
    const RangeLimits limits = choose_range_limits(width, memory_bytes, device_count, 3 * device_count);
    ASSERT_LE(limits.get_memory_bytes(width), memory_bytes);
    ASSERT_GE(limits.page_row_count, 1);
    ASSERT_GE(limits.slot_count, 8 * limits.page_row_count);
  }
}

// A path is spilled once when it is divided, and each device then sends on at most about two rows.
TEST(ContractionTest, RangesSpillAPathAFewTimesAndReuseTheirPages) {
  constexpr size_t kDeviceCount = 300000;
  std::mt19937_64 random(1);
  GraphContext context = make_test_context(get_unlimited_budget(), 1, 1);
  const Rows rows = convert_to_rows(context, generate_links(0, kDeviceCount, random));
  const File spill_file = context.create_spill_file();
  context.create_spill_file = [&] {
    return File(format_text("/proc/self/fd/{}", spill_file.get_descriptor()), O_RDWR);
  };
  uint64_t spilled_bytes = 0;
  context.record_spilled_bytes = [&](uint64_t size) { spilled_bytes += size; };
  CompletedComponents completed;
  contract_ranges(
      context, {.page_row_count = 64, .preferred_stack_count = 64, .slot_count = 10000}, kDeviceCount,
      [&](const BlockConsumer& consume) { visit_blocks(rows, 3, consume); }, completed);
  EXPECT_EQ(completed.summary.largest_sizes, std::vector<uint64_t>{kDeviceCount + 1});
  const size_t input_bytes = rows.size() * 3 * sizeof(Word);
  EXPECT_LT(spilled_bytes, 3.5 * input_bytes);
  EXPECT_LT(spill_file.get_size(), 1.1 * input_bytes);
}

// A retried task reads its producers in another order, and its consumers may mix both attempts' partitions.
TEST(ContractionTest, OutputDoesNotDependOnInputOrder) {
  std::mt19937_64 random(1);
  const GraphContext context = make_test_context(get_unlimited_budget(), 1, 1);
  for (const size_t capacity : {100, 10000}) {
    CompletedComponents completed;
    DeviceForest forest(context, capacity, completed);
    std::vector<Rows> partitions = {convert_to_rows(context, generate_links(3, 3000, random))};
    partitions = run_round(context, forest, partitions, false, 8);
    std::array<std::vector<Rows>, 2> outputs;
    for (std::vector<Rows>& output : outputs) {
      for (Rows& rows : partitions) std::ranges::shuffle(rows, random);
      output = run_round(context, forest, partitions, true, 8);
      std::ranges::for_each(output, std::ranges::sort);
    }
    EXPECT_EQ(outputs[0], outputs[1]);
  }
}

// The planner counts on kContractionRatio. A path shrinks more slowly than any other shape tried.
TEST(ContractionTest, RoundsShrinkEveryShapeGeometrically) {
  constexpr size_t kDeviceCount = 20000;
  constexpr size_t kTaskCount = 64;
  for (size_t shape = 0; shape < 5; ++shape) {
    std::mt19937_64 random(shape);
    const GraphContext context = make_test_context(get_unlimited_budget(), 1, shape);
    CompletedComponents completed;
    DeviceForest forest(context, 2 * kDeviceCount, completed);
    std::vector<Rows> partitions(kTaskCount);
    for (std::vector<Word>& row : convert_to_rows(context, generate_links(shape, kDeviceCount, random))) {
      partitions[random() % kTaskCount].push_back(std::move(row));
    }
    partitions = run_round(context, forest, partitions, false, kTaskCount);
    for (size_t round = 1; round <= 8; ++round) {
      std::set<Word> remaining_devices;
      for (const std::vector<Word>& row : partitions | std::views::join) {
        if (get_row_kind(row[2]) == GraphRowKind::kPin) remaining_devices.insert(row[0]);
      }
      partitions = run_round(context, forest, partitions, true, kTaskCount);
      EXPECT_LT(remaining_devices.size(), kDeviceCount * std::pow(kContractionRatio, round - 1));
    }
  }
}

}  // namespace
}  // namespace tercet
