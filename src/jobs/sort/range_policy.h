// How many parts, ranges and samples a sort has. The number of selected records is known only after sampling, so the
// planner fixes a policy and the splitter task applies it.
#pragma once

#include "base/types.h"

namespace tercet {

inline constexpr uint64_t kMinPartRowCount = 2048;

struct RangeCounts {
  uint32_t part_count = 1;
  uint32_t ranges_per_part = 1;

  size_t get_range_count() const { return size_t{part_count} * ranges_per_part; }
};

struct RangePolicy {
  uint32_t worker_count = 0;
  uint32_t slot_count = 0;  // The reducers that the cluster runs at once.
  uint32_t max_part_count = 0;
  uint32_t max_range_count = 0;
  uint32_t max_ranges_per_part = 0;
  uint32_t min_ranges_per_worker = 1;  // Takes precedence over max_ranges_per_part.
  uint64_t rows_per_range = 0;
  uint64_t rows_per_part = 0;
  uint64_t rows_per_memory_cap = 0;  // What a worker may receive even if that is more than twice the mean.
  uint64_t max_sample_count = 0;
  // Each part costs a request to every worker, which its rows must outweigh.
  uint64_t min_rows_per_request = 1024;
  bool extends_export = false;  // See SortSpec.

  RangeCounts choose_range_counts(uint64_t row_count) const;
  // Returns the same ranges in the fewest parts from `part_count` on, or in as many as the limits allow.
  RangeCounts divide_parts(RangeCounts counts, uint64_t row_count, uint64_t part_count) const;
  uint64_t count_required_samples(uint64_t row_count) const;
  uint64_t choose_sample_count(uint64_t row_count) const;
};

}  // namespace tercet
