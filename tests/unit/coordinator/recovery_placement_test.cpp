// Readers of a lost output keep their memory and threads. Its recovery must still reach a worker, and stay queued there
// until it has preempted them.
#include <gmock/gmock.h>

#include "coordinator/scheduling/scheduler_core.h"

namespace tercet {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr WorkerId kLostWorker = 1;
constexpr size_t kWorkerCount = 3;
constexpr uint32_t kThreadCount = 2;
constexpr size_t kTaskSlotCount = 2 * kWorkerCount * kThreadCount;

// Every worker holds every group.
class FullReplicaDirectory final : public ReplicaDirectory {
 public:
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const override {
    return {groups.size(), {1, 2, 3}};
  }
  void report_bad_replica(GroupId, WorkerId) override {}
  SegmentPlacement place_output_segment(const std::string&, WorkerId) override { return {}; }
};

class RecoveryPlacementTest : public testing::Test {
 protected:
  RecoveryPlacementTest() {
    for (WorkerId id = 1; id <= kWorkerCount; ++id) start_session(id);
    core_.set_responsive_workers(std::vector<WorkerId>{1, 2, 3}, kWorkerCount);
    auto snapshot = std::make_shared<DatasetSnapshot>();
    for (GroupId id = 1; id <= kWorkerCount; ++id) {
      snapshot->groups.push_back({.id = id, .member_count = 1, .record_count = 1'000'000});
    }
    core_.get_graph().add_plan(
        {.id = "plan", .stall_timeout_seconds = 60, .snapshot = snapshot, .signal = std::make_shared<ChangeSignal>()});
  }

  void start_session(WorkerId id, std::vector<AttemptStatus> attempts = {}) {
    core_.apply_event(
        SessionStarted{.description = {.id = id, .thread_count = kThreadCount, .memory_cap_bytes = 64 * kMiB},
                       .attempts = std::move(attempts)});
  }

  // Adds a scan if `task_count` is 0.
  void add_stage(StageId id, size_t task_count, std::vector<StageId> inputs = {}, bool has_stored_reports = false) {
    core_.get_graph().add_stage("plan", {.id = id,
                                         .parameters = std::make_shared<Bytes>(),
                                         .thread_count = 1,
                                         .is_scan = task_count == 0,
                                         .inputs = std::move(inputs),
                                         .task_parameters = std::vector<Bytes>(task_count),
                                         .has_stored_reports = has_stored_reports});
  }

  // Advances the time by one heartbeat, and returns the commands for the responsive workers.
  std::vector<AddressedCommand> run_pass() {
    time_.now += kHeartbeatInterval;
    core_.set_time(time_);
    std::vector<AddressedCommand> commands = core_.run_pass();
    std::erase_if(commands, [&](const AddressedCommand& command) {
      return core_.get_graph().get_workers().get_worker(command.worker).suspect_time.has_value();
    });
    return commands;
  }

  void finish_tasks(const std::vector<AddressedCommand>& commands) {
    for (const AddressedCommand& command : commands) {
      const auto& task = std::get<TaskAssignment>(command.command);
      AttemptStatus status{.name = task.attempts[0].name, .state = AttemptState::kSucceeded, .run_seconds = 0.01};
      for (const ScanUnit& unit : task.scan_units) status.name.units.push_back(unit.index);
      core_.apply_event(AttemptsEnded{command.worker, {status}});
    }
  }

  void lose_worker_and_expect_recovery(StageId stage) {
    core_.set_responsive_workers(std::vector<WorkerId>{2, 3}, kWorkerCount);
    const std::vector<AddressedCommand> commands = run_pass();
    ASSERT_FALSE(commands.empty());
    for (const AddressedCommand& command : commands) {
      const auto& task = std::get<TaskAssignment>(command.command);
      EXPECT_EQ(task.attempts[0].name.stage, stage);
      EXPECT_TRUE(task.is_recovery);
    }
    for (int pass_index = 0; pass_index < 10; ++pass_index) ASSERT_THAT(run_pass(), IsEmpty());
  }

  FullReplicaDirectory replicas_;
  SchedulerTime time_{.heartbeat_timeout = get_heartbeat_timeout(kWorkerCount)};
  SchedulerCore core_{1, replicas_, time_};
};

TEST_F(RecoveryPlacementTest, RoundRecoveryIsAssignedWhileReadersOccupyAllTaskSlots) {
  add_stage(0, kWorkerCount);
  finish_tasks(run_pass());
  add_stage(1, kTaskSlotCount, {0});
  ASSERT_THAT(run_pass(), SizeIs(kTaskSlotCount));
  lose_worker_and_expect_recovery(0);
}

TEST_F(RecoveryPlacementTest, QueuedRoundRecoveryIsNotRecalled) {
  add_stage(0, kWorkerCount);
  finish_tasks(run_pass());
  add_stage(1, kWorkerCount, {0});
  ASSERT_THAT(run_pass(), SizeIs(kWorkerCount));
  lose_worker_and_expect_recovery(0);
}

TEST_F(RecoveryPlacementTest, QueuedScanRecoveryKeepsItsUnits) {
  add_stage(0, 0);
  add_stage(1, kWorkerCount, {0});
  finish_tasks(run_pass());
  ASSERT_THAT(run_pass(), SizeIs(kWorkerCount));
  lose_worker_and_expect_recovery(0);
}

TEST_F(RecoveryPlacementTest, InputThatCompletedUnderAnEarlierLeaderIsARecovery) {
  add_stage(0, 0, {}, true);
  add_stage(1, 1, {0}, true);
  add_stage(2, kWorkerCount, {1});
  start_session(kLostWorker,
                {{.name = {.id = 1, .plan_id = "plan", .stage = 1, .units = {0}}, .state = AttemptState::kSucceeded}});
  ASSERT_THAT(run_pass(), SizeIs(kWorkerCount));
  lose_worker_and_expect_recovery(0);
}

}  // namespace
}  // namespace tercet
