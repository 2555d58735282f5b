// All durations are simulated, so they do not depend on the host.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <random>

#include "simulation/scenario.h"

namespace tercet::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kWorkerCount = 16;
constexpr double kRecordCount = kWorkerCount * 40e6;
constexpr double kDatasetBytes = 25 * kRecordCount;
constexpr size_t kStepCount = 3;

StepModel build_sort_step() {
  return {.scan = {.memory_bytes = 120 * kMiB,
                   .thread_count = 2,
                   .cpu_seconds = 100e-9 * kRecordCount,
                   .input_bytes = kDatasetBytes,
                   .output_bytes = kDatasetBytes},
          .rounds = {{.memory_bytes = 40 * kMiB,
                      .task_count = 800,
                      .cpu_seconds = 250e-9 * kRecordCount,
                      .input_bytes = kDatasetBytes,
                      .output_bytes = kDatasetBytes}},
          .overlapped_step_count = 1};
}

StepModel build_statistics_step() {
  constexpr double kPartialBytes = 100e6;
  return {.scan = {.memory_bytes = 80 * kMiB,
                   .thread_count = 2,
                   .cpu_seconds = 200e-9 * kRecordCount,
                   .input_bytes = 0.7 * kDatasetBytes,
                   .output_bytes = kPartialBytes},
          .rounds = {{.memory_bytes = 20 * kMiB, .task_count = 32, .cpu_seconds = 10, .input_bytes = kPartialBytes}}};
}

// Three sorts and three rounds of statistics, on machines like those of the cold benchmark.
Scenario build_scenario(std::vector<InjectedFault> faults = {}) {
  spdlog::set_level(spdlog::level::err);
  return {.seed = 1,
          .worker_count = kWorkerCount,
          .rack_count = 4,
          .machine = {.thread_count = 2,
                      .memory_cap_bytes = 512 * kMiB,
                      .link_bytes_per_second = 150e6,
                      .disk_bytes_per_second = 250e6,
                      .disk_operations_per_second = 3000},
          .datasets = {{.record_count = kRecordCount, .group_count = 160, .members_per_group = 4}},
          .plans = {{.steps = std::vector(kStepCount, build_sort_step())},
                    {.steps = std::vector(kStepCount, build_statistics_step())}},
          .faults = std::move(faults),
          .max_seconds = 2000};
}

SimulationResult run_successfully(const Scenario& scenario) {
  SimulationResult result = run_simulation(scenario);
  EXPECT_THAT(result.failure, IsEmpty()) << "seed=" << scenario.seed;
  return result;
}

const SimulationResult& get_fault_free_result() {
  static const SimulationResult result = run_successfully(build_scenario());
  return result;
}

Scenario build_random_scenario(uint64_t seed) {
  std::mt19937_64 generator(seed);
  const auto draw_seconds = [&](double max_seconds) {
    return std::uniform_real_distribution(0.0, max_seconds)(generator);
  };
  Scenario scenario = build_scenario();
  scenario.seed = seed;
  // In half of the scenarios, waiting readers hold the memory that the recovery of their source needs.
  for (StepModel& step : scenario.plans[0].steps) {
    if (seed % 2 == 0) step.scan.memory_bytes = 330 * kMiB;
  }
  for (int index = 0; index < 12; ++index) {
    scenario.faults.push_back(
        {.kind = static_cast<FaultKind>(generator() % (std::to_underlying(FaultKind::kLeaderCrash) + 1)),
         .worker = static_cast<WorkerId>(generator() % kWorkerCount),
         .start_seconds = draw_seconds(80),
         .duration_seconds = draw_seconds(index % 2 == 0 ? 2 : 15)});
  }
  scenario.faults.push_back({FaultKind::kCrash, 0, draw_seconds(80), kForever});
  return scenario;
}

TEST(SimulationTest, PlansShareScansAndKeepTheDisksBusy) {
  const SimulationResult& result = get_fault_free_result();
  EXPECT_NEAR(result.storage_read_bytes / kDatasetBytes, kStepCount, 0.01);
  EXPECT_LE(result.scan_task_count, 1.1 * kStepCount * kWorkerCount);
  EXPECT_GT(result.disk_utilization, 0.85);
  EXPECT_LT(result.repeated_bytes, 0.001 * result.shuffled_bytes);
  EXPECT_THAT(result.slow_workers, IsEmpty());
}

