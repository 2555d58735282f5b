// The messages between an order plan and its tasks.
//
// A *series* is the values of one column in the records of one filter. Boundaries divide it into buckets. A scan counts
// each bucket's insertions and retractions, and *spools* chosen buckets: it writes their (value, net count + 1) rows.
#pragma once

#include <map>

#include "record/literal.h"
#include "task/scan_consumer.h"

namespace tercet {

struct BucketLayout {
  std::vector<Word> boundaries;     // The first value of every bucket but the first.
  std::vector<uint8_t> is_spooled;  // One per bucket.

  std::vector<Word> get_first_value(size_t bucket, size_t word_count) const {
    if (bucket == 0) return std::vector<Word>(word_count);
    return {std::from_range, std::span(boundaries).subspan((bucket - 1) * word_count, word_count)};
  }
  size_t find_bucket(std::span<const Word> value) const {
    return count_boundaries(boundaries, value.size(), [&](size_t word) { return value[word]; });
  }
};

struct BucketCount {
  uint64_t insertion_count = 0;
  uint64_t retraction_count = 0;
  int64_t get_net_count() const { return static_cast<int64_t>(insertion_count - retraction_count); }
};

inline constexpr size_t kBucketRowWordCount = 3;  // Of a row of counts.

struct ScannedSeries {
  uint32_t filter_index = 0;
  uint32_t first_word = 0;
  std::vector<WordBounds> bounds;  // Per word of the column.
  BucketLayout layout;
  // Bucket b is spooled to first_partition + b. The counts follow the last bucket, as rows of (b, BucketCount).
  uint32_t first_partition = 0;
  // Per spooled bucket. A bucket with no more possible values than this is netted in the scan.
  uint32_t buffer_word_count = 0;
  std::vector<uint32_t> slice_indexes = {0};  // Of a sliced scan: the slices in which the series is counted.
};

struct SeriesScanParameters {
  std::vector<std::string> filters;
  std::vector<ScannedSeries> series;
  // If set, the scan reads the stored sample and keeps the rows whose position hashes to at most this.
  std::optional<uint64_t> sample_threshold;
};

// What a reducer knows of a series. The series of a round have one word count.
struct ReducedSeries {
  uint32_t first_partition = 0;
  uint32_t bucket_count = 0;
  std::vector<WordBounds> bounds;
  std::vector<Decimal> percentiles;  // Ascending.
  std::vector<BucketCount> counts;   // Empty unless an earlier round has summed them.
};

// The buckets [begin, end) of a series, in the output of the scan `stage`.
struct BucketRun {
  StageId stage = 0;
  uint32_t series_index = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Sizes are in sampled rows.
struct BucketPolicy {
  uint32_t max_bucket_count = 1;
  uint32_t max_spooled_count = 1;  // Approximate.
  uint64_t min_spooled_size = 1;
  bool spools_every_bucket = false;
  bool is_kept = false;  // Whether later batches use the layout for other records.
};

// The stage parameters of every round.
struct SeriesRoundParameters {
  std::vector<ReducedSeries> series;
  std::vector<BucketPolicy> policies;  // In the sample round, one per series.
};

// A task's parameters are a vector<BucketRun>, ascending. A task of the sample round reports one SeriesSample per run.
// Any other task reports a SelectionReport, with the counts of each series that lacks them and has a run at bucket 0.

struct SeriesSample {
  BucketLayout layout;
  // The sum of the widths of the gaps between its distinct values, which no encoding of spooled rows undercuts.
  uint64_t min_bit_count = 0;
  uint64_t spooled_row_count = 0;  // Of the sample.
};

// The first value within a task's runs whose cumulative net count reaches the ranks of percentiles [begin, end).
struct PercentileMatch {
  uint32_t series_index = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
  std::vector<Word> value;
};

struct SelectionReport {
  std::map<uint32_t, std::vector<BucketCount>> counts;
  std::vector<PercentileMatch> matches;
};

std::unique_ptr<ScanConsumer> create_series_scan(TaskContext& context);
Bytes choose_bucket_layouts(TaskContext& context);
Bytes select_percentiles(TaskContext& context);

// Returns the memory of one thread of a scan, less that of its series.
size_t get_scan_thread_memory_bytes(const Schema& schema, std::span<const std::string> filters, size_t word_count);
// The memory of one series in one thread, less that of its buckets.
inline constexpr size_t kSeriesMemoryBytes = 2 * kKiB;
// Returns the memory of one bucket in one thread, less its buffer. Includes its share of the parameters.
constexpr size_t get_bucket_memory_bytes(size_t word_count) { return 64 + 3 * word_count * sizeof(Word); }
// Returns the memory of a reducer, less its sorter and its buckets.
size_t get_reducer_memory_bytes(size_t word_count);
// Returns the most bytes that the matches of `percentile_count` percentiles take in a report.
constexpr size_t get_match_bytes(size_t percentile_count, size_t word_count) {
  return percentile_count * (4 * sizeof(uint32_t) + word_count * sizeof(Word));
}
// Returns the memory that a reducer sets aside for a report with `match_bytes`.
size_t get_report_memory_bytes(size_t match_bytes);
size_t get_report_memory_bytes(std::span<const ReducedSeries> series);
// Returns the bounds of the records in a reducer's sorter: the run's index, the value and its count.
std::vector<WordBounds> get_sorter_bounds(std::span<const ReducedSeries> series, size_t run_count);

}  // namespace tercet
