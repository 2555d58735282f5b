#pragma once

#include <atomic>

namespace tercet {

// Measures the recent share of the time in which this process was allowed to run. A CPU quota, a busy hypervisor and
// swapping all delay its timer, whatever tasks the worker has. Thread-safe. It lives as long as the process.
class ThrottleMeter {
 public:
  ThrottleMeter();
  double get_running_share() const { return running_share_; }

 private:
  [[noreturn]] void take_samples();

  std::atomic<double> running_share_ = 1;
};

}  // namespace tercet
