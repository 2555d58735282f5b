// A scan ends even if its tasks take longer to claim a unit than the leader takes to move that unit.
#include <gmock/gmock.h>

#include "coordinator/full_replica_directory.h"
#include "coordinator/scheduling/scheduler_core.h"

namespace tercet {
namespace {

// The parameter is the time after which a task claims its unit and ends.
class ScanRebalancingTest : public testing::TestWithParam<double> {
 protected:
  ScanRebalancingTest() {
    auto snapshot = std::make_shared<DatasetSnapshot>();
    for (WorkerId id = 1; id <= 3; ++id) {
      core_.apply_event(SessionStarted{.description = {.id = id, .thread_count = 1, .memory_cap_bytes = 64 * kMiB}});
      snapshot->groups.push_back({.id = id, .member_count = 1, .record_count = 1000});
    }
    core_.set_responsive_workers(std::vector<WorkerId>{1, 2, 3}, 3);
    core_.get_graph().add_plan(
        {.id = "plan", .stall_timeout_seconds = 60, .snapshot = snapshot, .signal = std::make_shared<ChangeSignal>()});
    const auto parameters = std::make_shared<Bytes>();
    core_.get_graph().add_stage("plan", {.parameters = parameters, .thread_count = 1, .is_scan = true});
    core_.get_graph().add_stage("plan", {.id = 1,
                                         .parameters = parameters,
                                         .thread_count = 1,
                                         .inputs = {0},
                                         .task_parameters = std::vector<Bytes>(1)});
    core_.run_pass();
  }

  void send_heartbeat(WorkerId worker, double start_delay_seconds) {
    ProgressReported report{.worker = worker};
    AttemptsEnded ended{worker, {}};
    for (const ScheduledTask* task : core_.get_graph().get_tasks().get_worker_tasks(worker)) {
      const double run_seconds = convert_to_seconds(time_.now - task->assign_time);
      if (run_seconds >= start_delay_seconds) {
        ended.attempts.push_back({.name = {.id = task->id, .units = task->get_units()},
                                  .state = AttemptState::kSucceeded,
                                  .run_seconds = run_seconds});
        continue;
      }
      TaskProgress& progress = report.tasks.emplace_back(task->id);
      progress.run_seconds = run_seconds;
      progress.removal_id = task->pending_removal_id;
      if (progress.removal_id == 0) continue;
      progress.removed_units = task->get_units();
      ++move_count_;
    }
    core_.apply_event(ended);
    core_.apply_event(report);
  }

  FullReplicaDirectory replicas_;
  SchedulerTime time_{.heartbeat_timeout = get_heartbeat_timeout(3)};
  SchedulerCore core_{1, replicas_, time_};
  size_t move_count_ = 0;
};

TEST_P(ScanRebalancingTest, AUnitStopsMovingAmongTasksThatStartSlowly) {
  const TimePoint end_time = time_.now + 1min;
  for (bool is_first_heartbeat = true; time_.now < end_time; is_first_heartbeat = false) {
    time_.now += kHeartbeatInterval;
    core_.set_time(time_);
    // The first tasks of two workers end at once, which leaves these workers idle.
    for (WorkerId id = 1; id <= 3; ++id) send_heartbeat(id, is_first_heartbeat && id > 1 ? 0 : GetParam());
    core_.run_pass();
  }
  EXPECT_TRUE(core_.get_graph().get_stage("plan", 0).get_units().has_all_outputs());
  EXPECT_THAT(move_count_, testing::AllOf(testing::Ge(1), testing::Le(6)));
}

INSTANTIATE_TEST_SUITE_P(StartDelays, ScanRebalancingTest, testing::Values(1.5, 2.0, 4.0, 12.0));

}  // namespace
}  // namespace tercet
