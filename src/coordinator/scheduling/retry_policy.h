#pragma once

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// Starts the message of a stage that has exceeded its stall timeout.
inline constexpr std::string_view kStallMessagePrefix = "no progress for stall_timeout_seconds";

// Decides when a stage may start further attempts after a failure, and when it fails for good.
class RetryPolicy {
 public:
  explicit RetryPolicy(double stall_timeout_seconds) : stall_timeout_seconds_(stall_timeout_seconds) {}

  // An attempt's progress counter has increased.
  void record_progress() { blocked_time_.reset(); }
  void record_success();
  // `cause` keeps the stage from advancing. It aborts if that recurs for the stall timeout without any progress.
  void record_blockage(const std::string& cause, TimePoint now);
  // Like record_blockage. Also aborts a stage whose attempts keep advancing and then failing.
  void record_failed_attempt(const std::string& cause, TimePoint assign_time, TimePoint now);
  // An attempt has failed in a way that another worker would repeat.
  void record_permanent_failure(const std::string& message);
  // An attempt has failed although it could use `insufficient_bytes` of the worker's disk.
  void record_full_disk(WorkerId worker, uint64_t insufficient_bytes, bool is_retry_budget_low, TimePoint now);
  void delay_retries(TimePoint retry_time) { retry_time_ = std::max(retry_time_, retry_time); }
  void set_failure(const StageFailure& failure);

  double get_stall_timeout_seconds() const { return stall_timeout_seconds_; }
  bool can_start_attempt(TimePoint now) const { return !failure_ && now >= retry_time_; }
  // Returns the free space without which another attempt would only fill a disk again, or 0.
  uint64_t get_min_free_disk_bytes(TimePoint now) const;
  bool has_been_blocked() const { return !last_cause_.empty(); }
  const std::string& get_last_cause() const { return last_cause_; }
  // Returns an empty string if the stage has advanced since its last blockage.
  std::string get_blockage_cause() const { return blocked_time_ ? last_cause_ : ""; }
  std::optional<TimePoint> get_last_blockage_time() const {
    return blocked_time_ ? std::optional(last_blockage_time_) : std::nullopt;
  }
  const std::optional<StageFailure>& get_failure() const { return failure_; }

 private:
  void abort_if_timed_out(TimePoint start_time, const std::string& cause, TimePoint now);

  double stall_timeout_seconds_;
  std::optional<StageFailure> failure_;
  std::optional<TimePoint> blocked_time_;  // Of the first blockage since the last progress.
  TimePoint last_blockage_time_;
  TimePoint retry_time_;
  // A series counts the failed attempts since the last success that were each assigned after the previous failure.
  uint32_t series_length_ = 0;
  TimePoint series_start_time_;
  TimePoint series_end_time_;
  uint32_t permanent_failure_count_ = 0;
  std::string last_cause_;
  std::map<WorkerId, uint32_t> full_disk_counts_;
  uint64_t min_free_disk_bytes_ = 0;
  TimePoint full_disk_time_;
};

}  // namespace tercet
