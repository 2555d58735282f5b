#pragma once

#include <mutex>

#include "base/types.h"

namespace tercet {

// Limits the size of a worker's fetches by the rate at which the network has delivered the last ones. Otherwise they
// can queue for minutes before a slow link, and TCP then fills the queue further with retransmissions. Thread-safe.
class FetchWindow {
 public:
  static constexpr uint64_t kMinBytes = 4 * kKiB;

  // Returns UINT64_MAX while the network is fast.
  uint64_t get_max_bytes(Clock::time_point now);
  // `network_time` is the time from a request to the last byte of its response, without the producer's service time.
  void record_response(uint64_t size, Clock::duration network_time, Clock::time_point now);

 private:
  std::mutex mutex_;
  uint64_t max_bytes_ = kMinBytes;
  Clock::time_point response_time_;
};

// Returns the window of this process, whose readers all share one link.
FetchWindow& get_fetch_window();

}  // namespace tercet
