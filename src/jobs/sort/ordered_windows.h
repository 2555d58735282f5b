// Key windows that each read only their own rows of the ordered segments, and whose shuffles stay in memory.
// journal/design/ordered-key-windows.md has the measurements.
#pragma once

#include "jobs/sort/storage_order.h"

namespace tercet {

// The size and the cost of such windows on one dataset and cluster.
class WindowSizing {
 public:
  // `scanned_share` of the dataset remains after pruning.
  WindowSizing(const DatasetProfile& dataset, const ClusterProfile& cluster, double scanned_share);

  // Returns the size of one window's shuffle on all workers; 0 if their memory is too small.
  double get_window_bytes() const { return window_bytes_; }
  // Returns how many windows are in memory at once: one is scanned while the others are sorted and exported.
  size_t get_open_window_count() const { return open_window_count_; }
  // Returns whether a window takes each worker seconds. Its parts then have several threads.
  bool has_large_windows() const { return has_large_windows_; }
  // Returns the task memory that the open windows leave to the parts' tasks.
  size_t get_part_memory_bytes() const;
  double get_ordered_share() const { return ordered_share_; }
  uint32_t count_windows(double shuffle_bytes) const;
  // Describes a scan of `row_share` of the ordered rows, which lie in `run_share` of the sorted runs.
  RouteInput describe_input(SortKeyRange range, double row_share, double run_share) const;
  // Returns whether the windows take less disk time than shuffle files and `scan_share` of a whole scan.
  bool is_faster_than_scratch(double shuffle_bytes, double scan_share, double run_share = 1) const;

 private:
  ClusterProfile cluster_;
  std::vector<uint32_t> sort_key_words_;
  size_t word_count_;
  double ordered_share_;
  // The counts and `stored_bytes_` are of the ordered segments that remain after pruning.
  double record_count_;
  double stored_bytes_;
  double run_count_;
  double boundary_bytes_;  // What a worker's cache needs to prevent all repeated reads.
  bool has_large_windows_;
  size_t open_window_count_;
  double cache_bytes_;
  double window_bytes_;
};

// Returns the windows, each with the parts of every sort, which may be none. A window exceeds `window_bytes` only if
// one part does, or the rows that are equal in the words that all `orders` share with the segments.
std::vector<std::vector<KeyWindow>> divide_into_windows(std::span<const StorageOrder> orders, double window_bytes);

// Returns the smallest range that holds both.
SortKeyRange merge_key_ranges(const SortKeyRange& left, const SortKeyRange& right);

}  // namespace tercet
