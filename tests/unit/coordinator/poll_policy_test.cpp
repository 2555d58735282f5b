#include "coordinator/scheduling/poll_policy.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

constexpr size_t kWorkerCount = 100;
constexpr Duration kHeartbeatTimeout = get_heartbeat_timeout(kWorkerCount);
constexpr Duration kNormalTimeout = get_suspicion_timeout(kHeartbeatTimeout);

class PollPolicyTest : public testing::Test {
 protected:
  Duration compute_timeout(size_t worker_count = kWorkerCount, double run_queue_length = 0) {
    policy_.update_times(now_, worker_count, kHeartbeatTimeout, run_queue_length);
    return policy_.get_silence_timeout();
  }

  Clock::time_point now_;
  PollPolicy policy_;
};

TEST_F(PollPolicyTest, SimultaneousOrRareDisconnectionsChangeNothing) {
  for (const Duration gap : {0ms, 50ms, 50ms, 11'000ms}) {
    policy_.record_disconnect(now_ += gap);
    EXPECT_EQ(compute_timeout(), kNormalTimeout);
    EXPECT_EQ(policy_.get_poll_interval(), kHeartbeatInterval);
  }
}

TEST_F(PollPolicyTest, RepeatedDisconnectionsShortenTheTimesOfALargeClusterWithIdleCpus) {
  policy_.record_disconnect(now_);
  policy_.record_disconnect(now_ += 1s);
  EXPECT_EQ(compute_timeout(), 150ms);
  EXPECT_EQ(policy_.get_poll_interval(), 50ms);
  EXPECT_EQ(compute_timeout(/*worker_count=*/16), kNormalTimeout);
  EXPECT_EQ(compute_timeout(kWorkerCount, /*run_queue_length=*/4), kNormalTimeout);
  now_ += 10s;
  EXPECT_EQ(compute_timeout(), kNormalTimeout);
}

}  // namespace
}  // namespace tercet
