#include "base/resource_meter.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <thread>
#include <utility>

#include "base/cpu_wait.h"

namespace tercet {
namespace {

// The interval doubles from the minimum, so that short tasks are sampled too.
constexpr Duration kMinSampleInterval = 2ms;
constexpr Duration kMaxSampleInterval = 64ms;
// The rest of a longer interval counts as idle, since the process was paused.
constexpr double kMaxSampleSeconds = 0.5;

struct MeterState {
  std::array<std::atomic<int>, 3> scope_counts{};  // By IoKind.
  std::mutex mutex;
  std::condition_variable task_condition;
  std::vector<int> task_thread_ids;
  ResourceTimes times;
};

// Never destroyed, because the sampling thread outlives static destructors.
MeterState& get_state() {
  static auto* const state = new MeterState;
  return *state;
}

std::atomic<int>& get_scope_count(IoKind kind) { return get_state().scope_counts[std::to_underlying(kind)]; }

// Divides one second among the resources. The CPUs get the share that is in use, and the rest goes to what the blocked
// threads wait for.
ResourceTimes sample_threads(const std::vector<int>& thread_ids, uint32_t thread_count) {
  const double runnable_count = std::ranges::count_if(thread_ids, is_thread_runnable);
  const double blocked_count = thread_ids.size() - runnable_count;
  // All workers serve each other, so this worker's disk stands in for those of its peers.
  const bool is_disk_busy = get_scope_count(IoKind::kDisk) > 0;
  const double network_count =
      std::min<double>(blocked_count, get_scope_count(IoKind::kTransfer) +
                                          (is_disk_busy ? 0 : get_scope_count(IoKind::kResponse).load()));
  // A task also waits for the disk through the threads that read ahead and write behind.
  const double disk_count = is_disk_busy ? blocked_count - network_count : 0;
  if (disk_count + network_count == 0) return {.cpu_seconds = runnable_count > 0 ? 1.0 : 0.0};
  const double cpu_share = std::min(runnable_count / thread_count, 1.0);
  const double thread_share = (1 - cpu_share) / (disk_count + network_count);
  return {cpu_share, thread_share * disk_count, thread_share * network_count};
}

void sample_until_idle(uint32_t thread_count) {
  MeterState& state = get_state();
  std::unique_lock lock(state.mutex);
  state.task_condition.wait(lock, [&] { return !state.task_thread_ids.empty(); });
  Clock::time_point sample_time = Clock::now();
  for (Duration interval = kMinSampleInterval; !state.task_thread_ids.empty();
       interval = std::min(2 * interval, kMaxSampleInterval)) {
    lock.unlock();
    std::this_thread::sleep_for(interval);
    lock.lock();
    const std::vector<int> thread_ids = state.task_thread_ids;
    lock.unlock();
    const ResourceTimes shares = sample_threads(thread_ids, thread_count);
    lock.lock();
    state.times.add_times(shares, std::min(get_seconds_since(sample_time), kMaxSampleSeconds));
    sample_time = Clock::now();
  }
}

}  // namespace

IoScope::IoScope(IoKind kind, bool is_enabled) {
  if (!is_enabled || (kind != IoKind::kDisk && CpuWaitMeter::get_thread_meter() == nullptr)) return;
  count_ = &get_scope_count(kind);
  ++*count_;
}

IoScope::~IoScope() {
  if (count_ != nullptr) --*count_;
}

void add_task_thread() {
  MeterState& state = get_state();
  {
    const std::scoped_lock lock(state.mutex);
    state.task_thread_ids.push_back(gettid());
  }
  state.task_condition.notify_one();
}

void remove_task_thread() {
  const std::scoped_lock lock(get_state().mutex);
  std::erase(get_state().task_thread_ids, gettid());
}

void start_resource_meter(uint32_t thread_count) {
  std::thread([thread_count] {
    while (true) {
      try {
        sample_until_idle(thread_count);
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(kMaxSampleInterval);
      }
    }
  }).detach();
}

ResourceTimes get_resource_times() {
  const std::scoped_lock lock(get_state().mutex);
  return get_state().times;
}

}  // namespace tercet
