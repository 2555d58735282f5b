// Every wait for a task ends, at the latest by the stall timeout, unless the task is queued behind work that advances.
#include <gmock/gmock.h>

#include "coordinator/scheduling/scheduler_core.h"

namespace tercet {
namespace {

using testing::HasSubstr;

class SingleReplicaDirectory final : public ReplicaDirectory {
 public:
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const override {
    return {groups.size(), {2}};
  }
  void report_bad_replica(GroupId, WorkerId) override {}
  SegmentPlacement place_output_segment(const std::string&, WorkerId) override { return {}; }
};

// One worker, and two plans with a round of one task each. The task of plan "queued" never starts.
class StallDetectorTest : public testing::Test {
 protected:
  StallDetectorTest() {
    core_.apply_event(SessionStarted{.description = {.id = 1, .thread_count = 1, .memory_cap_bytes = 64 * kMiB}});
    core_.set_responsive_workers(std::vector<WorkerId>{1}, 1);
    auto snapshot = std::make_shared<DatasetSnapshot>();
    snapshot->groups.push_back({.id = 1, .member_count = 1, .record_count = 1000});
    for (const char* id : {"first", "queued"}) {
      core_.get_graph().add_plan({.id = id,
                                  .batch_id = id,
                                  .stall_timeout_seconds = 60,
                                  .snapshot = snapshot,
                                  .signal = std::make_shared<ChangeSignal>()});
      core_.get_graph().add_stage(
          id, {.parameters = std::make_shared<Bytes>(), .thread_count = 1, .task_parameters = std::vector<Bytes>(1)});
    }
  }

  // The task of plan "first" advances once per `advance_interval`.
  void run_heartbeats(Duration duration, Duration advance_interval, bool lists_tasks = true) {
    for (const TimePoint end_time = time_.now + duration; time_.now < end_time;) {
      time_.now += kHeartbeatInterval;
      core_.set_time(time_);
      ProgressReported report{.worker = 1};
      for (const ScheduledTask* task : core_.get_graph().get_tasks().get_worker_tasks(1)) {
        if (!lists_tasks) break;
        TaskProgress& progress = report.tasks.emplace_back(task->id);
        if (task->get_first_stage().get_plan().id != "first") continue;
        progress.run_seconds = convert_to_seconds(time_.now - task->assign_time);
        progress.work_count = time_.now.time_since_epoch() / advance_interval;
      }
      core_.apply_event(report);
      core_.run_pass();
    }
  }

  std::string get_failure_message(const std::string& plan_id) {
    return core_.get_graph().get_stage(plan_id, 0).get_status().failure.value_or(StageFailure()).message;
  }

  SingleReplicaDirectory replicas_;
  SchedulerTime time_{.heartbeat_timeout = get_heartbeat_timeout(1)};
  SchedulerCore core_{1, replicas_, time_};
};

TEST_F(StallDetectorTest, StoppedTaskAndTheTaskBehindItAbort) {
  run_heartbeats(60s, 24h);
  EXPECT_EQ(get_failure_message("first") + get_failure_message("queued"), "");
  run_heartbeats(60s, 24h);
  EXPECT_THAT(get_failure_message("first"), HasSubstr("a running task does not advance"));
  EXPECT_THAT(get_failure_message("queued"), HasSubstr("a queued task does not start"));
}

TEST_F(StallDetectorTest, TaskThatNeverReportsAborts) {
  run_heartbeats(2min, 1s, false);
  EXPECT_THAT(get_failure_message("first"), HasSubstr("a task's report does not arrive"));
}

TEST_F(StallDetectorTest, SlowTaskAndTheTaskBehindItKeepTheirAttempts) {
  run_heartbeats(1s, 12s);
  const std::vector<AttemptId> attempt_ids = core_.get_graph().list_worker_attempts(1);
  run_heartbeats(10min, 12s);
  EXPECT_EQ(get_failure_message("first") + get_failure_message("queued"), "");
  EXPECT_EQ(core_.get_graph().list_worker_attempts(1), attempt_ids);
}

TEST_F(StallDetectorTest, OneAdvancePerStallTimeoutAbortsNothing) {
  run_heartbeats(20min, 55s);
  EXPECT_EQ(get_failure_message("first") + get_failure_message("queued"), "");
}

TEST_F(StallDetectorTest, TimeInTheQueueBetweenTwoOutagesIsNoStall) {
  for (int outage_index = 0; outage_index < 2; ++outage_index) {
    core_.set_responsive_workers({}, 1);
    run_heartbeats(20s, 24h);
    core_.set_responsive_workers(std::vector<WorkerId>{1}, 1);
    run_heartbeats(2min, 1s);
  }
  EXPECT_EQ(get_failure_message("queued"), "");
}

TEST_F(StallDetectorTest, ReaderOfAnUnavailableGroupYieldsToAQueuedTask) {
  core_.apply_event(SessionStarted{.description = {.id = 2, .thread_count = 1, .memory_cap_bytes = 64 * kMiB}});
  core_.set_responsive_workers(std::vector<WorkerId>{1, 2}, 2);
  TaskGraph& graph = core_.get_graph();
  graph.cancel_stage(graph.get_stage("first", 0));
  const auto parameters = std::make_shared<Bytes>();
  graph.add_stage("first", {.id = 1, .parameters = parameters, .thread_count = 1, .is_scan = true});
  graph.add_stage(
      "first",
      {.id = 2, .parameters = parameters, .thread_count = 1, .inputs = {1}, .task_parameters = std::vector<Bytes>(2)});
  core_.run_pass();
  const ScheduledTask& scan = *graph.get_tasks().list_stage_tasks(graph.get_stage("first", 1)).at(0);
  core_.apply_event(
      AttemptsEnded{2, {{.name = {.id = scan.id, .units = scan.get_units()}, .state = AttemptState::kSucceeded}}});
  core_.run_pass();
  core_.set_responsive_workers(std::vector<WorkerId>{1}, 2);
  run_heartbeats(10s, 24h);
  EXPECT_TRUE(graph.get_stage("first", 2).has_running_attempts());
  run_heartbeats(10s, 24h);
  EXPECT_FALSE(graph.get_stage("first", 2).has_running_attempts());
  EXPECT_FALSE(graph.get_stage("queued", 0).get_retry_policy().has_been_blocked());
}

}  // namespace
}  // namespace tercet
