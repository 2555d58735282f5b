#pragma once

#include "planning/plan.h"

namespace tercet {

inline constexpr size_t kMaxSampleBytes = 512 * kMiB;  // In packed rows. One task receives a whole sample.

// Returns `cluster` with the memory limits of workers whose cap is `cap_bytes`.
ClusterProfile replace_memory_cap(ClusterProfile cluster, uint64_t cap_bytes);

// Returns the smallest cap, in whole MiB, under which the workers of `cluster` have `task_bytes` of task memory and
// accept `parameter_bytes`, which is at most kMaxParameterBytes.
uint64_t find_sufficient_cap(const ClusterProfile& cluster, uint64_t task_bytes, uint64_t parameter_bytes);

// Returns whether a dataset of `stored_bytes` is so large that saving a scan of it is worth some CPU time.
inline bool exceeds_worker_memory(uint64_t stored_bytes, const ClusterProfile& cluster) {
  return stored_bytes > cluster.task_memory_bytes * cluster.worker_count / 2;
}

}  // namespace tercet
