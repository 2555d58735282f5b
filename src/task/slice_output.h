// The output of a scan that has a ScanSlicing.
#pragma once

#include <map>

#include "task/task.h"

namespace tercet {

// What a consumer writes to partition index i in slice s has the index i * slice_count + s.
struct SliceNumbering {
  uint32_t slice_count = 1;

  // Returns the partitions that hold a consumer's `partition`, for all slices.
  PartitionRange get_range(Partition partition) const {
    return {partition.job, partition.index * slice_count, (partition.index + 1) * slice_count};
  }
  Partition get_consumer_partition(Partition partition) const { return {partition.job, partition.index / slice_count}; }
  uint32_t get_slice_index(Partition partition) const { return partition.index % slice_count; }
};

// Record counts before any filter, by slice index and by the first time of a day or of its part.
using SliceCounts = std::map<uint32_t, std::map<Word, uint64_t>>;

// A slice has at most this many counts. If it has as many, the first includes all earlier times.
inline constexpr size_t kMaxSliceCountSize = 16'384;

void add_slice_count(std::map<Word, uint64_t>& counts, Word first_time, uint64_t record_count);
void write_slice_counts(const SliceCounts& counts, ChunkWriter& output);
// Returns the counts of `scan`, an input of the round that has ScanSlicing::count_boundaries.
SliceCounts read_slice_counts(TaskContext& context, StageId scan);

}  // namespace tercet
