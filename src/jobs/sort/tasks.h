// The four task functions of a sort, with their parameters and reports.
//
//   round 1   sample_records (scan)  ->  choose_splitters (one task per job)
//   round 2   route_records (scan)   ->  sort_part (one task per part)
#pragma once

#include "jobs/sort/range_policy.h"
#include "jobs/sort/sort_spec.h"
#include "sort/retraction_canceller.h"

namespace tercet {

// The sample is written in tiers, of which the splitter task reads as many as the filter's selectivity requires.
// Tiers 0 to t together hold each selected row of the source with probability tier_rates[t].
struct SampledSort {
  SortSpec spec;
  std::vector<double> tier_rates;
};

struct SampleParameters {
  BlockKind source = BlockKind::kSample;
  std::vector<SampledSort> sorts;
};

Bytes sample_records(TaskContext& context);
size_t get_sample_thread_bytes(const Schema& schema, const SampleParameters& parameters);

// A task's parameters.
struct SplitterParameters {
  StageId sample_stage = 0;
  SampledSort sort;
  uint32_t records_per_source_row = 1;
  RangePolicy policy;
  uint64_t max_splitter_bytes = 0;
};

struct SplitterReport {
  uint64_t estimated_row_count = 0;
  RangeCounts counts;
  Bytes splitters;
};

Bytes choose_splitters(TaskContext& context);
// Returns the task's memory apart from its sorter, which takes the rest.
size_t get_splitter_task_bytes(const SortSpec& spec, const RangePolicy& policy);

struct RoutedSort {
  SortSpec spec;
  RangeCounts counts;
  Bytes splitters;
  uint64_t buffer_row_count = 0;  // Per thread.
};

struct RouteParameters {
  std::vector<RoutedSort> sorts;
  bool sorts_slices = false;   // Sorted slices cost CPU time and encode in fewer bytes.
  bool is_prefetched = false;  // The first flushes are then small, and every flush is published.
};

// Partition p of the route stage holds the slices of part p, each tagged with its range within the part. A tag with
// kCountedTag marks one record followed by its insertion and retraction counts, to be summed over the range's slices.
inline constexpr uint32_t kCountedTag = uint32_t{1} << 31;
inline constexpr size_t kCountWordCount = 4;  // The two counts, the range's share, and the number of shares.
// Holds the RecordTotals of the selected records. The first part's task reads it.
inline constexpr uint32_t kTotalsPartition = uint32_t{1} << 30;

// Of records in the form of output records.
struct RecordTotals {
  uint64_t record_count = 0;
  uint64_t checksum = 0;

  // `block` holds sort records.
  void add_block(const SortSpec& spec, BlockView& block);
  void add_totals(const RecordTotals& other);
  bool operator==(const RecordTotals&) const = default;
};

Bytes route_records(TaskContext& context);
// Returns a thread's memory apart from its partition buffers.
size_t get_route_thread_bytes(const Schema& schema, std::span<const SortSpec> specs);

struct PartParameters {
  StageId route_stage = 0;
  SortSpec spec;
  uint32_t range_count = 0;  // Per part.
  uint64_t sorter_bytes = 0;
  uint64_t store_bytes = 0;  // Unused if range_count is 1.
};

struct PartReport {
  RecordTotals input;  // Of the whole job, in the first part's report.
  RecordTotals output;
  RecordTotals removed;  // Cancelled pairs and dropped retractions.
  UnmatchedRetractions unmatched;
  // Sort records; empty if the part is.
  std::vector<Word> first_record;
  std::vector<Word> last_record;
  uint64_t last_rank = 0;  // Within the part.
};

Bytes sort_part(TaskContext& context);
// Returns the partitions of the route stage that the task of `part` reads.
std::vector<PartitionRange> list_part_ranges(JobIndex job, uint32_t part);
// Returns the task's memory apart from its sorter and its store.
size_t get_part_task_bytes(const SortSpec& spec);
size_t get_max_part_report_size(const SortSpec& spec);

}  // namespace tercet
