#include "planning/memory_cap.h"

#include "task/worker_memory.h"

namespace tercet {

uint64_t find_sufficient_cap(const ClusterProfile& cluster, uint64_t task_bytes, uint64_t parameter_bytes) {
  check_invariant(parameter_bytes <= kMaxParameterBytes, "no cap allows parameter_bytes={}", parameter_bytes);
  const auto divide_cap = [&](uint64_t cap_bytes) {
    return divide_worker_memory(cap_bytes, cluster.thread_count, cluster.has_tls);
  };
  // The batch's filter may have taken some of the task memory.
  const uint64_t total_task_bytes = divide_cap(cluster.memory_cap_bytes).task_bytes;
  task_bytes += total_task_bytes - std::min(total_task_bytes, cluster.task_memory_bytes);
  for (uint64_t cap_bytes = cluster.memory_cap_bytes / kMiB * kMiB;; cap_bytes += kMiB) {
    const WorkerMemory memory = divide_cap(cap_bytes);
    if (memory.task_bytes >= task_bytes && memory.parameter_bytes >= parameter_bytes) return cap_bytes;
  }
}

}  // namespace tercet