TEST(SimulationTest, ScansThatCannotShareDoNotWaitForEachOther) {
  StepModel large_step = build_statistics_step();
  large_step.scan.memory_bytes = 300 * kMiB;
  StepModel small_step = build_statistics_step();
  small_step.overlapped_step_count = 1;
  Scenario scenario = build_scenario();
  scenario.machine.disk_bytes_per_second = scenario.machine.link_bytes_per_second = 2e9;
  scenario.plans[1].steps = {large_step, small_step};
  scenario.step_seconds = 0.05;
  EXPECT_GT(run_successfully(scenario).cpu_utilization, 0.9);
}

TEST(SimulationTest, RandomFaultsBreakNoInvariant) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    EXPECT_LT(run_successfully(build_random_scenario(seed)).max_repeated_share, 1) << "seed=" << seed;
  }
}

TEST(SimulationTest, SeedReplaysExactly) {
  const SimulationResult result = run_simulation(build_random_scenario(7));
  EXPECT_EQ(run_simulation(build_random_scenario(7)).trace_hash, result.trace_hash);
  EXPECT_NE(run_simulation(build_random_scenario(9)).trace_hash, result.trace_hash);
}

TEST(SimulationTest, SlowMachineIsAvoidedAndNamed) {
  const std::map<FaultKind, std::string> resources = {
      {FaultKind::kSlowCpu, "cpu"}, {FaultKind::kSlowDisk, "disk"}, {FaultKind::kSlowLink, "link"}};
  for (const auto& [kind, resource] : resources) {
    SCOPED_TRACE(resource);
    const SimulationResult result = run_successfully(build_scenario({{kind, 5, 0, kForever}}));
    EXPECT_LT(result.seconds / get_fault_free_result().seconds, 1.15);
    ASSERT_EQ(result.slow_workers.size(), 1);
    EXPECT_EQ(result.slow_workers[0].name, "worker-5");
    EXPECT_EQ(result.slow_workers[0].resource, resource);
    EXPECT_GT(result.slow_workers[0].cost_seconds, result.seconds / 2);
  }
}

TEST(SimulationTest, LostMachineCostsLittleMoreThanItsShare) {
  for (int percent = 5; percent < 100; percent += 10) {
    const double start_seconds = get_fault_free_result().seconds * percent / 100;
    const SimulationResult result = run_successfully(build_scenario({{FaultKind::kCrash, 3, start_seconds, kForever}}));
    EXPECT_LT(result.seconds / get_fault_free_result().seconds, 1.15) << "percent=" << percent;
    EXPECT_LT(result.repeated_bytes / result.shuffled_bytes, 0.05) << "percent=" << percent;
  }
}

TEST(SimulationTest, DeferredScanUsesTheTimeInWhichReadersWait) {
  constexpr double kSlowdown = 210;
  StepModel step = build_sort_step();
  step.rounds[0].memory_bytes = 100 * kMiB;
  step.rounds[0].task_count = 4000;
  step.scan.cpu_seconds *= kSlowdown;
  step.rounds[0].cpu_seconds *= kSlowdown;
  Scenario scenario = build_scenario({{FaultKind::kCrash, 0, 10, 30}});
  scenario.worker_count = 128;
  scenario.machine.disk_bytes_per_second /= kSlowdown;
  scenario.machine.link_bytes_per_second /= kSlowdown;
  scenario.datasets[0].group_count = 2560;
  scenario.plans = {{.steps = {step, step}}};
  scenario.step_seconds = 2;
  const SimulationResult reference = run_successfully(scenario);
  // Each of these blocks the first shuffle, and so starts the second scan on every worker.
  for (WorkerId worker = 1; worker <= 2; ++worker)
    scenario.faults.push_back({FaultKind::kCrash, worker, 170.0 + 100 * worker, 60});
  const SimulationResult result = run_successfully(scenario);
  EXPECT_GT(result.scan_task_count, reference.scan_task_count + 3 * scenario.worker_count / 2);
  EXPECT_LT(result.seconds - reference.seconds, 0.6 * result.recovery_wait_seconds);
  scenario.faults.push_back({FaultKind::kLeaderCrash, 0, 340, 2});
  run_successfully(scenario);
}

TEST(SimulationTest, PublishedPartsOfALostMachineAreRepaired) {
  const double seconds = get_fault_free_result().seconds;
  EXPECT_EQ(get_fault_free_result().repair_seconds, 0);
  for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kPause}) {
    Scenario scenario = build_scenario({{kind, 3, 0.95 * seconds, kForever}});
    const double scan_seconds = 2 * kDatasetBytes / kWorkerCount / scenario.machine.disk_bytes_per_second;
    const double repair_seconds = run_successfully(scenario).repair_seconds;
    EXPECT_GT(repair_seconds, (kStepCount - 1) * scan_seconds);
    EXPECT_LT(repair_seconds, seconds / 2);
    scenario.has_shared_exports = true;
    EXPECT_EQ(run_successfully(scenario).repair_seconds, 0);
  }
  EXPECT_EQ(run_successfully(build_scenario({{FaultKind::kCrash, 3, 1, kForever}})).repair_seconds, 0);
}

