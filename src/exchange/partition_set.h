#pragma once

#include "task/chunk.h"

namespace tercet {

// `ranges` are ascending and disjoint.
inline bool overlaps_any(std::span<const PartitionRange> ranges, const PartitionRange& range) {
  const auto next =
      std::ranges::upper_bound(ranges, Partition{range.job, range.begin}, {},
                               [](const PartitionRange& other) { return Partition{other.job, other.end}; });
  return next != ranges.end() && next->job == range.job && std::max(next->begin, range.begin) < range.end;
}

inline bool contains_partition(std::span<const PartitionRange> ranges, Partition partition) {
  return overlaps_any(ranges, {partition.job, partition.index, partition.index + 1});
}

}  // namespace tercet
