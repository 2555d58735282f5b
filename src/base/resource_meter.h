// Samples what this process's task threads wait for. See journal/design/limiting-resource.md. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/resource_times.h"

namespace tercet {

enum class IoKind : uint8_t {
  kDisk,
  kTransfer,  // Bytes are on their way to or from a peer.
  kResponse,  // A peer has not begun to answer, because of its disk or the network.
};

// Marks a call that may block. The network kinds count only in a task's thread.
class IoScope {
 public:
  explicit IoScope(IoKind kind, bool is_enabled = true);
  IoScope(const IoScope&) = delete;
  IoScope& operator=(const IoScope&) = delete;
  ~IoScope();

 private:
  std::atomic<int>* count_ = nullptr;
};

// Both apply to the calling thread.
void add_task_thread();
void remove_task_thread();

// Starts a thread that lives as long as the process, and sleeps while no task runs. `thread_count` runnable task
// threads saturate the worker's CPUs.
void start_resource_meter(uint32_t thread_count);
// Returns the totals since start_resource_meter.
ResourceTimes get_resource_times();

}  // namespace tercet
