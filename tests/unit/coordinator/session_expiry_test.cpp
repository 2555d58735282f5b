#include "coordinator/scheduling/session_expiry.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kHeartbeatTimeout = 2s;

// A session that has never been answered is silent since the clock's epoch.
class SessionExpiryTest : public testing::Test {
 protected:
  uint64_t add_session(WorkerId id) { return sessions_.try_emplace(id, 1, WorkerDescription{}).first->second.id; }
  std::vector<WorkerId> take_silent_workers(Duration time) {
    return expiry_.take_silent_workers(sessions_, kHeartbeatTimeout, Clock::time_point(time));
  }

  WorkerSessions sessions_;
  SessionExpiry expiry_;
};

TEST_F(SessionExpiryTest, SelectsOneSilentWorkerBeforeTheHeartbeatTimeout) {
  add_session(7);
  EXPECT_THAT(take_silent_workers(500ms), IsEmpty());
  EXPECT_THAT(take_silent_workers(700ms), ElementsAre(7));
}

TEST_F(SessionExpiryTest, SelectsNoneOfManySilentWorkers) {
  add_session(1);
  add_session(2);
  EXPECT_THAT(take_silent_workers(1900ms), IsEmpty());
}

TEST_F(SessionExpiryTest, IsSuspendedOnlyByAWorkerThatReturnsWithinTheHeartbeatTimeout) {
  const uint64_t session_id = add_session(7);
  ASSERT_THAT(take_silent_workers(700ms), ElementsAre(7));
  expiry_.record_return(session_id, Clock::time_point(3s));
  ASSERT_THAT(take_silent_workers(4s), ElementsAre(7));
  expiry_.record_return(session_id, Clock::time_point(5s));
  EXPECT_THAT(take_silent_workers(64s), IsEmpty());
  EXPECT_THAT(take_silent_workers(66s), ElementsAre(7));
}

}  // namespace
}  // namespace tercet
