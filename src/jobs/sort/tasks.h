// The four task functions of a sort, with their parameters and reports.
//
//   round 1   the sample scan   ->  choose_splitters (one task per sort)
//   round 2   the routing scan  ->  sort_part (one task per part)
#pragma once

#include "jobs/sort/range_policy.h"
#include "jobs/sort/sort_spec.h"
#include "sort/retraction_canceller.h"
#include "task/scan_consumer.h"
#include "task/window_scan.h"

namespace tercet {

inline constexpr uint32_t kMaxSampleTierCount = 3;
inline constexpr uint32_t kSamplePartitionsPerJob = 2 * kMaxSampleTierCount;

// The sample is written in tiers, of which the splitter task reads as many as the filter's selectivity requires.
// Tiers 0 to t together hold each selected row of the source with probability tier_rates[t].
struct SampledSort {
  SortSpec spec;
  std::vector<double> tier_rates;

  Partition get_partition(uint32_t tier) const;
};

struct SampleParameters {
  BlockKind source = BlockKind::kSample;
  std::vector<SampledSort> sorts;
  RunBufferOptions run_buffer;
};

std::unique_ptr<ScanConsumer> create_sample_consumer(TaskContext& context);
size_t get_sample_thread_bytes(const Schema& schema, const SampleParameters& parameters);

// A task's parameters.
struct SplitterParameters {
  StageId sample_stage = 0;
  SampledSort sort;
  uint32_t records_per_source_row = 1;
  RangePolicy policy;
  uint64_t max_splitter_bytes = 0;
};

// The parts [first_part, end_part) of a sort, which one stage sorts.
struct KeyWindow {
  uint32_t first_part = 0;
  uint32_t end_part = 0;

  uint32_t get_part_count() const { return end_part - first_part; }
  KeyWindow select_share(uint32_t index, uint32_t count) const {
    return {first_part + get_part_count() * index / count, first_part + get_part_count() * (index + 1) / count};
  }
};

inline constexpr size_t kMaxRegionCount = 64;

// The encoded bytes per row in a *region*: one of up to kMaxRegionCount equal shares of the sorted sample.
struct RegionRowBytes {
  double mean = 0;
  double maximum = 0;
};

// What the sample shows of a sort's records.
struct SortShape {
  uint64_t row_count = 0;
  uint64_t sample_count = 0;
  // Encoded bytes per row: over all keys, and in the region of the keys where rows are the largest.
  double mean_row_bytes = 0;
  double max_row_bytes = 0;
  RangeCounts counts;
  std::vector<RegionRowBytes> regions;  // Empty if the rows' sizes are taken to be equal.

  // Returns the shape with the row sizes of the parts of `window`.
  SortShape select_row_bytes(KeyWindow window) const;
  double estimate_window_bytes(KeyWindow window) const {
    return static_cast<double>(select_row_bytes(window).estimate_part_bytes()) * window.get_part_count();
  }
  uint64_t estimate_part_bytes() const {
    return static_cast<uint64_t>(static_cast<double>(row_count) * mean_row_bytes / counts.part_count);
  }
};

struct SplitterReport {
  SortShape shape;
  Bytes splitters;
};

Bytes choose_splitters(TaskContext& context);
// Returns the task's memory apart from its sorter, which takes the rest.
size_t get_splitter_task_bytes(const SortSpec& spec, const RangePolicy& policy);

inline constexpr uint32_t kMaxWindowCount = 16;

struct RoutedSort {
  SortSpec spec;
  SortShape shape;
  Bytes splitters;
  KeyWindow window;
  uint64_t buffer_row_count = 0;  // Per thread.
  // `splitters` omits those of this many of the first and of the last ranges.
  uint32_t leading_omitted_count = 0;
  uint32_t trailing_omitted_count = 0;
  // A scan of ordered segments adds to the totals only the rows whose keys are at least the first prefix and below the
  // second, since the scans of adjacent windows overlap. An empty prefix is no bound.
  std::vector<Word> first_counted_key;
  std::vector<Word> end_counted_key;
  // If not empty, the scan routes only these ascending parts of the window, and counts no totals.
  std::vector<uint32_t> selected_parts;

