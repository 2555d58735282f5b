// The planner's model of a sort: memory, ranges, sample and cost, from the profiles alone.
#pragma once

#include "jobs/sort/tasks.h"

namespace tercet {

class SortSizing {
 public:
  SortSizing(SortSpec spec, const DatasetProfile& dataset, const ClusterProfile& cluster);

  // Returns the smallest ClusterProfile::task_memory_bytes with which the sort runs. Below it, no other method applies.
  static size_t get_min_task_bytes(const SortSpec& spec, const Schema& schema);

  const RangePolicy& get_policy() const { return policy_; }
  // Returns the size of `row_count` records in the shuffle.
  double estimate_shuffle_bytes(uint64_t row_count) const;
  // Returns whether the segments' stored samples are too few to balance the ranges.
  bool needs_record_sample() const;
  SampledSort plan_sample(BlockKind source) const;
  size_t get_splitter_stage_bytes() const;
  // Returns the stage of the tasks that sort the parts.
  StageSpec plan_part_stage(StageId route_stage, RangeCounts counts, uint64_t row_count) const;
  // Assumes that the filter selects every record.
  JobEstimate estimate_job() const;

 private:
  uint64_t choose_rows_per_range(uint64_t sorter_row_count) const;

  SortSpec spec_;
  Schema schema_;
  uint64_t record_count_;
  double stored_bytes_;
  ClusterProfile cluster_;
  size_t routing_stride_;
  size_t sorter_bytes_per_row_;
  double encoded_bytes_per_row_;
  size_t part_buffer_bytes_;  // What a part's sorter and store may share.
  RangePolicy policy_;
};

constexpr uint32_t get_records_per_source_row(BlockKind source) {
  return source == BlockKind::kSample ? kSampleInterval : 1;
}

// Returns nullopt if the sorts do not fit a worker together.
std::optional<StageSpec> plan_sample_stage(const SampleParameters& parameters, const DatasetProfile& dataset,
                                           const ClusterProfile& cluster);
// Divides the buffer memory in proportion to `row_counts`, one per sort. Returns nullopt if the sorts do not fit a
// worker together.
std::optional<StageSpec> plan_route_stage(RouteParameters parameters, std::span<const uint64_t> row_counts,
                                          uint64_t scanned_row_count, const Schema& schema,
                                          const ClusterProfile& cluster);

}  // namespace tercet
