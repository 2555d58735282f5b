// Readers of a lost output keep their memory and threads. Its recovery must still reach a worker, and stay queued there
// until it has preempted them.
#include <gmock/gmock.h>

#include "coordinator/full_replica_directory.h"
#include "coordinator/scheduling/scheduler_core.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr WorkerId kLostWorker = 1;
constexpr size_t kWorkerCount = 3;
constexpr uint32_t kThreadCount = 2;
constexpr size_t kTaskSlotCount = 2 * kWorkerCount * kThreadCount;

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

  void start_session(WorkerId id, std::vector<AttemptStatus> attempts = {}, uint64_t incarnation = 1) {
    core_.apply_event(SessionStarted{.description = {.id = id,
                                                     .incarnation = incarnation,
                                                     .thread_count = kThreadCount,
                                                     .memory_cap_bytes = 64 * kMiB},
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
    std::vector<AddressedCommand> commands = run_pass();
    // The lost worker's readers can be assigned again at once.
    std::erase_if(commands, [](const AddressedCommand& command) {
      const auto& task = std::get<TaskAssignment>(command.command);
      return !task.is_recovery && task.inputs && !task.inputs->at(0).list_placeholders().empty();
    });
    ASSERT_FALSE(commands.empty());
    for (const AddressedCommand& command : commands) {
      const auto& task = std::get<TaskAssignment>(command.command);
      EXPECT_EQ(task.attempts[0].name.stage, stage);
      EXPECT_TRUE(task.is_recovery);
    }
    for (int pass_index = 0; pass_index < 10; ++pass_index) ASSERT_THAT(run_pass(), IsEmpty());
  }

  // Completes a scan (stage 0), and starts one of its readers (stage 1) on each worker.
  void start_readers() {
    add_stage(0, 0);
    add_stage(1, kWorkerCount, {0});
    const std::vector<AddressedCommand> scans = run_pass();
    finish_tasks(scans);
    for (const AddressedCommand& scan : scans) sources_[scan.worker] = std::get<TaskAssignment>(scan.command).get_id();
    for (const AddressedCommand& reader : run_pass()) {
      readers_[reader.worker] = std::get<TaskAssignment>(reader.command).get_id();
      report_reader(reader.worker, {});
    }
  }

  void report_reader(WorkerId worker, InputProgress input, uint64_t work_count = 1) {
    core_.apply_event(ProgressReported{
        .worker = worker,
        .tasks = {
            {.id = readers_.at(worker), .run_seconds = 0.01, .work_count = work_count, .input = std::move(input)}}});
  }

  // Runs passes for 10 minutes, and returns the failure message of stage 1, or an empty string.
  std::string run_until_failure(const std::function<void(const std::vector<AddressedCommand>&)>& handle_assignments) {
    const Stage& stage = core_.get_graph().get_stage("plan", 1);
    for (const TimePoint end_time = time_.now + 10min; time_.now < end_time && !stage.is_stopped();) {
      std::vector<AddressedCommand> commands = run_pass();
      std::erase_if(commands,
                    [](const auto& command) { return !std::holds_alternative<TaskAssignment>(command.command); });
      handle_assignments(commands);
    }
    return stage.get_status().failure.value_or(StageFailure()).message;
  }

  std::map<WorkerId, AttemptId> sources_;
  std::map<WorkerId, TaskId> readers_;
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

TEST_F(RecoveryPlacementTest, WaitForALostSourceDoesNotMakeAReaderAStraggler) {
  start_readers();
  TaskGraph& graph = core_.get_graph();
  for (const WorkerId worker : {1, 3}) {
    const AttemptName name{.id = readers_.at(worker),
                           .units = graph.get_tasks().get_attempt_task(readers_.at(worker)).get_units()};
    core_.apply_event(AttemptsEnded{worker, {{.name = name, .state = AttemptState::kSucceeded, .run_seconds = 0.01}}});
  }
  auto run_reader = [&, run_seconds = 0.0](Duration duration, InputProgress input) mutable {
    time_.now += duration;
    run_seconds += convert_to_seconds(duration);
    core_.apply_event(ProgressReported{
        .worker = 2,
        .tasks = {{.id = readers_.at(2), .run_seconds = run_seconds, .work_count = 1, .input = std::move(input)}}});
  };
  graph.abandon_attempt(sources_.at(kLostWorker));
  const std::vector<AddressedCommand> recoveries = run_pass();
  run_reader(4s, {.lost_sources = {sources_.at(kLostWorker)}});
  finish_tasks(recoveries);
  run_reader(500ms, {});
  run_pass();
  EXPECT_EQ(graph.get_stage("plan", 1).get_backup_count(), 0);
  run_reader(2s, {});
  EXPECT_THAT(run_pass(), SizeIs(1));
  EXPECT_EQ(graph.get_stage("plan", 1).get_backup_count(), 1);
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

TEST_F(RecoveryPlacementTest, ReplacedSourceIsNotAdoptedAfterItsReplacementIsLost) {
  add_stage(0, kWorkerCount);
  const std::vector<AddressedCommand> producers = run_pass();
  finish_tasks(producers);
  add_stage(1, kWorkerCount, {0});
  ASSERT_THAT(run_pass(), SizeIs(kWorkerCount));
  const auto producer = std::ranges::find(producers, kLostWorker, &AddressedCommand::worker);
  const AttemptName source = std::get<TaskAssignment>(producer->command).attempts[0].name;
  const auto get_output = [&] {
    return core_.get_graph().get_stage("plan", 0).get_units().get_output(source.units.at(0));
  };
  ASSERT_EQ(get_output(), source.id);

  core_.set_responsive_workers(std::vector<WorkerId>{2, 3}, kWorkerCount);
  finish_tasks(run_pass());
  ASSERT_NE(get_output(), source.id);
  core_.get_graph().abandon_attempt(get_output());
  core_.set_responsive_workers(std::vector<WorkerId>{1, 2, 3}, kWorkerCount);
  start_session(kLostWorker, {{.name = source, .state = AttemptState::kSucceeded}});
  EXPECT_TRUE(std::ranges::any_of(run_pass(), [](const AddressedCommand& command) {
    const auto* task = std::get_if<TaskAssignment>(&command.command);
    return task != nullptr && task->attempts[0].name.stage == 0;
  })) << "the output is computed again";
}

TEST_F(RecoveryPlacementTest, LostExportIsNotRecomputedFromAnOutputThatOmitsIt) {
  TaskGraph& graph = core_.get_graph();
  add_stage(0, 0);
  graph.add_stage("plan", {.id = 1,
                           .parameters = std::make_shared<Bytes>(),
                           .thread_count = 1,
                           .inputs = {0},
                           .task_parameters = std::vector<Bytes>(2),
                           .parts = std::vector<PartDefinition>(1),
                           .has_stored_reports = true,
                           .first_partition = Partition{7, 10}});
  const Stage& scan = graph.get_stage("plan", 0);
  const Stage& round = graph.get_stage("plan", 1);
  graph.acknowledge_part(round, {0, 1});
  finish_tasks(run_pass());
  ASSERT_THAT(scan.get_omissions(), SizeIs(kWorkerCount));
  EXPECT_EQ(scan.get_omissions().begin()->second, (std::vector<PartitionRange>{{7, 11, 12}}));

  graph.invalidate_part(round, {0, 1}, 0);
  ASSERT_THAT(run_pass(), SizeIs(1));
  EXPECT_TRUE(round.get_units().is_unit_running(0));
  for (int pass_index = 0; !round.get_units().is_unit_running(1); ++pass_index) {
    ASSERT_LT(pass_index, 5);
    run_pass();
  }
  EXPECT_THAT(scan.get_omissions(), IsEmpty());
  EXPECT_TRUE(scan.has_running_attempts());
}

TEST_F(RecoveryPlacementTest, ReaderThatCannotReadAnyReplacementAborts) {
  start_readers();
  const Stage& scan = core_.get_graph().get_stage("plan", 0);
  const auto reject_replacements = [&](const auto& assignments) {
    run_pass();  // A running recovery restarts the stall timeout of its readers.
    finish_tasks(assignments);
    report_reader(2, {.lost_sources = {scan.get_units().get_output(0)}});
  };
  EXPECT_THAT(run_until_failure(reject_replacements), HasSubstr("an output is missing or corrupt"));
}

TEST_F(RecoveryPlacementTest, PartThatSurvivedARestartIsKeptAfterALateReportOfAFailedRead) {
  TaskGraph& graph = core_.get_graph();
  graph.add_stage("plan", {.parameters = std::make_shared<Bytes>(),
                           .thread_count = 1,
                           .task_parameters = std::vector<Bytes>(1),
                           .parts = std::vector<PartDefinition>(1)});
  const Stage& stage = graph.get_stage("plan", 0);
  const AddressedCommand command = run_pass().at(0);
  const AttemptStatus status{.name = std::get<TaskAssignment>(command.command).attempts[0].name,
                             .state = AttemptState::kSucceeded,
                             .parts = std::vector<AttemptPart>(1)};
  core_.apply_event(AttemptsEnded{command.worker, {status}});
  ASSERT_FALSE(stage.is_retry_budget_low());
  start_session(command.worker, {status}, 2);
  core_.set_responsive_workers(std::vector<WorkerId>{1, 2, 3}, kWorkerCount);
  const ScheduledWorker& worker = graph.get_workers().get_worker(command.worker);

  graph.invalidate_part(stage, {}, status.name.id);
  EXPECT_EQ(stage.get_parts().get_part({}).state, PartDelivery::kReady);
  EXPECT_EQ(worker.get_health(), WorkerHealth::kHealthy);

  time_.now += time_.heartbeat_timeout;
  core_.set_time(time_);
  graph.invalidate_part(stage, {}, status.name.id);
  EXPECT_EQ(stage.get_parts().get_part({}).state, PartDelivery::kPending);
  EXPECT_EQ(worker.get_health(), WorkerHealth::kAvoided);
}

TEST_F(RecoveryPlacementTest, IsolatedWorkerGetsNoTaskWhenAllOthersAreAvoidedToo) {
  start_readers();
  const auto fail_reader = [&](WorkerId worker) {
    core_.apply_event(
        AttemptsEnded{worker, {{.name = {.id = readers_.at(worker)}, .state = AttemptState::kFailedTransiently}}});
  };
  while (!core_.get_graph().get_workers().get_worker(kLostWorker).is_isolated) {
    run_pass();
    report_reader(kLostWorker, {.unreachable_sources = {sources_.at(2), sources_.at(3)}});
  }
  fail_reader(2);
  fail_reader(3);
  core_.get_graph().abandon_attempt(sources_.at(kLostWorker));
  const auto finish_reachable_tasks = [&](const auto& assignments) {
    for (const AddressedCommand& assignment : assignments) EXPECT_NE(assignment.worker, kLostWorker);
    finish_tasks(assignments);
  };
  EXPECT_THAT(run_until_failure(finish_reachable_tasks), IsEmpty());
  EXPECT_TRUE(core_.get_graph().get_stage("plan", 1).has_all_reports());
}

TEST_F(RecoveryPlacementTest, FailureFromBeforeAWorkersReturnBreaksNoLink) {
  start_readers();
  core_.set_responsive_workers(std::vector<WorkerId>{2, 3}, kWorkerCount);
  core_.set_responsive_workers(std::vector<WorkerId>{1, 2, 3}, kWorkerCount);
  for (int pass_index = 0; pass_index < 6; ++pass_index) {
    report_reader(2, {.unreachable_sources = {sources_.at(kLostWorker)}});
    EXPECT_THAT(run_pass(), IsEmpty());
  }
}

// With a fourth worker, one may be avoided as slow.
class SlowWorkerTest : public RecoveryPlacementTest {
 protected:
  SlowWorkerTest() {
    start_session(4);
    core_.set_responsive_workers(std::vector<WorkerId>{1, 2, 3, 4}, 4);
  }
  const ScheduledWorker& get_worker(WorkerId id) { return core_.get_graph().get_workers().get_worker(id); }

  // Runs a scan that takes `run_seconds` on worker 1, and 10 ms on the others.
  void run_scan(StageId stage, double run_seconds) {
    add_stage(stage, 0);
    add_stage(stage + 1, 1, {stage});
    std::vector<AddressedCommand> scans = run_pass();
    std::erase_if(scans, [](const auto& command) { return !std::holds_alternative<TaskAssignment>(command.command); });
    ASSERT_EQ(scans.at(0).worker, 1);
    finish_tasks({scans.begin() + 1, scans.end()});
    const auto& task = std::get<TaskAssignment>(scans[0].command);
    const TaskProgress progress{.id = task.get_id(),
                                .run_seconds = run_seconds,
                                .work_count = 1,
                                .claimed_unit_count = UINT32_MAX,
                                .scanned_record_count = 1};
    core_.apply_event(ProgressReported{.worker = 1, .tasks = {progress}});
    run_pass();
    AttemptStatus status{.name = task.attempts[0].name, .state = AttemptState::kSucceeded, .run_seconds = run_seconds};
    for (const ScanUnit& unit : task.scan_units) status.name.units.push_back(unit.index);
    core_.apply_event(AttemptsEnded{1, {status}});
    core_.get_graph().cancel_stage(core_.get_graph().get_stage("plan", stage + 1));
  }
};

TEST_F(SlowWorkerTest, OnlyConsecutiveSlowScansAddUp) {
  run_scan(0, 2);
  run_scan(2, 0.01);
  run_scan(4, 2);
  ASSERT_FALSE(get_worker(1).slowdown);
  run_scan(6, 2);
  EXPECT_TRUE(get_worker(1).slowdown);
}

TEST_F(SlowWorkerTest, WorkerIsNotSlowBecauseCutOffReadersQueueForIt) {
  add_stage(0, 0);
  add_stage(1, 8, {0});
  const std::vector<AddressedCommand> scans = run_pass();
  finish_tasks(scans);
  const InputProgress input{.awaited_source = std::get<TaskAssignment>(scans.at(0).command).get_id()};
  ProgressReported cut_off_report{.worker = 4};
  for (const AddressedCommand& reader : run_pass()) {
    if (reader.worker != 4) continue;
    cut_off_report.tasks.push_back(
        {.id = std::get<TaskAssignment>(reader.command).get_id(), .run_seconds = 1, .input = input});
  }
  ASSERT_THAT(cut_off_report.tasks, SizeIs(2));
  uint64_t survey_id = 0;
  for (uint64_t pass_index = 0; pass_index < 20; ++pass_index) {
    const uint64_t answered_survey_id = pass_index < 11 ? 0 : survey_id;  // The probes time out after 4 s.
    for (const WorkerId worker : {1, 2, 3}) {
      core_.apply_event(ProgressReported{.worker = worker,
                                         .served_bytes = std::min<uint64_t>(pass_index, 1) * worker * worker * kMiB});
      core_.apply_event(LinkProbeResult{worker, answered_survey_id, {1, 2, 3}});
    }
    core_.apply_event(LinkProbeResult{4, answered_survey_id});
    core_.apply_event(cut_off_report);
    for (const AddressedCommand& command : run_pass()) {
      if (const auto* probe = std::get_if<LinkProbeCommand>(&command.command)) survey_id = probe->survey_id;
    }
    ASSERT_FALSE(get_worker(scans[0].worker).slowdown);
  }
  EXPECT_TRUE(get_worker(4).is_isolated);
}

TEST(WorkerTableTest, WorkersThatAreDownDoNotPreventAvoidingASlowOne) {
  WorkerTable table;
  for (WorkerId id = 0; id < 8; ++id) {
    table.start_session({.id = id}, 1, {});
    table.set_responsive(id, id >= 2, {});
  }
  EXPECT_TRUE(table.can_avoid_another_worker());
  table.set_slowdown(2, Slowdown());
  EXPECT_FALSE(table.can_avoid_another_worker());
}

}  // namespace
}  // namespace tercet
