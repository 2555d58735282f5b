#include "storage/segment.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstring>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "record/word_patterns.h"

namespace tercet {
namespace {

using Columns = std::vector<std::vector<Word>>;

// The parameter is whether the segment is indexed.
class SegmentTest : public testing::TestWithParam<bool> {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  // Word 0 is the row's index, and the last word its sign.
  void write_segment(size_t word_count, size_t row_count, size_t frame_bytes = 0) {
    columns.clear();
    for (size_t word = 0; word < word_count; ++word) {
      columns.push_back(generate_words(word % kPatternCount, row_count, random));
    }
    std::iota(columns[0].begin(), columns[0].end(), 0);
    for (Word& sign : columns.back()) sign = random() % 8 != 0 ? 1 : 0;
    content.clear();
    std::optional<SegmentLayout> layout;
    if (GetParam()) layout = {.sort_key_words = {0}, .block_filter_words = {1}};
    MemoryBudget budget(SegmentWriter::get_memory_bytes(word_count, true, frame_bytes, layout));
    SegmentWriter writer(
        budget, 77, word_count, true, [&](ByteSpan bytes) { content.append_range(bytes); }, frame_bytes, layout);
    Block block(get_unlimited_budget(), word_count);
    for (size_t row = 0; row < row_count; row += block.get_row_count()) {
      block.set_row_count(std::min(
          row_count - row, block.get_capacity() - (random() % (frame_bytes == 0 ? 2 : 40) == 0 ? random() % 128 : 0)));
      for (size_t word = 0; word < word_count; ++word) {
        std::copy_n(&columns[word][row], block.get_row_count(), block.get_mutable_words(word));
      }
      writer.append_block(block);
    }
    info = writer.finish_segment();
    store_content();
  }

  void store_content() { File::create_file(path).write_at(0, content); }

  // Accesses the words in a random order.
  void append_words(BlockView& block, Columns& output) {
    std::vector<size_t> order(output.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    for (const size_t word : order) {
      const std::span words(block.get_words(word), block.get_row_count());
      output[word].append_range(words);
      EXPECT_EQ(block.get_bounds(word).minimum, std::ranges::min(words));
      EXPECT_EQ(block.get_bounds(word).maximum, std::ranges::max(words));
    }
  }

  void evict_file() const {
    File file = File::open_for_reading(path);
    file.sync_data();
    posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }

  Columns read_blocks(BlockKind kind, int64_t cacheable_bytes = INT64_MAX) {
    MemoryBudget budget(SegmentReader::get_memory_bytes(columns.size()));
    std::optional<ScanSegment> segment{{info, path}};
    ScanCounters counters;
    ReadPlan plan{.block_kind = kind,
                  .claim_segment = [&] { return std::exchange(segment, std::nullopt); },
                  .counters = counters,
                  .read_ahead_budget = &get_unlimited_budget(),
                  .cacheable_bytes = cacheable_bytes};
    SegmentReader reader(budget, columns.size(), plan);
    Columns output(columns.size());
    while (BlockView* block = reader.read_next_block()) append_words(*block, output);
    return output;
  }

  Columns read_stream() {
    ByteSpan input = content;
    Columns output(columns.size());
    const auto source = [&](MutableByteSpan bytes) {
      if (bytes.size() > input.size()) throw Error(ErrorCode::kCorrupt, "end of stream");
      std::ranges::copy(input.first(bytes.size()), bytes.begin());
      input = input.subspan(bytes.size());
    };
    read_segment_stream(get_unlimited_budget(), columns.size(), source,
                        [&](BlockView& block) { append_words(block, output); });
    EXPECT_TRUE(input.empty());
    return output;
  }

  std::mt19937_64 random{1};
  Path path = Path(testing::TempDir()) / generate_random_id();
  Columns columns;
  Bytes content;
  SegmentInfo info;
};

INSTANTIATE_TEST_SUITE_P(Formats, SegmentTest, testing::Bool());

TEST_P(SegmentTest, RoundTripsRecordsAndSamplesEachInterval) {
  const std::vector<std::pair<size_t, size_t>> shapes{
      {2, 0}, {2, 1}, {3, 200'000}, {14, 400'001}, {kMaxRecordWordCount, 5000}};
  const std::vector<size_t> frame_sizes{0, kMaxSegmentFrameBytes};
  for (const auto& [shape, frame_bytes] : std::views::cartesian_product(shapes, frame_sizes)) {
    const auto [word_count, row_count] = shape;
    write_segment(word_count, row_count, frame_bytes);
    EXPECT_EQ(info.size, content.size());
    EXPECT_EQ(info.record_count, row_count);
    EXPECT_EQ(info.retraction_count, std::ranges::count(columns.back(), 0));
    EXPECT_EQ(verify_segment_file(path).retraction_count, info.retraction_count);
    EXPECT_EQ(read_blocks(BlockKind::kRecords), columns);
    EXPECT_EQ(read_stream(), columns);
    for (const int64_t cacheable_bytes : {int64_t{0}, INT64_MAX}) {
      evict_file();
      EXPECT_EQ(read_blocks(BlockKind::kRecords, cacheable_bytes), columns);
    }

    const Columns sample = read_blocks(BlockKind::kSample);
    std::set<size_t> intervals;
    for (size_t row = 0; row < sample[0].size(); ++row) {
      ASSERT_TRUE(intervals.insert(sample[0][row] / kSampleInterval).second);
      for (size_t word = 0; word < word_count; ++word) ASSERT_EQ(sample[word][row], columns[word][sample[0][row]]);
    }
    EXPECT_GE(intervals.size(), row_count / kSampleInterval);
  }
}

TEST_P(SegmentTest, DetectsAChangeOfAnyByte) {
  write_segment(3, 150);
  const Columns sample = read_blocks(BlockKind::kSample);
  for (uint8_t& byte : content) {
    byte ^= 0x10;
    store_content();
    ASSERT_THROW(verify_segment_file(path), Error);
    ASSERT_THROW(read_stream(), Error);
    try {
      // A scan reads neither the value filter nor the headers of page frames.
      ASSERT_EQ(read_blocks(BlockKind::kRecords), columns);
      ASSERT_EQ(read_blocks(BlockKind::kSample), sample);
      ASSERT_TRUE(GetParam());
    } catch (const SegmentError&) {  // NOLINT(bugprone-empty-catch): the expected outcome.
    }
    byte ^= 0x10;
  }
}

TEST_P(SegmentTest, DetectsTruncationAndAnotherSegment) {
  write_segment(3, 150);
  ++info.id;
  EXPECT_THROW(read_blocks(BlockKind::kRecords), Error);
  --info.id;
  while (!content.empty()) {
    content.pop_back();
    store_content();
    ASSERT_THROW(verify_segment_file(path), Error);
    ASSERT_THROW(read_blocks(BlockKind::kRecords), Error);
  }
}

}  // namespace
}  // namespace tercet