  size_t get_tree_range_count() const {
    return shape.counts.get_range_count() - leading_omitted_count - trailing_omitted_count;
  }
  size_t get_window_range_count() const { return size_t{window.get_part_count()} * shape.counts.ranges_per_part; }
  double estimate_window_row_count() const {
    const size_t part_count = selected_parts.empty() ? window.get_part_count() : selected_parts.size();
    return static_cast<double>(shape.row_count) * static_cast<double>(part_count) / shape.counts.part_count;
  }
  bool routes_part(uint32_t part) const {
    return part >= window.first_part && part < window.end_part &&
           (selected_parts.empty() || std::ranges::binary_search(selected_parts, part));
  }
};

// The rows that a routing scan reads; see ScanDeclaration.
struct RouteInput {
  SegmentSelection segments = SegmentSelection::kAll;
  std::vector<uint32_t> sort_key_words;
  SortKeyRange range;
  uint64_t boundary_cache_bytes = 0;
  // The planner's estimates.
  double row_share = 1;   // Of the rows of the sorts' windows.
  double read_bytes = 0;  // Like `read_count` and `run_count`, only with SegmentSelection::kOrdered.
  double read_count = 0;
  double run_count = 0;
};

struct RouteParameters {
  std::vector<RoutedSort> sorts;
  RunBufferOptions run_buffer;
  RouteInput input;
};

// Partition p of the route stage holds the slices of part p, each tagged with its range within the part. A tag with
// kCountedTag marks one record followed by its insertion and retraction counts, to be summed over the range's slices.
inline constexpr uint32_t kCountedTag = uint32_t{1} << 31;
inline constexpr size_t kCountWordCount = 4;  // The two counts, the range's share, and the number of shares.
// Partition kTotalsPartition + p, where p is a window's first part, holds RecordTotals for each output. Those of all
// windows add up to the sort's input.
inline constexpr uint32_t kTotalsPartition = uint32_t{1} << 30;

// Returns the partitions of the route stage that belong to the parts of `window`.
std::vector<PartitionRange> list_window_partitions(const SortSpec& spec, KeyWindow window);

// Of records in the form of output records.
struct RecordTotals {
  uint64_t record_count = 0;  // Includes retractions.
  uint64_t retraction_count = 0;
  uint64_t checksum = 0;

  // `block` holds sort records.
  void add_block(const SortSpec& spec, BlockView& block);
  void add_totals(const RecordTotals& other);
  bool operator==(const RecordTotals&) const = default;
};

std::unique_ptr<ScanConsumer> create_route_consumer(TaskContext& context);
// Returns a thread's memory apart from its routers.
size_t get_route_thread_bytes(const Schema& schema, std::span<const SortSpec> specs);
// Returns the memory of one thread's router for one sort, apart from its buffer_row_count rows.
size_t get_router_bytes(const SortSpec& spec, size_t range_count);

// A stage's parameters. A task has none, or in a recovery the KeyWindow of its one part.
struct PartParameters {
  std::vector<StageId> route_stages;  // Each has some of the rows.
  SortSpec spec;
  uint32_t first_part = 0;
  uint32_t range_count = 0;   // Per part.
  uint64_t sorter_bytes = 0;  // Per thread.
  uint64_t store_bytes = 0;   // If 0, the part is one range that goes straight to one sorter.
  // If not 0, the part arrives as one range, which the task divides into this many.
  uint32_t refined_range_count = 0;
  uint64_t expected_row_count = 0;  // Per part.
  uint64_t dictionary_bytes = 0;    // For the Parquet pages of all outputs.
};

// A task reports one for each output.
struct PartReport {
  RecordTotals input;  // See kTotalsPartition.
  RecordTotals output;
  RecordTotals removed;  // Cancelled pairs and dropped retractions.
  UnmatchedRetractions unmatched;
  // Sort records; empty if the part is.
  std::vector<Word> first_record;
  std::vector<Word> last_record;
  uint64_t last_rank = 0;        // Within the part.
  uint32_t partition_count = 0;  // The part's distinct values of `partition_by`. It saturates.
};

Bytes sort_part(TaskContext& context);
// Returns the task's memory apart from its store and its sorters.
size_t get_part_task_bytes(const Schema& schema, const SortSpec& spec, size_t thread_count, size_t refined_range_count);
size_t get_max_part_report_size(const SortSpec& spec);

}  // namespace tercet
