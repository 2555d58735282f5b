// The planner's model of a sort: ranges, sample, the memory of its parts, and cost.
#pragma once

#include "jobs/sort/ordered_windows.h"
#include "jobs/sort/scan_sizing.h"

namespace tercet {

// Below this size a filtered sort samples the records themselves, which takes a few milliseconds.
inline constexpr uint64_t kMaxScannedSampleRecordCount = 4'000'000;

class SortSizing {
 public:
  // `scanned_share` of the dataset remains after pruning.
  SortSizing(SortSpec spec, bool has_filter, double scanned_share, const DatasetProfile& dataset,
             const ClusterProfile& cluster);

  // Returns the smallest ClusterProfile::task_memory_bytes with which the sort runs. Below it, no other method applies.
  static size_t get_min_task_bytes(const SortSpec& spec, const Schema& schema);

  const SortSpec& get_spec() const { return spec_; }
  uint64_t get_record_count() const { return dataset_.record_count; }
  const RangePolicy& get_policy() const { return policy_; }
  const WindowSizing& get_window_sizing() const { return windows_; }
  // Returns whether the sort's order allows ordered windows, and its parts' tasks fit beside them.
  bool can_use_ordered_windows(const SortShape& shape) const;
  // Divides `window` into stages whose parts have rows of similar size, if the largest rows would make every task take
  // the memory of several threads.
  std::vector<KeyWindow> divide_by_row_size(const SortShape& shape, KeyWindow window) const;
  // Makes parts small enough for the sort to be divided evenly into key windows of `window_bytes`.
  void limit_part_size(double window_bytes);

  // Returns whether the segments' stored samples are too few to balance the ranges.
  bool needs_record_sample() const;
  SampledSort plan_sample(BlockKind source) const;
  // Returns the sort's weight when a sample round divides the limit on its reports.
  size_t count_splitter_shares() const;
  size_t get_splitter_stage_bytes() const;
  // Returns the stage of the tasks that sort the parts. `parameters` has the route stages, the spec and the first part.
  StageSpec plan_part_stage(PartParameters parameters, const SortShape& shape) const;
  // Returns whether the parts' tasks write their rows to disk again.
  bool is_spill_expected(const SortShape& shape) const;

  // The remaining methods assume that the filter selects every record.
  SortShape estimate_shape() const;
  bool is_spill_expected() const { return is_spill_expected(estimate_shape()); }
  JobEstimate estimate_job(uint32_t window_count) const;

 private:
  // Returns the row size in the region of the keys with the largest rows, which sizes every part's task.
  double estimate_max_row_bytes() const;
  // Returns the memory with which a part's task, and its output, leave room for the worker's other threads.
  size_t get_part_share_bytes(size_t thread_count) const;
  uint64_t count_max_sorter_rows() const;
  RouteBuffers get_route_buffers() const;
  double estimate_slice_row_count(size_t range_count) const;
  // Returns the number of runs in the whole cluster, each of which has one extent for each part.
  double estimate_run_count(double shuffle_bytes) const;
  size_t estimate_store_bytes(const SortShape& shape) const;
  // Returns the share of a part's input that its task writes to disk again.
  double estimate_spilled_share(const SortShape& shape) const;
  // Returns the rows of a part that fits the memory of `thread_count` threads. The result can be negative.
  double count_fitting_rows(size_t thread_count, uint64_t rows_per_range) const;
  uint64_t choose_rows_per_range() const;
  uint64_t choose_rows_per_part() const;
  uint32_t choose_part_thread_count(const SortShape& shape, double task_bytes) const;
  bool has_deferred_export() const;
  bool are_ordered_windows_faster() const;

  SortSpec spec_;
  bool has_filter_;
  DatasetProfile dataset_;  // Has only the schema, and the counts after pruning.
  ClusterProfile cluster_;
  WindowSizing windows_;
  bool has_storage_order_;
  size_t packed_row_bytes_;
  size_t sorter_row_bytes_;
  double encoded_row_bytes_;
  bool has_large_windows_;  // Whether the sort is expected to run in such windows; see WindowSizing.
  RangePolicy policy_;
};

}  // namespace tercet
