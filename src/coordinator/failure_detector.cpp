#include "coordinator/failure_detector.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/failpoint.h"

namespace tercet {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

// After its connection closes, a worker that is alive polls again within this time.
constexpr Duration kReconnectTimeout = 300ms;
// Covers the leader's tick interval.
constexpr Duration kDelayTolerance = 100ms;
// These limit the influence of a process that resumes after a pause. A large cluster averages more heartbeats, so each
// may count for more.
constexpr double kMaxCheckDelaySeconds = 2;
constexpr double kMaxMeanStepSeconds = 0.25;
constexpr double kMaxHeartbeatDelaySeconds = 8;
constexpr double kMinAveragedSampleCount = 8;
// The latest of many workers is several times as late as their mean.
constexpr double kExtensionFactor = 8;
constexpr double kPeakHalfLifeSeconds = 2;
// A heartbeat can wait for a lock of a preempted task thread. With its low priority, that thread waits for about this
// long per thread in its CPU's run queue, while all other heartbeats are on time.
constexpr double kSecondsPerQueuedThread = 0.5;
constexpr double kMaxRunQueueLength = 16;
constexpr double kRunQueueHalfLifeSeconds = 0.25;

double get_delay_seconds(Clock::duration excess, double max_seconds) {
  return std::clamp(FractionalSeconds(excess - kDelayTolerance).count(), 0.0, max_seconds);
}

}  // namespace

double read_run_queue_length() {
  static const auto cpu_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  double load_average = 0;
  uint32_t runnable_count = 0;
  std::ifstream("/proc/loadavg") >> load_average >> load_average >> load_average >> runnable_count;
  return std::max(runnable_count / cpu_count - 1, 0.0);
}

uint64_t FailureDetector::record_heartbeat(WorkerId id, Clock::time_point now) {
  Contact& contact = contacts_.try_emplace(id, now).first->second;
  const double sample_count = std::max(static_cast<double>(contacts_.size()) / 4, kMinAveragedSampleCount);
  const double delay_seconds =
      get_delay_seconds(now - contact.heartbeat_time - kHeartbeatInterval,
                        std::min(sample_count * kMaxMeanStepSeconds, kMaxHeartbeatDelaySeconds));
  mean_delay_seconds_ += (delay_seconds - mean_delay_seconds_) / sample_count;
  peak_delay_seconds_ = std::max(peak_delay_seconds_, mean_delay_seconds_);
  contact = {now, {}, ++heartbeat_count_};
  return heartbeat_count_;
}

void FailureDetector::record_disconnect(WorkerId id, uint64_t heartbeat_number, Clock::time_point now) {
  const auto contact = contacts_.find(id);
  if (contact != contacts_.end() && contact->second.heartbeat_number == heartbeat_number) {
    contact->second.disconnect_time = now;
  }
}

void FailureDetector::record_check(Clock::time_point now, double run_queue_length) {
  const Clock::duration gap = now - std::exchange(check_time_, now);
  const double decay_factor = std::exp2(-FractionalSeconds(gap).count() / kPeakHalfLifeSeconds);
  peak_delay_seconds_ = std::max(peak_delay_seconds_ * decay_factor, get_delay_seconds(gap, kMaxCheckDelaySeconds));
  peak_run_queue_length_ *= std::exp2(-FractionalSeconds(gap).count() / kRunQueueHalfLifeSeconds);
  peak_run_queue_length_ = std::clamp(run_queue_length, peak_run_queue_length_, kMaxRunQueueLength);
  if (evaluate_failpoint("membership.extend_timeout")) peak_delay_seconds_ = kMaxHeartbeatDelaySeconds;
  if (gap <= kHeartbeatInterval) return;
  // This process was stalled, and the workers' heartbeats are still queued.
  for (auto& [id, contact] : contacts_) {
    contact.heartbeat_time += gap;
    if (contact.disconnect_time) *contact.disconnect_time += gap;
  }
}

bool FailureDetector::has_failed(WorkerId id) const {
  const auto entry = contacts_.find(id);
  if (entry == contacts_.end()) return true;
  const auto& [heartbeat_time, disconnect_time, heartbeat_number] = entry->second;
  return check_time_ - heartbeat_time > get_timeout() ||
         (disconnect_time && check_time_ - *disconnect_time > kReconnectTimeout + get_extension());
}

Duration FailureDetector::get_extension() const {
  const FractionalSeconds extension(
      std::max(kExtensionFactor * peak_delay_seconds_, kSecondsPerQueuedThread * peak_run_queue_length_));
  return std::chrono::duration_cast<Duration>(extension);
}

}  // namespace tercet
