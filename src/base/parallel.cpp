#include "base/parallel.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/cpu_wait.h"

namespace tercet {
namespace {

// A thread that wakes up preempts one with a longer time slice (Linux 6.12; earlier kernels ignore the slice).
constexpr std::chrono::nanoseconds kLoweredTimeSlice = 30ms;
constexpr int kLoweredNiceValue = 10;  // Leaves about a tenth of a contested CPU.
// Between those of a task and of an interactive thread.
constexpr std::chrono::nanoseconds kWriterTimeSlice = 6ms;
constexpr int kWriterNiceValue = 5;

thread_local bool is_writer_thread = false;

// Never lowers the nice value, which would need a privilege. If the call is denied, only latency suffers.
void set_thread_scheduling(uint32_t policy, int min_nice_value, std::chrono::nanoseconds time_slice) {
  struct {  // The kernel's sched_attr, whose header conflicts with glibc's.
    uint32_t size = 48;
    uint32_t policy = 0;
    uint64_t flags = 0;
    int32_t nice_value = 0;
    uint32_t real_time_priority = 0;
    std::chrono::nanoseconds time_slice;
    uint64_t deadline = 0;
    uint64_t period = 0;
  } attributes{
      .policy = policy, .nice_value = std::max(getpriority(PRIO_PROCESS, 0), min_nice_value), .time_slice = time_slice};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void run_in_parallel(size_t thread_count, const std::function<void(size_t)>& function) {
  std::mutex mutex;
  std::exception_ptr first_exception;
  CpuWaitMeter* const meter = CpuWaitMeter::get_thread_meter();
  const auto run_thread = [&](size_t thread_index) {
    try {
      const CpuWaitMeter::ThreadScope scope(thread_index == 0 ? nullptr : meter);
      function(thread_index);
    } catch (...) {
      const std::scoped_lock lock(mutex);
      if (!first_exception) first_exception = std::current_exception();
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t index = 1; index < thread_count; ++index) threads.emplace_back(run_thread, index);
    if (thread_count > 0) run_thread(0);
  }
  if (first_exception) std::rethrow_exception(first_exception);
}

bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

void lower_thread_priority() { set_thread_scheduling(SCHED_BATCH, kLoweredNiceValue, kLoweredTimeSlice); }

void set_writer_priority() {
  is_writer_thread = true;
  set_thread_scheduling(SCHED_OTHER, kWriterNiceValue, kWriterTimeSlice);
}

bool is_thread_priority_lowered() { return is_writer_thread || sched_getscheduler(0) == SCHED_BATCH; }

size_t get_cpu_count() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : std::thread::hardware_concurrency();
}

}  // namespace tercet