TEST(SimulationTest, RackUplinksLimitTheShuffle) {
  Scenario scenario = build_scenario();
  scenario.uplink_bytes_per_second = 40e6;
  const double crossing_bytes = kStepCount * kDatasetBytes * (1 - 1.0 / scenario.rack_count);
  const double uplink_seconds = crossing_bytes / scenario.rack_count / scenario.uplink_bytes_per_second;
  const SimulationResult result = run_successfully(scenario);
  EXPECT_NEAR(result.uplink_utilization * result.seconds, uplink_seconds, 0.03 * uplink_seconds);
  EXPECT_LT(result.uplink_utilization, 1);
  EXPECT_GT(result.uplink_utilization, 0.85);
}

TEST(SimulationTest, SpilledInputIsWrittenAndReadAgain) {
  Scenario scenario = build_scenario();
  for (StepModel& step : scenario.plans[0].steps) step.rounds[0].spilled_share = 0.5;
  const auto get_disk_bytes = [&](const SimulationResult& result) {
    return result.disk_utilization * result.seconds * kWorkerCount * scenario.machine.disk_bytes_per_second;
  };
  const double added_bytes = get_disk_bytes(run_successfully(scenario)) - get_disk_bytes(get_fault_free_result());
  EXPECT_NEAR(added_bytes / kDatasetBytes, kStepCount, 0.1);
}

TEST(SimulationTest, RestartOfTheClusterRepeatsNoShuffle) {
  const double start_seconds = 0.95 * get_fault_free_result().seconds;
  std::vector<InjectedFault> faults = {{FaultKind::kLeaderCrash, 0, start_seconds, 1}};
  for (WorkerId id = 0; id < kWorkerCount; ++id) faults.push_back({FaultKind::kCrash, id, start_seconds, 3 + 0.3 * id});
  const SimulationResult result = run_successfully(build_scenario(faults));
  EXPECT_LT(result.max_repeated_share, 0.25);
  EXPECT_LE(result.scan_task_count, get_fault_free_result().scan_task_count);
}

TEST(SimulationTest, WorkMovesToTheLargerSideOfAPartition) {
  const SimulationResult result = run_successfully(
      build_scenario({{FaultKind::kPartition, 1, 0, kForever}, {FaultKind::kPartition, 2, 0, kForever}}));
  EXPECT_LT(result.seconds / get_fault_free_result().seconds, 1.5);
}

TEST(SimulationTest, HigherPriorityPreemptsALongScan) {
  Scenario scenario = build_scenario();
  StepModel long_step = build_statistics_step();
  long_step.scan.memory_bytes = 330 * kMiB;
  long_step.scan.cpu_seconds *= 20;
  const PlanModel urgent_plan{
      .batch_id = "urgent", .priority = 1, .submit_seconds = 10, .steps = {build_statistics_step()}};
  scenario.plans = {urgent_plan};
  const double alone_seconds = run_successfully(scenario).seconds;
  scenario.plans = {urgent_plan, {.steps = {long_step}}};
  const SimulationResult result = run_successfully(scenario);
  EXPECT_LT(result.plan_end_seconds[0], alone_seconds + 8);
  EXPECT_NEAR(result.storage_read_bytes / long_step.scan.input_bytes, 2, 0.01);
}

TEST(SimulationTest, SlowProgressIsNoStall) {
  Scenario scenario = build_scenario({{FaultKind::kCrash, 3, 30, 0.5}, {FaultKind::kCrash, 4, 33, 0.5}});
  scenario.machine.link_bytes_per_second = 5e6;
  scenario.stall_timeout_seconds = 1;
  EXPECT_THAT(run_successfully(scenario).slow_workers, IsEmpty());
}

TEST(SimulationTest, LossOfAllReplicasAbortsAfterTheStallTimeout) {
  std::vector<InjectedFault> faults;
  for (WorkerId id = 2; id < kWorkerCount; ++id) faults.push_back({FaultKind::kCrash, id, 1, kForever});
  EXPECT_THAT(run_simulation(build_scenario(faults)).failure, HasSubstr("every replica of segment group"));
}

}  // namespace
}  // namespace tercet::simulation
