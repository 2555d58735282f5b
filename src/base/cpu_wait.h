// Measures how long runnable threads wait for a CPU, and identifies the CPUs that they compete for.
#pragma once

#include <map>
#include <mutex>

#include "base/types.h"

namespace tercet {

// Equal for processes that have the same host, affinity mask, cgroup and nice value.
uint64_t read_cpu_pool_id();
// Returns whether a thread of this process runs or waits for a CPU.
bool is_thread_runnable(int thread_id);

// The run queue delay of one task. Thread-safe.
class CpuWaitMeter {
 public:
  // Adds the calling thread, which must be new, to `meter` unless that is null. run_in_parallel passes the meter on.
  class ThreadScope {
   public:
    explicit ThreadScope(CpuWaitMeter* meter);
    ThreadScope(const ThreadScope&) = delete;
    ThreadScope& operator=(const ThreadScope&) = delete;
    ~ThreadScope();

   private:
    CpuWaitMeter* meter_;
  };

  // Returns the meter of the calling thread, or null.
  static CpuWaitMeter* get_thread_meter();
  // Returns the part of the task's `run_seconds` in which a thread waited. Both it and the rest only grow.
  double measure_wait_seconds(double run_seconds);

 private:
  struct ThreadSample {
    uint64_t cpu_nanoseconds = 0;
    double wait_seconds = 0;
    bool is_runnable = false;
  };
  static ThreadSample read_thread_sample(int thread_id, const ThreadSample& previous, double interval_seconds);

  std::mutex mutex_;
  std::map<int, ThreadSample> samples_;  // By thread ID.
  double sampled_run_seconds_ = 0;
  double wait_seconds_ = 0;
  double unreported_seconds_ = 0;
};

}  // namespace tercet
