#include "worker/throttle_meter.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/types.h"

namespace tercet {
namespace {

// Not a multiple of the usual periods of a CPU quota.
constexpr double kCoarseIntervalSeconds = 0.43;
// A delay above kMinDelaySeconds is followed by this many short intervals, which measure the time between two delays.
constexpr int kFineSampleCount = 10;
constexpr double kFineIntervalSeconds = 0.01;
constexpr double kMinDelaySeconds = 0.04;
constexpr double kAveragingSeconds = 1;
// A single pause of any length lowers the running share by at most this fraction.
constexpr double kMaxSampleWeight = 0.2;

}  // namespace

ThrottleMeter::ThrottleMeter() { std::thread(&ThrottleMeter::take_samples, this).detach(); }

void ThrottleMeter::take_samples() {
  int fine_sample_count = 0;
  while (true) {
    const double interval_seconds = fine_sample_count > 0 ? kFineIntervalSeconds : kCoarseIntervalSeconds;
    const Clock::time_point start_time = Clock::now();
    std::this_thread::sleep_for(std::chrono::duration<double>(interval_seconds));
    const double seconds = get_seconds_since(start_time);
    const bool is_delayed = seconds > interval_seconds + kMinDelaySeconds;
    fine_sample_count = is_delayed ? kFineSampleCount : std::max(fine_sample_count - 1, 0);
    running_share_ = std::lerp(running_share_.load(), is_delayed ? interval_seconds / seconds : 1,
                               std::min(seconds / kAveragingSeconds, kMaxSampleWeight));
  }
}

}  // namespace tercet
