#pragma once

#include <functional>
#include <stop_token>

#include "base/types.h"

namespace tercet {

// Calls `function(thread_index)` on `thread_count` threads, one of them the caller's. After all have returned,
// rethrows the first exception.
void run_in_parallel(size_t thread_count, const std::function<void(size_t)>& function);

// Sleeps for `duration`; returns false at once if a stop is requested.
bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token);

// Makes the calling thread, and the threads that it starts, yield the CPU to latency-sensitive ones. Irreversible.
void lower_thread_priority();
// Like lower_thread_priority, for a thread that feeds a disk and so waits often: when it wakes up, it preempts a task
// instead of waiting for the end of that task's time slice. See journal/design/sort-output-timeline.md.
void set_writer_priority();
// Returns true after either function.
bool is_thread_priority_lowered();

// Returns the number of CPUs in this process's affinity mask.
size_t get_cpu_count();

}  // namespace tercet
