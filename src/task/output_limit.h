#pragma once

#include <algorithm>

#include "base/types.h"

namespace tercet {

// Returns how many scan outputs one round may read, and how many of one batch may wait for their rounds. Each keeps
// about 32 KiB of a worker's heap, outside every task's budget.
constexpr size_t get_max_scan_output_count(uint64_t task_memory_bytes) {
  return std::clamp<size_t>(task_memory_bytes / (384 * kKiB), 16, 128);
}

}  // namespace tercet
