// The threads and memory of a sort's two scans.
#pragma once

#include "jobs/sort/tasks.h"

namespace tercet {

// The codec has a cost per slice, so a partition buffer should give each range this many rows at a time.
inline constexpr uint64_t kPreferredSliceRowCount = 768;
inline constexpr uint64_t kMinRowsPerThread = 65536;

// The run buffer of a window of ordered segments, relative to the mean worker's output.
inline constexpr double kWindowBufferMargin = 1.35;
// The partition buffers of such a window take at most this share of the task memory.
inline constexpr double kWindowPartitionShare = 0.05;

// What a thread of a routing scan needs besides its partition buffers.
inline constexpr size_t kScanThreadBytes = 3 * kMiB;

// Returns the most threads of a window's scan.
uint32_t choose_window_thread_count(const ClusterProfile& cluster);

// The buffers of one worker's routing scan, if its input is large.
struct RouteBuffers {
  size_t partition_bytes = 0;  // Of all threads.
  size_t run_bytes = 0;        // If 0, each thread writes its own file.
};

// `fixed_bytes` is what the scan needs besides.
RouteBuffers choose_route_buffers(size_t fixed_bytes, const ClusterProfile& cluster);

constexpr uint32_t get_records_per_source_row(BlockKind source) {
  return source == BlockKind::kSample ? kSampleInterval : 1;
}

// The plan_*_stage functions return nullopt if the sorts do not fit a worker together.
std::optional<StageSpec> plan_sample_stage(SampleParameters parameters, const DatasetProfile& dataset,
                                           const ClusterProfile& cluster);
// Chooses each sort's buffer_row_count.
std::optional<StageSpec> plan_route_stage(std::vector<RoutedSort> sorts, bool may_stay_in_memory,
                                          const DatasetProfile& dataset, const ClusterProfile& cluster,
                                          RouteInput input = {});

// Removes the last tiers of filtered sorts until all workers' samples fit `max_bytes`. The first tier always stays.
void limit_sample_size(SampleParameters& parameters, double max_bytes, const DatasetProfile& dataset,
                       const ClusterProfile& cluster);

}  // namespace tercet
