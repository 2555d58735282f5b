#include "coordinator/failure_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace tercet {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr WorkerId kWorkerCount = 1000;

// Simulates workers whose heartbeats are late by a random time up to `max_delay_`.
class FailureDetectorTest : public testing::Test {
 protected:
  FailureDetectorTest() { run_for(1s); }

  // Returns the highest number of workers that had failed at any check.
  size_t run_for(Duration duration) {
    size_t max_failed_count = 0;
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += kCheckInterval) {
      detector_.record_check(now_, run_queue_length_);
      size_t failed_count = 0;
      for (WorkerId id = 0; id < kWorkerCount; ++id) {
        failed_count += detector_.has_failed(id) ? 1 : 0;
        if (id < silent_count_ || now_ < heartbeat_times_[id]) continue;
        heartbeat_numbers_[id] = detector_.record_heartbeat(id, now_);
        heartbeat_times_[id] = now_ + kHeartbeatInterval + Duration(random_() % (max_delay_.count() + 1));
      }
      max_failed_count = std::max(max_failed_count, failed_count);
    }
    return max_failed_count;
  }

  Clock::time_point now_;
  FailureDetector detector_{now_};
  std::vector<Clock::time_point> heartbeat_times_{kWorkerCount};
  std::vector<uint64_t> heartbeat_numbers_ = std::vector<uint64_t>(kWorkerCount);
  std::mt19937 random_;
  Duration max_delay_ = 50ms;
  WorkerId silent_count_ = 0;
  double run_queue_length_ = 0;
};

TEST_F(FailureDetectorTest, DetectsSilentWorkersAtTheBaseTimeout) {
  silent_count_ = 600;
  EXPECT_EQ(run_for(get_heartbeat_timeout(kWorkerCount) - 1s), 0);
  EXPECT_EQ(run_for(1100ms), 600);
}

TEST_F(FailureDetectorTest, WaitsForOneSilentWorkerOnlyWhileTheHostIsOverloaded) {
  silent_count_ = 1;
  run_queue_length_ = 8;
  EXPECT_EQ(run_for(get_heartbeat_timeout(kWorkerCount) + 2s), 0);
  run_queue_length_ = 0;
  EXPECT_EQ(run_for(500ms), 1);
}

TEST_F(FailureDetectorTest, DetectsADisconnectSooner) {
  silent_count_ = 1;
  detector_.record_disconnect(0, heartbeat_numbers_[0], now_);
  detector_.record_disconnect(1, heartbeat_numbers_[1], now_);
  heartbeat_times_[1] = now_ + 200ms;
  EXPECT_EQ(run_for(250ms), 0);
  EXPECT_EQ(run_for(250ms), 1);
}

TEST_F(FailureDetectorTest, IgnoresTheDisconnectOfAnEarlierHeartbeat) {
  silent_count_ = 1;
  detector_.record_heartbeat(0, now_);
  detector_.record_disconnect(0, heartbeat_numbers_[0], now_);
  EXPECT_EQ(run_for(1s), 0);
}

TEST_F(FailureDetectorTest, ToleratesLateHeartbeatsAndStillDetectsSilence) {
  max_delay_ = 8s;
  EXPECT_EQ(run_for(20s), 0);
  max_delay_ = 25s;
  EXPECT_EQ(run_for(60s), 0);
  silent_count_ = 10;
  EXPECT_EQ(run_for(75s), 10);
  max_delay_ = 50ms;
  run_for(60s);
  EXPECT_LT(detector_.get_timeout(), get_heartbeat_timeout(kWorkerCount) + 100ms);
}

TEST_F(FailureDetectorTest, ToleratesItsOwnStall) {
  now_ += 10min;
  EXPECT_EQ(run_for(5s), 0);
}

}  // namespace
}  // namespace tercet
