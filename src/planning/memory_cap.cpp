#include "planning/memory_cap.h"

#include "task/worker_memory.h"

namespace tercet {

ClusterProfile replace_memory_cap(ClusterProfile cluster, uint64_t cap_bytes) {
  const auto divide_cap = [&](uint64_t size) {
    return divide_worker_memory(size, cluster.thread_count, cluster.has_tls);
  };
  // The batch's filter may have taken some of the task memory.
  const uint64_t total_task_bytes = divide_cap(cluster.memory_cap_bytes).task_bytes;
  const uint64_t filter_bytes = total_task_bytes - std::min(total_task_bytes, cluster.task_memory_bytes);
  const WorkerMemory memory = divide_cap(cap_bytes);
  cluster.memory_cap_bytes = cap_bytes;
  cluster.task_memory_bytes = memory.task_bytes - std::min(memory.task_bytes, filter_bytes);
  cluster.interactive_memory_bytes = memory.interactive_bytes - std::min(memory.interactive_bytes, filter_bytes);
  cluster.max_parameter_bytes = memory.parameter_bytes;
  return cluster;
}

uint64_t find_sufficient_cap(const ClusterProfile& cluster, uint64_t task_bytes, uint64_t parameter_bytes) {
  check_invariant(parameter_bytes <= kMaxParameterBytes, "no cap allows parameter_bytes={}", parameter_bytes);
  for (uint64_t cap_bytes = cluster.memory_cap_bytes / kMiB * kMiB;; cap_bytes += kMiB) {
    const ClusterProfile candidate = replace_memory_cap(cluster, cap_bytes);
    if (candidate.task_memory_bytes >= task_bytes && candidate.max_parameter_bytes >= parameter_bytes) return cap_bytes;
  }
}

}  // namespace tercet
