#pragma once

#include "protocol/worker_protocol.h"

namespace tercet {

// Sets how often workers poll, and how soon a silent one is suspect. While the workers of a large cluster keep failing,
// silence more probably means a fault, and each undetected one blocks all readers, so both times shrink. Reads no
// clock.
class PollPolicy {
 public:
  // Simultaneous disconnections, as of a rack, count as one.
  void record_disconnect(Clock::time_point now) {
    if (last_disconnect_time_ && now - *last_disconnect_time_ < kMinFaultGap) return;
    if (last_disconnect_time_ && now - *last_disconnect_time_ < kChurnDuration) churn_end_time_ = now + kChurnDuration;
    last_disconnect_time_ = now;
  }

  // `run_queue_length` is that of read_run_queue_length.
  void update_times(Clock::time_point now, size_t worker_count, Duration heartbeat_timeout, double run_queue_length) {
    poll_interval_ = kHeartbeatInterval;
    silence_timeout_ = get_suspicion_timeout(heartbeat_timeout);
    if (now >= churn_end_time_ || worker_count < kMinWorkerCount) return;
    const Duration size_delay(worker_count / kPollsPerMillisecond);
    const auto load_delay = std::chrono::duration_cast<Duration>(run_queue_length * kDelayPerQueuedThread);
    poll_interval_ = std::min(poll_interval_, size_delay);
    silence_timeout_ = std::min(silence_timeout_, kMinSilenceTimeout + size_delay + load_delay);
  }

  Duration get_poll_interval() const { return poll_interval_; }
  Duration get_silence_timeout() const { return silence_timeout_; }

 private:
  static constexpr Duration kMinFaultGap = 200ms;
  static constexpr Duration kChurnDuration = 10s;
  static constexpr size_t kMinWorkerCount = 32;
  static constexpr size_t kPollsPerMillisecond = 2;
  static constexpr Duration kMinSilenceTimeout = 100ms;
  static constexpr Duration kDelayPerQueuedThread = 250ms;

  std::optional<Clock::time_point> last_disconnect_time_;
  Clock::time_point churn_end_time_;
  Duration poll_interval_ = kHeartbeatInterval;
  Duration silence_timeout_ = get_suspicion_timeout(get_heartbeat_timeout(0));
};

}  // namespace tercet
