#include <gtest/gtest.h>

#include "coordinator/jobs/round.h"

namespace tercet {
namespace {

constexpr uint64_t kInputBytes = 1000;
const RoundSpec kShuffle{.jobs = {0}, .full_shuffle_jobs = {0}};

StageMeter run_leader(StageMeasurement checkpoint, uint64_t received_bytes, uint64_t adopted_bytes = 0) {
  StageMeter meter(kShuffle, std::move(checkpoint), nullptr);
  meter.update_usage(
      {.jobs = {{0, {.input_bytes = kInputBytes, .received_bytes = received_bytes, .adopted_bytes = adopted_bytes}}},
       .end_unix_ms = received_bytes == kInputBytes ? 1 : 0});
  return meter;
}

uint64_t get_retry_bytes(const StageMeter& meter) { return meter.get_measurement().jobs.at(0).retry_bytes; }

TEST(StageMeterTest, ChargesWhatRestartsLose) {
  StageMeasurement checkpoint;
  for (int restart = 0; restart < 8; ++restart) checkpoint = run_leader(checkpoint, 500).get_measurement();
  EXPECT_EQ(get_retry_bytes(StageMeter(kShuffle, checkpoint, nullptr)), 3000);
  EXPECT_EQ(get_retry_bytes(run_leader(checkpoint, kInputBytes)), 4000);
}

TEST(StageMeterTest, DoesNotChargeAdoptedAttempts) {
  const StageMeasurement checkpoint = run_leader({}, 500).get_measurement();
  EXPECT_EQ(get_retry_bytes(run_leader(checkpoint, 0)), 0);
  EXPECT_EQ(get_retry_bytes(run_leader(checkpoint, kInputBytes, 500)), 0);
  EXPECT_EQ(get_retry_bytes(run_leader(checkpoint, kInputBytes, 700)), 0);
  EXPECT_EQ(get_retry_bytes(run_leader(checkpoint, kInputBytes, 400)), 100);
}

TEST(StageMeterTest, ChargesTheRecomputationOfAClosedStageOnce) {
  const StageResult result{.measurement = run_leader({}, kInputBytes).get_measurement()};
  StageMeter meter(kShuffle, run_leader({}, 500).get_measurement(), &result);
  meter.update_usage({.jobs = {{0, {.retry_bytes = 300}}}});
  const StageMeter next_meter(kShuffle, meter.get_measurement(), &result);
  EXPECT_EQ(get_retry_bytes(next_meter), 300);
  EXPECT_EQ(next_meter.get_measurement().jobs.at(0).received_bytes, kInputBytes);
}

TEST(BudgetRoundTest, RepeatingOneWindowCostsOnlyItsShareOfTheRound) {
  const StageMeter repeated = run_leader(run_leader({}, kInputBytes).get_measurement(), kInputBytes);
  BudgetRound round{.window_count = 2};
  round.stages.emplace_back("plan", 1, kShuffle, repeated);
  EXPECT_EQ(round.count_repeated_shuffles(0, &JobMeasurement::retry_bytes), 0);
  round.stages.emplace_back("plan", 3, kShuffle, repeated);
  EXPECT_EQ(round.count_repeated_shuffles(0, &JobMeasurement::retry_bytes), 1);
}

}  // namespace
}  // namespace tercet
