#pragma once

#include <expected>

#include "jobs/sort/tasks.h"

namespace tercet {

// The cluster's free disk space, and what the accepted sorts need of it.
class DiskBudget {
 public:
  DiskBudget(double free_bytes, bool stores_output) : free_bytes_(free_bytes), stores_output_(stores_output) {}

  // Returns the size that the shuffle files of all open windows should not exceed.
  double get_window_bytes() const;
  // Returns the number of key windows for a shuffle of `shuffle_bytes`, at most kMaxWindowCount.
  uint32_t count_windows(double shuffle_bytes) const;
  // Accepts a sort whose shuffle, and output, take `shuffle_bytes`, or returns why it does not fit.
  std::expected<void, std::string> reserve_bytes(double shuffle_bytes);

 private:
  double free_bytes_;
  bool stores_output_;
  double output_bytes_ = 0;
  double min_scratch_bytes_ = 0;  // With which every accepted sort still runs.
};

}  // namespace tercet
