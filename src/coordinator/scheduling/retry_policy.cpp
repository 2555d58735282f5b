#include "coordinator/scheduling/retry_policy.h"

namespace tercet {
namespace {

constexpr uint32_t kMaxPermanentFailureCount = 3;
constexpr uint32_t kMinAbortSeriesLength = 5;
// The delay before a retry is this fraction of the time for which the stage has been blocked.
constexpr int kRetryDelayDivisor = 8;
constexpr Clock::duration kMinRetryDelay = 50ms;
constexpr Clock::duration kMaxRetryDelay = 500ms;
// The first retries on a full disk can succeed with fewer scan units, or beside fewer tasks.
constexpr uint32_t kMaxUnconditionalDiskRetryCount = 2;
// Later retries require this much additional free space.
constexpr uint64_t kMinFreedDiskBytes = 64 * kKiB;

}  // namespace

void RetryPolicy::record_success() {
  record_progress();
  series_length_ = 0;
}

void RetryPolicy::record_blockage(const std::string& cause, TimePoint now) {
  const TimePoint start_time = blocked_time_.value_or(now);
  blocked_time_ = start_time;
  last_blockage_time_ = now;
  last_cause_ = cause;
  delay_retries(now + std::clamp((now - start_time) / kRetryDelayDivisor, kMinRetryDelay, kMaxRetryDelay));
  abort_if_timed_out(start_time, cause, now);
}

void RetryPolicy::record_failed_attempt(const std::string& cause, TimePoint assign_time, TimePoint now) {
  record_blockage(cause, now);
  if (series_length_ > 0 && assign_time < series_end_time_) return;
  if (series_length_ == 0) series_start_time_ = now;
  series_end_time_ = now;
  if (++series_length_ >= kMinAbortSeriesLength) abort_if_timed_out(series_start_time_, cause, now);
}

void RetryPolicy::record_permanent_failure(const std::string& message) {
  if (++permanent_failure_count_ >= kMaxPermanentFailureCount) set_failure({.is_abort = false, .message = message});
}

void RetryPolicy::record_full_disk(WorkerId worker, uint64_t insufficient_bytes, bool is_retry_budget_low,
                                   TimePoint now) {
  if (++full_disk_counts_[worker] <= kMaxUnconditionalDiskRetryCount && !is_retry_budget_low) return;
  min_free_disk_bytes_ = insufficient_bytes + kMinFreedDiskBytes;
  full_disk_time_ = now;
}

// The requirement expires, because it is too high if other tasks freed space between the failure and its measurement.
uint64_t RetryPolicy::get_min_free_disk_bytes(TimePoint now) const {
  return convert_to_seconds(now - full_disk_time_) < stall_timeout_seconds_ / 2 ? min_free_disk_bytes_ : 0;
}

void RetryPolicy::set_failure(const StageFailure& failure) {
  if (!failure_) failure_ = failure;
}

void RetryPolicy::abort_if_timed_out(TimePoint start_time, const std::string& cause, TimePoint now) {
  if (convert_to_seconds(now - start_time) <= stall_timeout_seconds_) return;
  set_failure(
      {.is_abort = true, .message = format_text("{}={}: {}", kStallMessagePrefix, stall_timeout_seconds_, cause)});
}

}  // namespace tercet
