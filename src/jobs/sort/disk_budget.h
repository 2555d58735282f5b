#pragma once

#include <expected>

#include "jobs/sort/tasks.h"
#include "planning/disk_demand.h"

namespace tercet {

// Divides the free space that the ledger gave a plan between its sorts' outputs and their key windows. It is
// deterministic, since a replayed plan must choose the same windows.
class DiskBudget {
 public:
  DiskBudget(const ClusterProfile& cluster, double max_scratch_bytes)
      : max_scratch_bytes_(max_scratch_bytes), cluster_(cluster) {}

  // Returns the size that the shuffle files of all open windows should not exceed once every output is written.
  double get_window_bytes() const;
  // Returns that size for now: windows can also use the space of the outputs that later windows write.
  double get_current_window_bytes() const { return compute_window_bytes(unwritten_bytes_); }
  // Records the start of a window whose parts have `part_bytes`.
  void start_window(double part_bytes);
  // Returns the most key windows that a shuffle of `shuffle_bytes` needs, at most kMaxWindowCount.
  uint32_t count_windows(double shuffle_bytes) const;
  // Returns the share of the next shuffle at the end of each of its key windows. All its parts have `part_bytes`.
  std::vector<double> list_window_ends(double shuffle_bytes, double part_bytes) const;

  // The methods of this block are for a sort whose shuffle, and output, take `shuffle_bytes`.
  DiskDemand get_demand(double shuffle_bytes, bool has_rank) const;
  // Accepts the sort, or returns why it does not fit.
  std::expected<void, std::string> reserve_bytes(double shuffle_bytes, bool has_rank);
  void release_bytes(double shuffle_bytes, bool has_rank) { add_output(-shuffle_bytes, has_rank); }

  // Returns the peak size of the temporary files of sorts whose shuffles add up to `shuffle_bytes`.
  double estimate_scratch_bytes(double shuffle_bytes) const;

 private:
  double compute_window_bytes(double unwritten_bytes) const;
  double get_deferred_bytes(double shuffle_bytes, bool has_rank) const;
  void add_output(double shuffle_bytes, bool has_rank);

  double max_scratch_bytes_;
  ClusterProfile cluster_;
  double output_bytes_ = 0;
  double deferred_bytes_ = 0;     // The part of `output_bytes_` that is deleted after the export.
  double unwritten_bytes_ = 0;    // The part of the rest that no window has started to write.
  double min_scratch_bytes_ = 0;  // With which every accepted sort still runs.
};

// Returns the parts between two shares of a sort's bytes. Adjacent intervals give adjacent parts, which may be none.
KeyWindow select_parts_by_size(const SortShape& shape, double begin_share, double end_share);

}  // namespace tercet
