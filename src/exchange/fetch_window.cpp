#include "exchange/fetch_window.h"

#include <algorithm>

namespace tercet {
namespace {

// The time that a response should take. A measurement also expires after it.
constexpr Duration kTargetTime = 500ms;
constexpr uint64_t kGrowthFactor = 4;
// From this size on, a limit would only interrupt the producers' disk reads.
constexpr uint64_t kUnlimitedBytes = 256 * kKiB;

}  // namespace

uint64_t FetchWindow::get_max_bytes(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  if (now - response_time_ > kTargetTime) max_bytes_ = kMinBytes;
  return max_bytes_ >= kUnlimitedBytes ? UINT64_MAX : max_bytes_;
}

void FetchWindow::record_response(uint64_t size, Clock::duration network_time, Clock::time_point now) {
  const uint64_t deliverable_size = size * kTargetTime.count() / std::max<int64_t>(network_time / 1ms, 1);
  const std::scoped_lock lock(mutex_);
  response_time_ = now;
  max_bytes_ = network_time > kTargetTime ? std::clamp(deliverable_size, kMinBytes, max_bytes_)
                                          : std::max(max_bytes_, std::min(deliverable_size, kGrowthFactor * size));
}

FetchWindow& get_fetch_window() {
  static auto& window = *new FetchWindow;  // Tasks can run during exit.
  return window;
}

}  // namespace tercet
