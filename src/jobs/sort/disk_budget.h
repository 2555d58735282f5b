#pragma once

#include <expected>

#include "jobs/sort/tasks.h"
#include "planning/disk_demand.h"

namespace tercet {

// The cluster's free disk space, and what the accepted sorts need of it.
class DiskBudget {
 public:
  DiskBudget(const ClusterProfile& cluster, double max_scratch_bytes)
      : free_bytes_(get_free_disk_bytes(cluster)), max_scratch_bytes_(max_scratch_bytes), cluster_(cluster) {}

  // Returns the size that the shuffle files of all open windows should not exceed.
  double get_window_bytes() const;
  // Returns the number of key windows for a shuffle of `shuffle_bytes`, at most kMaxWindowCount.
  uint32_t count_windows(double shuffle_bytes) const;
  // Accepts a sort whose shuffle, and output, take `shuffle_bytes`, or returns why it does not fit.
  std::expected<void, std::string> reserve_bytes(double shuffle_bytes, bool has_rank);
  // Returns the peak size of the temporary files of sorts whose shuffles add up to `shuffle_bytes`.
  double estimate_scratch_bytes(double shuffle_bytes) const;

 private:
  double free_bytes_;
  double max_scratch_bytes_;
  ClusterProfile cluster_;
  double output_bytes_ = 0;
  double deferred_bytes_ = 0;     // The part of `output_bytes_` that is deleted after the export.
  double min_scratch_bytes_ = 0;  // With which every accepted sort still runs.
};

}  // namespace tercet
