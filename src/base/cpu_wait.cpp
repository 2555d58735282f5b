#include "base/cpu_wait.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/file_system_id.h"
#include "base/format.h"
#include "base/hash.h"
#include "base/resource_meter.h"

namespace tercet {
namespace {

constexpr double kMinSampleIntervalSeconds = 0.01;
// The kernel reports a wait when it ends, so it can exceed this share of a sample's interval.
constexpr double kMaxWaitShare = 0.99;
// Up to this much of the excess is carried over to later samples.
constexpr double kMaxUnreportedSeconds = 1;

thread_local CpuWaitMeter* thread_meter = nullptr;

// Returns "" if `path` is unreadable, as without a free file descriptor.
std::string read_proc_text(const std::string& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

}  // namespace

uint64_t read_cpu_pool_id() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  struct stat cgroup_namespace{};
  stat("/proc/self/ns/cgroup", &cgroup_namespace);
  const std::string identity = format_text("{} {} {} {}", get_boot_id(), getpriority(PRIO_PROCESS, 0),
                                           cgroup_namespace.st_ino, read_proc_text("/proc/self/cgroup"));
  return hash_bytes({reinterpret_cast<const uint8_t*>(&cpus), sizeof(cpus)}, hash_bytes(view_bytes(identity)));
}

bool is_thread_runnable(int thread_id) {
  return read_proc_text(format_text("/proc/self/task/{}/stat", thread_id)).contains(") R ");
}

CpuWaitMeter::ThreadScope::ThreadScope(CpuWaitMeter* meter) : meter_(meter) {
  if (meter == nullptr) return;
  add_task_thread();
  const std::scoped_lock lock(meter->mutex_);
  meter->samples_[gettid()] = {};
  thread_meter = meter;
}

CpuWaitMeter::ThreadScope::~ThreadScope() {
  if (meter_ == nullptr) return;
  remove_task_thread();
  const std::scoped_lock lock(meter_->mutex_);
  meter_->samples_.erase(gettid());
  thread_meter = nullptr;
}

CpuWaitMeter* CpuWaitMeter::get_thread_meter() { return thread_meter; }

CpuWaitMeter::ThreadSample CpuWaitMeter::read_thread_sample(int thread_id, const ThreadSample& previous,
                                                            double interval_seconds) {
  const std::string path = format_text("/proc/self/task/{}/schedstat", thread_id);
  ThreadSample sample = previous;
  uint64_t wait_nanoseconds = 0;
  if (!(std::ifstream(path) >> sample.cpu_nanoseconds >> wait_nanoseconds)) return previous;
  sample.is_runnable = is_thread_runnable(thread_id);
  // `wait_nanoseconds` omits a wait that has not ended.
  if (previous.is_runnable && sample.is_runnable && sample.cpu_nanoseconds == previous.cpu_nanoseconds) {
    sample.wait_seconds += interval_seconds;
  }
  sample.wait_seconds = std::max(sample.wait_seconds, 1e-9 * static_cast<double>(wait_nanoseconds));
  return sample;
}

double CpuWaitMeter::measure_wait_seconds(double run_seconds) {
  const std::scoped_lock lock(mutex_);
  const double interval_seconds = run_seconds - sampled_run_seconds_;
  if (interval_seconds < kMinSampleIntervalSeconds) return wait_seconds_;
  sampled_run_seconds_ = run_seconds;
  double max_increase = 0;
  for (auto& [thread_id, sample] : samples_) {
    const double previous_seconds = sample.wait_seconds;
    sample = read_thread_sample(thread_id, sample, interval_seconds);
    max_increase = std::max(max_increase, sample.wait_seconds - previous_seconds);
  }
  const double pending_seconds = unreported_seconds_ + max_increase;
  const double added_seconds = std::min(pending_seconds, kMaxWaitShare * interval_seconds);
  unreported_seconds_ = std::min(pending_seconds - added_seconds, kMaxUnreportedSeconds);
  return wait_seconds_ += added_seconds;
}

}  // namespace tercet
