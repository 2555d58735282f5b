#pragma once

#include "planning/plan.h"

namespace tercet {

inline constexpr size_t kMaxSampleBytes = 512 * kMiB;  // In packed rows. One task receives a whole sample.

// Returns `cluster` with the memory limits of workers whose cap is `cap_bytes`.
ClusterProfile replace_memory_cap(ClusterProfile cluster, uint64_t cap_bytes);

// Returns the smallest cap, in whole MiB, under which the workers of `cluster` have `task_bytes` of task memory and
// accept `parameter_bytes`, which is at most kMaxParameterBytes.
uint64_t find_sufficient_cap(const ClusterProfile& cluster, uint64_t task_bytes, uint64_t parameter_bytes);

}  // namespace tercet
