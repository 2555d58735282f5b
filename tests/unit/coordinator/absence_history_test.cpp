#include "coordinator/scheduling/absence_history.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(AbsenceHistoryTest, EstimateNeedsFourReturnsAndFewOverdueWorkers) {
  AbsenceHistory history;
  TimePoint now;
  for (WorkerId worker = 0; worker < 4; ++worker) {
    EXPECT_EQ(history.estimate_absence_seconds(now), std::nullopt);
    history.start_absence(worker, now);
    history.end_absence(worker, now += (worker + 1) * 1s);
  }
  EXPECT_EQ(history.estimate_absence_seconds(now), 4);
  history.start_absence(0, now);
  history.start_absence(1, now);
  EXPECT_EQ(history.estimate_absence_seconds(now + 3s), 4);
  EXPECT_EQ(history.estimate_absence_seconds(now + 5s), std::nullopt);
  history.end_absence(0, now + 6s);
  EXPECT_EQ(history.estimate_absence_seconds(now + 7s), 6);
}

}  // namespace
}  // namespace tercet
