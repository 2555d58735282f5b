// Scans of ordered segments: key ranges, value filters and appended columns.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <deque>
#include <fstream>
#include <random>
#include <ranges>

#include "base/hash.h"
#include "record/value.h"
#include "storage/boundary_cache.h"
#include "storage/segment_builder.h"
#include "task/scan_driver.h"
#include "task/scan_task_context.h"

namespace tercet {
namespace {

enum WordIndex : uint8_t { kTime, kSource, kDestination, kPayload, kSign };
using Row = std::array<Word, kSign + 1>;

const Schema kSchema{{{"time", {TypeKind::kTimestamp}},
                      {"source", {TypeKind::kIpv4}},
                      {"destination", {TypeKind::kIpv4}},
                      {"payload", {TypeKind::kU64}}}};
const std::vector<uint32_t> kKeyWords{kSource, kDestination};
constexpr int64_t kHourMilliseconds = 3'600'000;
constexpr size_t kSegmentRowCount = 120'000;

std::vector<Word> get_key(const Row& row, size_t word_count = kSign + 1) {
  std::vector<Word> key{row[kSource], row[kDestination], row[kTime], row[kPayload], row[kSign]};
  key.resize(word_count);
  return key;
}

// Collects the rows that its declaration selects.
struct CollectingTask final : ScanTaskContext {
  explicit CollectingTask(ScanDeclaration scan_declaration)
      : ScanTaskContext(kSchema, 1), declaration(std::move(scan_declaration)) {}
  ScanDeclaration declaration;
  std::vector<Row> rows;
};

struct Collector final : ScanConsumer, ScanThread {
  explicit Collector(CollectingTask& collecting_task) : task(collecting_task) {}
  ScanDeclaration declare_scan() const override { return task.declaration; }
  std::unique_ptr<ScanThread> open_thread(size_t) override { return std::make_unique<Collector>(task); }
  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    for (const uint16_t row : filters.select_rows(0)) {
      if (row >= scanned.begin_row && row < scanned.end_row) copy_record(*scanned.block, row, task.rows.emplace_back());
    }
  }
  void finish_scan() override { std::ranges::sort(task.rows); }
  CollectingTask& task;
};

ScanDeclaration declare_scan(std::string where, SegmentSelection segments = SegmentSelection::kAll,
                             SortKeyRange range = {}) {
  return {.words = {kTime, kSource, kDestination, kPayload},
          .filters = {std::move(where)},
          .segments = segments,
          .sort_key_words = kKeyWords,
          .range = std::move(range),
          .boundary_cache_bytes = kMiB};
}

std::vector<Row> select_rows(std::vector<Row> rows, const std::function<bool(const Row&)>& is_selected) {
  std::erase_if(rows, std::not_fn(is_selected));
  std::ranges::sort(rows);
  return rows;
}

std::vector<Row> select_range(const std::vector<Row>& rows, const SortKeyRange& range) {
  return select_rows(rows, [&](const Row& row) {
    return get_key(row, range.first.size()) >= range.first && get_key(row, range.last.size()) <= range.last;
  });
}

class KeyRangeScanTest : public testing::Test, SegmentSource {
 protected:
  void SetUp() override { std::filesystem::create_directories(directory); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  // Two hours of rows, of which a fifth have one key, a tenth are equal and some are late.
  std::vector<Row> write_segment(const std::vector<uint32_t>& key_words, size_t memory_bytes) {
    File file = File::create_file(directory / std::to_string(segments.size()));
    SegmentBuilder builder({.id = segments.size() + 1,
                            .word_count = Row().size(),
                            .layout = choose_segment_layout(kSchema, key_words),
                            .max_row_count = kSegmentRowCount,
                            .memory_bytes = memory_bytes,
                            .sink = [&](ByteSpan bytes) { file.write_at(file.get_size(), bytes); },
                            .create_spill_file = [&] { return File::create_temporary(directory); }});
    BlockBuilder blocks(get_unlimited_budget(), Row().size(), kMaxBlockRowCount,
                        [&](BlockView& block) { builder.append_block(block); });
    std::vector<Row> rows;
    for (size_t index = 0; index < kSegmentRowCount; ++index) {
      const Word time = encode_i64(0) + index * 2 * kHourMilliseconds / kSegmentRowCount;
      Row row{time - (index % 50 == 1 ? random() % (2 * kHourMilliseconds) : 0), random() % 100'000, random() % 100'000,
              random(), random() % 2};
      if (index % 5 == 0) row[kSource] = row[kDestination] = 50'000;
      if (index % 10 == 0)
        row = {encode_i64(0) + 2 * index / kSegmentRowCount * kHourMilliseconds, 50'000, 50'000, 1, 1};
      blocks.append_copies(rows.emplace_back(row), 1);
    }
    blocks.flush_rows();
    segments.push_back({.info = builder.finish_segment().first, .path = file.get_path()});
    file.sync_data();
    stored_bytes += file.get_size();
    return rows;
  }

  std::optional<ScanSegment> claim_segment() override {
    if (claimed_count == segments.size()) return std::nullopt;
    posix_fadvise(File::open_for_reading(segments[claimed_count].path).get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    return segments[claimed_count++];
  }

  // Runs one shared scan on evicted files, and returns each task's rows.
  std::vector<std::vector<Row>> scan_rows(const std::vector<ScanDeclaration>& declarations,
                                          const std::shared_ptr<BoundaryCache>& cache = nullptr) {
    std::deque<CollectingTask> contexts;
    std::vector<ScanTask> tasks;
    for (const ScanDeclaration& declaration : declarations) {
      CollectingTask& context = contexts.emplace_back(declaration);
      tasks.push_back({context, [&context](TaskContext&) { return std::make_unique<Collector>(context); }});
    }
    claimed_count = 0;
    counters.scanned_record_count = 0;
    const ScanEnvironment environment{.segments = *this,
                                      .counters = counters,
                                      .read_buffer_budget = get_unlimited_budget(),
                                      .get_boundary_cache = [&](size_t, bool) { return cache; }};
    for (const std::exception_ptr& error : run_scan(tasks, environment).errors) {
      if (error) std::rethrow_exception(error);
    }
    EXPECT_EQ(counters.scanned_record_count, segments.size() * kSegmentRowCount);
    return {std::from_range, contexts | std::views::transform(&CollectingTask::rows)};
  }

  std::mt19937_64 random{1};
  Path directory = Path(testing::TempDir()) / generate_random_id();
  std::vector<ScanSegment> segments;
  size_t stored_bytes = 0;
  size_t claimed_count = 0;
  ScanCounters counters;
};

TEST_F(KeyRangeScanTest, TasksOfOneScanGetTheirOwnSegmentsAndRanges) {
  std::vector<Row> ordered = write_segment(kKeyWords, 0);
  ordered.append_range(write_segment(kKeyWords, 32 * kMiB));
  std::vector<Row> unordered = write_segment({}, kMiB);
  unordered.append_range(write_segment({kDestination}, 4 * kMiB));
  std::vector<ScanDeclaration> declarations{declare_scan("", SegmentSelection::kUnordered)};
  for (size_t index = 0; index < 12; ++index) {
    const Row& first = ordered[index % 3 == 0 ? 0 : random() % ordered.size()];
    const Row& last = index % 2 == 0 ? first : ordered[random() % ordered.size()];
    declarations.push_back(
        declare_scan("", SegmentSelection::kOrdered, {get_key(first, 5 - index / 2), get_key(last, random() % 6)}));
  }
  const auto shared_results = scan_rows(declarations);
  for (const auto [index, declaration] : std::views::enumerate(declarations)) {
    const std::vector<Row> expected = select_range(index == 0 ? unordered : ordered, declaration.range);
    ASSERT_TRUE(shared_results[index] == expected) << index;
    ASSERT_TRUE(scan_rows({declaration})[0] == expected) << index;
  }
}

TEST_F(KeyRangeScanTest, ConsecutiveRangesReadEachByteOnce) {
  const std::vector<Row> rows = write_segment(kKeyWords, 32 * kMiB);
  EXPECT_LE(segments[0].info.sorted_run_count, 5);
  std::vector<std::vector<Word>> bounds(1);
  for (size_t index = 0; index < 15; ++index) bounds.push_back(get_key(rows[random() % rows.size()]));
  std::ranges::sort(bounds);
  bounds.emplace_back();
  for (const size_t cache_bytes : {kMiB, 40 * kKiB}) {
    const auto cache = std::make_shared<BoundaryCache>(cache_bytes);
    counters.storage_read_bytes = 0;
    for (const auto& [first, last] : bounds | std::views::pairwise) {
      ASSERT_TRUE(scan_rows({declare_scan("", SegmentSelection::kOrdered, {first, last})}, cache)[0] ==
                  select_range(rows, {first, last}));
    }
    EXPECT_EQ(cache->get_budget().get_available_bytes(), cache_bytes);
    // A file system in memory reads nothing.
    if (counters.storage_read_bytes == 0) continue;
    EXPECT_EQ(counters.storage_read_bytes < stored_bytes * 11 / 10, cache_bytes == kMiB)
        << counters.storage_read_bytes << " of " << stored_bytes;
  }
}

TEST_F(KeyRangeScanTest, SpareCacheMemorySavesReads) {
  const std::vector<Row> rows = select_range(write_segment(kKeyWords, 32 * kMiB), {});
  constexpr size_t kRangeCount = 40;
  std::vector<std::vector<Word>> bounds(kRangeCount + 1);
  for (size_t index = 1; index < kRangeCount; ++index) bounds[index] = get_key(rows[rows.size() * index / kRangeCount]);
  std::sort(bounds.begin(), bounds.end() - 1);
  const auto count_process_reads = [] {
    std::ifstream input("/proc/self/io");
    std::string name;
    uint64_t count = 0;
    while (input >> name >> count && name != "syscr:") {
    }
    return count;
  };
  const auto count_scan_reads = [&](bool reads_ahead) {
    const auto cache = std::make_shared<BoundaryCache>(16 * kMiB);
    const uint64_t earlier_count = count_process_reads();
    counters.storage_read_bytes = 0;
    for (uint64_t scan_id = 0; const auto& [first, last] : bounds | std::views::pairwise) {
      if (reads_ahead) cache->start_scan(++scan_id);
      EXPECT_TRUE(scan_rows({declare_scan("", SegmentSelection::kOrdered, {first, last})}, cache)[0] ==
                  select_range(rows, {first, last}));
    }
    EXPECT_LT(counters.storage_read_bytes, stored_bytes * 11 / 10);
    return count_process_reads() - earlier_count;
  };
  EXPECT_LT(count_scan_reads(true), count_scan_reads(false) * 2 / 3);
}

TEST_F(KeyRangeScanTest, CacheFreesSegmentsThatAreNoLongerScanned) {
  write_segment(kKeyWords, 32 * kMiB);
  const auto cache = std::make_shared<BoundaryCache>(kMiB);
  scan_rows({declare_scan("", SegmentSelection::kOrdered, {.last = {1000}})}, cache);
  for (const uint64_t scan_id : {1, 2, 2, 3}) {
    EXPECT_LT(cache->get_budget().get_available_bytes(), kMiB);
    cache->start_scan(scan_id);
  }
  EXPECT_EQ(cache->get_budget().get_available_bytes(), kMiB);
}

TEST_F(KeyRangeScanTest, LookupsFindEveryRowInFewBlocks) {
  std::vector<Row> rows = write_segment(kKeyWords, 32 * kMiB);
  rows.append_range(write_segment({}, 32 * kMiB));
  rows.append_range(write_segment(kKeyWords, 0));
  const auto format_address = [](Word address) {
    return format_text("'0.{}.{}.{}'", address >> 16, address >> 8 & 255, address & 255);
  };
  constexpr size_t kLookupCount = 30;
  for (size_t index = 0; index < kLookupCount; ++index) {
    const Word source = index % 3 == 0 ? 200'000 : random() % 100'000;
    const Word destination = index * 3001;
    const std::string where =
        format_text("source = {} or destination = {}", format_address(source), format_address(destination));
    ASSERT_EQ(scan_rows({declare_scan(where)})[0], select_rows(rows, [&](const Row& row) {
                return row[kSource] == source || row[kDestination] == destination;
              }));
  }
  EXPECT_LT(counters.storage_read_bytes, kLookupCount * stored_bytes / 6);
  EXPECT_TRUE(scan_rows({declare_scan("destination != '0.0.0.7'")})[0] ==
              select_rows(rows, [](const Row& row) { return row[kDestination] != 7; }));
}

TEST_F(KeyRangeScanTest, AppendedColumnsHaveTheirDefaults) {
  const std::vector<Row> expected = select_range(write_segment(kKeyWords, kMiB), {});
  const std::vector<Word> default_words(std::from_range, std::views::iota(0, 40));
  for (const size_t missing_count : {1, 35}) {
    std::vector<Row> rows;
    std::vector<Word> record(Row().size() + missing_count);
    const auto collect_rows = [&](BlockView& block, const Word*) {
      ASSERT_LE(block.get_row_count(), get_block_capacity(record.size()));
      for (size_t row = 0; row < block.get_row_count(); ++row) {
        copy_record(block, row, record);
        ASSERT_TRUE(std::ranges::equal(std::span(record).subspan(kSign, missing_count),
                                       std::span(default_words).last(missing_count)));
        rows.push_back({record[kTime], record[kSource], record[kDestination], record[kPayload], record.back()});
      }
    };
    MemoryBudget budget(SegmentReader::get_memory_bytes(record.size(), missing_count + 1));
    read_segment_file(budget, record.size(), segments[0], collect_rows,
                      std::span(default_words).last(missing_count + 1));
    EXPECT_TRUE(select_range(rows, {}) == expected);
  }
}

}  // namespace
}  // namespace tercet
