#include "coordinator/jobs/job_lifecycle.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(JobLifecycleTest, TheFirstOutcomeIsFinal) {
  const JobSpec spec{.deadline_seconds = 1};
  JobLifecycle job(spec);
  job.end_job({.result = 7});
  job.charge_retries(100);
  job.check_timeouts({.elapsed_seconds = 2});
  job.cancel_job({});
  job.apply_event(JobEvent::kPartLost);
  EXPECT_EQ(job.get_state(), JobState::kEnding);
  job.apply_event(JobEvent::kOutcomeStored);
  EXPECT_TRUE(job.has_ended() && job.has_succeeded());
  EXPECT_EQ(job.get_outcome().result, 7);
}

TEST(JobLifecycleTest, RoundsAndRetriesShareTheBudgetInEitherOrder) {
  const JobSpec spec{.round_budget = 3};
  for (const bool is_charged_first : {false, true}) {
    for (const uint64_t repeated_shuffle_count : {1, 2}) {
      JobLifecycle job(spec);
      job.open_round("first");
      if (is_charged_first) job.charge_retries(repeated_shuffle_count);
      job.open_round("second");
      job.charge_retries(repeated_shuffle_count);
      EXPECT_EQ(job.has_outcome(), repeated_shuffle_count == 2);
      EXPECT_EQ(job.get_used_round_count(), 3);
    }
  }
}

TEST(JobLifecycleTest, DeliveredPartsDeferNoAbortBeforeTheCommit) {
  const JobSpec spec{.deadline_seconds = 1};
  const JobTimes times{.elapsed_seconds = 2, .stall_timeout_seconds = 60};
  JobLifecycle job(spec);
  job.apply_event(JobEvent::kPartsVerified);
  job.apply_event(JobEvent::kPartsDelivered);
  job.check_timeouts({.stall_timeout_seconds = 60});
  EXPECT_EQ(job.get_state(), JobState::kPublishing);

  JobLifecycle recomputing_job = job;
  recomputing_job.apply_event(JobEvent::kPartLost);
  recomputing_job.check_timeouts(times);
  EXPECT_EQ(recomputing_job.get_outcome().kind, OutcomeKind::kAborted);

  JobLifecycle cancelled_job = job;
  cancelled_job.cancel_job(times);
  EXPECT_EQ(cancelled_job.get_outcome().kind, OutcomeKind::kAborted);

  JobLifecycle abandoned_job = job;
  abandoned_job.check_timeouts({.exporter_silence_seconds = 601, .stall_timeout_seconds = 60});
  EXPECT_EQ(abandoned_job.get_outcome().kind, OutcomeKind::kAborted);

  job.check_timeouts(times);
  EXPECT_EQ(job.get_outcome().kind, OutcomeKind::kAborted);
}

TEST(JobLifecycleTest, ACommittedJobHasNoDeadlineAndCanOnlySucceed) {
  const JobSpec spec{.deadline_seconds = 1};
  const JobTimes times{.elapsed_seconds = 2, .stall_timeout_seconds = 60};
  JobLifecycle job(spec);
  job.commit_result(7);
  job.check_timeouts(times);
  EXPECT_FALSE(job.has_outcome());
  job.cancel_job(times);
  EXPECT_TRUE(job.has_succeeded());
  EXPECT_EQ(job.get_outcome().result, 7);
}

}  // namespace
}  // namespace tercet
