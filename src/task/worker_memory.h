#pragma once

#include <algorithm>

#include "base/types.h"

namespace tercet {

inline constexpr uint64_t kMinWorkerMemoryBytes = 32 * kMiB;
inline constexpr uint64_t kMaxParameterBytes = 16 * kMiB;

// How a worker divides its cap. The rest covers code, stacks and allocator overhead.
struct WorkerMemory {
  uint64_t server_bytes = 0;
  uint64_t client_bytes = 0;
  uint64_t storage_bytes = 0;
  uint64_t parameter_bytes = 0;
  uint64_t interactive_bytes = 0;
  uint64_t scan_bytes = 0;  // The read buffers of all scans.
  uint64_t task_bytes = 0;
};

// Returns the memory from which a worker serves shuffle files that bypass the page cache.
constexpr uint64_t get_fetch_buffer_bytes(uint64_t cap_bytes) {
  return std::min((cap_bytes - std::min(cap_bytes, 128 * kMiB)) / 32, 128 * kMiB);
}

constexpr WorkerMemory divide_worker_memory(uint64_t cap_bytes, uint32_t thread_count, bool has_tls = false) {
  WorkerMemory memory{
      // A worker of 64 GB keeps TLS connections to and from over 5,000 peers.
      .server_bytes = std::clamp(cap_bytes / 24, 2 * kMiB, std::clamp(cap_bytes / 96, 256 * kMiB, 1024 * kMiB)),
      .client_bytes = std::clamp(cap_bytes / 64, 512 * kKiB, std::clamp(cap_bytes / 384, 64 * kMiB, 256 * kMiB)),
      .storage_bytes = std::clamp(cap_bytes / 64, kMiB, 64 * kMiB),
      .parameter_bytes = std::clamp(cap_bytes / 64, kMiB, kMaxParameterBytes),
      .interactive_bytes = cap_bytes / 12,
      .scan_bytes = std::min((cap_bytes - std::min(cap_bytes, 64 * kMiB)) / 16, thread_count * (16 * kMiB))};
  // The resident part of OpenSSL.
  const uint64_t tls_bytes = has_tls ? 3 * kMiB : 0;
  const uint64_t overhead_bytes = 9 * kMiB + tls_bytes + cap_bytes / 32 + thread_count * (512 * kKiB);
  const uint64_t fixed_bytes = overhead_bytes + memory.server_bytes + memory.client_bytes + memory.storage_bytes +
                               memory.parameter_bytes + memory.interactive_bytes + memory.scan_bytes +
                               get_fetch_buffer_bytes(cap_bytes);
  memory.task_bytes = cap_bytes - std::min(cap_bytes, fixed_bytes);
  return memory;
}

}  // namespace tercet
