#include "task/scan_driver.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <deque>
#include <ranges>

#include "base/hash.h"
#include "storage/scan_file.h"
#include "task/scan_task_context.h"

namespace tercet {
namespace {

constexpr size_t kSegmentCount = 3;
constexpr size_t kSegmentRowCount = 400'001;  // Three frames.
constexpr size_t kRowCount = kSegmentCount * kSegmentRowCount;

enum WordIndex : uint8_t { kPosition, kNarrow, kFirstWide, kSecondWide, kThirdWide, kSign };

const Schema kSchema{{{"position", {TypeKind::kU64}},
                      {"narrow", {TypeKind::kU8}},
                      {"first_wide", {TypeKind::kU64}},
                      {"second_wide", {TypeKind::kU64}},
                      {"third_wide", {TypeKind::kU64}}}};

Word compute_word(size_t position, size_t word) {
  if (word == kPosition) return position;
  if (word == kSign) return 1;
  return mix_bits(position * kSign + word) & (word == kNarrow ? UINT8_MAX : ~Word{0});
}

Word compute_expected_sum(size_t word, const std::function<bool(size_t)>& is_selected = [](size_t) { return true; }) {
  Word sum = 0;
  for (size_t position = 0; position < kRowCount; ++position)
    sum += is_selected(position) ? compute_word(position, word) : 0;
  return sum;
}

// A scan that sums one word over the rows that `where` selects.
struct SumSpec {
  uint32_t word = kNarrow;
  std::string where;
  size_t thread_count = 2;
  std::function<void(BlockView&)> inspect_block = [](BlockView&) {};
};

struct SumTask final : ScanTaskContext {
  explicit SumTask(SumSpec sum_spec)
      : ScanTaskContext(kSchema, sum_spec.thread_count,
                        sum_spec.thread_count * get_scan_driver_thread_bytes(kSchema, {&sum_spec.where, 1})),
        spec(std::move(sum_spec)) {}

  SumSpec spec;
  std::atomic<Word> sum = 0;
  std::atomic<size_t> finished_thread_count = 0;
};

struct SumThread final : ScanThread {
  explicit SumThread(SumTask& sum_task) : task(sum_task) {}
  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    task.spec.inspect_block(*scanned.block);
    for (const uint16_t row : filters.select_rows(0)) sum += scanned.block->get_words(task.spec.word)[row];
  }
  void finish_scan() override {
    task.sum += sum;
    ++task.finished_thread_count;
  }
  SumTask& task;
  Word sum = 0;
};

struct SumConsumer final : ScanConsumer {
  explicit SumConsumer(SumTask& sum_task) : task(sum_task) {}
  ScanDeclaration declare_scan() const override { return {.words = {task.spec.word}, .filters = {task.spec.where}}; }
  std::unique_ptr<ScanThread> open_thread(size_t) override { return std::make_unique<SumThread>(task); }
  SumTask& task;
};

std::optional<ErrorCode> get_error_code(const std::exception_ptr& exception) {
  try {
    if (exception) std::rethrow_exception(exception);
    return std::nullopt;
  } catch (const Error& error) {
    return error.get_code();
  }
}

class ScanDriverTest : public testing::Test, SegmentSource {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory);
    for (size_t index = 0; index < kSegmentCount; ++index) segments.push_back(write_segment(index));
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  ScanSegment write_segment(size_t index) const {
    File file = File::create_file(directory / std::to_string(index));
    SegmentWriter writer(
        get_unlimited_budget(), index + 1, kSchema.get_word_count(), /*has_sample=*/true,
        [&](ByteSpan bytes) { file.write_at(file.get_size(), bytes); }, kMaxSegmentFrameBytes);
    Block block(get_unlimited_budget(), kSchema.get_word_count());
    const auto positions = std::views::iota(index * kSegmentRowCount, (index + 1) * kSegmentRowCount);
    for (const auto chunk : positions | std::views::chunk(block.get_capacity())) {
      block.set_row_count(chunk.size());
      for (size_t word = 0; word < block.get_word_count(); ++word) {
        std::ranges::transform(chunk, block.get_mutable_words(word), std::bind_back(compute_word, word));
      }
      writer.append_block(block);
    }
    return {.info = writer.finish_segment(), .path = file.get_path()};
  }

  // Returns false on a file system that keeps its files in memory.
  bool evict_segments() const {
    for (const ScanSegment& segment : segments) {
      File file = File::open_for_reading(segment.path);
      file.sync_data();
      posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    }
    return ScanFile(segments[0].path).count_uncached_bytes({0, segments[0].info.size}) > 0;
  }

  std::optional<ScanSegment> claim_segment() override {
    return claimed_count < segments.size() ? std::optional(segments[claimed_count++]) : std::nullopt;
  }

