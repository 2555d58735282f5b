#pragma once

#include <map>
#include <optional>

#include "protocol/worker_protocol.h"

namespace tercet {

// Returns the number of threads per CPU of this host that wait for one at this moment.
double read_run_queue_length();

// Decides from heartbeat times which workers have failed. When the leader's own checks or the heartbeats of live
// workers are late, as on oversubscribed CPUs, every timeout grows with that delay. Reads no clock; not thread-safe.
class FailureDetector {
 public:
  explicit FailureDetector(Clock::time_point now) : check_time_(now) {}

  // Returns a number that identifies this heartbeat.
  uint64_t record_heartbeat(WorkerId id, Clock::time_point now);
  // The connection that carried this heartbeat has closed. Ignored if a later heartbeat has arrived.
  void record_disconnect(WorkerId id, uint64_t heartbeat_number, Clock::time_point now);
  void remove_worker(WorkerId id) { contacts_.erase(id); }
  // Must be called several times per kHeartbeatInterval; a longer gap counts as a delay of this process.
  // `run_queue_length` is that of read_run_queue_length.
  void record_check(Clock::time_point now, double run_queue_length = 0);

  // As of the last record_check. A worker without any heartbeat has failed.
  bool has_failed(WorkerId id) const;
  // Returns the silence after which a connected worker has failed.
  Duration get_timeout() const { return get_heartbeat_timeout(contacts_.size()) + get_extension(); }

 private:
  struct Contact {
    Clock::time_point heartbeat_time;
    std::optional<Clock::time_point> disconnect_time;
    uint64_t heartbeat_number = 0;
  };
  Duration get_extension() const;

  std::map<WorkerId, Contact> contacts_;
  Clock::time_point check_time_;
  uint64_t heartbeat_count_ = 0;
  double mean_delay_seconds_ = 0;     // Of recent heartbeats.
  double peak_delay_seconds_ = 0;     // A decaying maximum of that mean and of the checks' delays.
  double peak_run_queue_length_ = 0;  // Also a decaying maximum.
};

}  // namespace tercet