  std::vector<std::optional<ErrorCode>> run_sums(const std::vector<SumSpec>& specs,
                                                 const std::string& batch_filter = "") {
    tasks.clear();
    claimed_count = 0;
    std::vector<ScanTask> scan_tasks;
    for (const SumSpec& spec : specs) {
      SumTask& task = tasks.emplace_back(spec);
      scan_tasks.push_back({task, [&task](TaskContext&) { return std::make_unique<SumConsumer>(task); }});
    }
    ScanCounters counters;
    MemoryBudget read_buffer_budget(read_buffer_bytes);
    outcome = run_scan(scan_tasks, {*this, counters, read_buffer_budget, batch_filter});
    scanned_record_count = counters.scanned_record_count;
    read_share = static_cast<double>(counters.storage_read_bytes) / (kSegmentCount * segments[0].info.size);
    return outcome.errors | std::views::transform(get_error_code) | std::ranges::to<std::vector>();
  }

  Path directory = Path(testing::TempDir()) / generate_random_id();
  std::vector<ScanSegment> segments;
  size_t read_buffer_bytes = 0;
  size_t claimed_count = 0;
  std::deque<SumTask> tasks;
  ScanOutcome outcome;
  uint64_t scanned_record_count = 0;
  double read_share = 0;  // Of the stored bytes.
};

TEST_F(ScanDriverTest, ServesTasksWithDifferentFiltersAndThreadCounts) {
  const auto is_in_batch = [](size_t position) { return position >= 5000 && compute_word(position, kNarrow) % 4 != 1; };
  for (const size_t buffer_bytes : {0 * kMiB, 5 * kMiB, 64 * kMiB}) {
    read_buffer_bytes = buffer_bytes;
    evict_segments();
    EXPECT_THAT(run_sums({{.word = kFirstWide, .thread_count = 3},
                          {.word = kThirdWide, .where = "narrow < 9", .thread_count = 1},
                          {.where = "position between 390000 and 410000"},
                          {.where = "narrow > 300"}},
                         "position >= 5000 and narrow & 3 != 1"),
                testing::Each(std::nullopt));
    EXPECT_EQ(tasks[0].sum, compute_expected_sum(kFirstWide, is_in_batch));
    EXPECT_EQ(tasks[1].sum, compute_expected_sum(kThirdWide, [&](size_t position) {
                return is_in_batch(position) && compute_word(position, kNarrow) < 9;
              }));
    EXPECT_EQ(tasks[2].sum, compute_expected_sum(kNarrow, [&](size_t position) {
                return is_in_batch(position) && position >= 390'000 && position <= 410'000;
              }));
    EXPECT_EQ(tasks[3].sum, 0);
    for (const SumTask& task : tasks) EXPECT_EQ(task.finished_thread_count, task.spec.thread_count);
    EXPECT_EQ(scanned_record_count, kRowCount);
  }
}

TEST_F(ScanDriverTest, ReadsOnlyNeededWordsAndBlocksFromTheDevice) {
  for (const size_t buffer_bytes : {0 * kMiB, 64 * kMiB}) {
    read_buffer_bytes = buffer_bytes;
    if (!evict_segments()) GTEST_SKIP() << directory << " is not on a device";
    run_sums({{.word = kNarrow}});  // One byte of 25.
    EXPECT_NEAR(read_share, 0.05, 0.012);
    evict_segments();
    run_sums({{.word = kFirstWide}, {.word = kFirstWide}, {.word = kSecondWide}, {.word = kThirdWide}});
    EXPECT_NEAR(read_share, 0.96, 0.04);
    evict_segments();
    run_sums({{.word = kFirstWide}, {.word = kSecondWide}, {.word = kThirdWide}}, "position < 40000");
    EXPECT_NEAR(read_share, 0.04, 0.012);
  }
}

TEST_F(ScanDriverTest, AFailedOrCancelledTaskEndsAlone) {
  EXPECT_THAT(run_sums({{.inspect_block = [](BlockView& block) { block.get_words(kThirdWide); }},
                        {.inspect_block = [&](BlockView&) { tasks[1].is_cancelled = true; }},
                        {.word = kFirstWide}}),
              testing::ElementsAre(ErrorCode::kInternal, ErrorCode::kCancelled, std::nullopt));
  EXPECT_EQ(tasks[2].sum, compute_expected_sum(kFirstWide));
  EXPECT_THAT(outcome.damaged_segments, testing::IsEmpty());

  run_sums({{.thread_count = 1, .inspect_block = [&](BlockView&) { tasks[0].is_cancelled = true; }}});
  EXPECT_EQ(claimed_count, 1);
}

TEST_F(ScanDriverTest, ADamagedOrMissingSegmentFailsEveryTaskAndIsReported) {
  const std::vector<SumSpec> specs = {{.word = kNarrow}, {.word = kFirstWide}};
  File(segments[1].path, O_WRONLY).write_at(kMiB, Bytes(8));  // Within the first wide word.
  EXPECT_THAT(run_sums(specs), testing::Each(ErrorCode::kCorrupt));
  EXPECT_THAT(outcome.damaged_segments, testing::ElementsAre(segments[1].info.id));
  std::filesystem::remove(segments[1].path);
  EXPECT_THAT(run_sums(specs), testing::Each(ErrorCode::kNotFound));
  EXPECT_THAT(outcome.damaged_segments, testing::ElementsAre(segments[1].info.id));
}

}  // namespace
}  // namespace tercet
