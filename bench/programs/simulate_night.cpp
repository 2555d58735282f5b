// Estimates the nightly batch at its full size, by running the real planner and scheduler against modelled machines:
// once without faults, and once for each seed with them. See journal/simulated-night.md.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <print>
#include <random>
#include <ranges>

#include "base/parallel.h"
#include "base/units.h"
#include "planning/hardware_cost.h"
#include "simulation/plan_modeling.h"

namespace tercet::simulation {
namespace {

constexpr double kLinkBytes = 16;
constexpr double kEventsPerDevice = 100;
constexpr double kLinksPerDevice = 10;
constexpr double kRetractionShare = 0.05;
constexpr uint64_t kSegmentRecordCount = 1 << 20;
constexpr uint32_t kGroupsPerWorker = 64;
constexpr double kFaultSeconds = 300;
constexpr uint32_t kFaultsPerPermanentFault = 10;
constexpr double kFailoverSeconds = 5;
constexpr double kSecondsPerHour = 3600;

struct Options {
  std::string manifest_path;
  std::string report_path;
  uint32_t worker_count = 1000;
  uint32_t rack_count = 25;
  MachineModel machine{.thread_count = 16,
                       .memory_cap_bytes = 64'000'000'000,
                       .link_bytes_per_second = 1.25e9,
                       .disk_bytes_per_second = 2e9,
                       .disk_operations_per_second = 20'000};
  double flows_per_worker = 3e10;
  double flow_bytes = 29;
  double link_events_per_worker = 1e8;
  size_t faults_per_round = 10;
  uint64_t first_seed = 1;
  size_t seed_count = 1;
  size_t thread_count = 1;
  double step_seconds = 2;
  bool is_verbose = false;
};

DatasetProfile build_profile(std::string_view schema, double record_count, double record_bytes) {
  return {.schema = find_builtin_schema(schema).value(),
          .record_count = static_cast<uint64_t>(record_count),
          .retraction_count = static_cast<uint64_t>(kRetractionShare * record_count),
          .stored_bytes = static_cast<uint64_t>(record_count * record_bytes),
          .segment_count = static_cast<uint64_t>(record_count) / kSegmentRecordCount};
}

std::vector<double> read_selectivities(const Manifest& manifest, const Path& report_path) {
  const Json jobs = parse_json(read_file(report_path), report_path.string()).at("jobs");
  check_input(jobs.size() == manifest.jobs.size(), "the report has {} jobs, but the manifest has {}", jobs.size(),
              manifest.jobs.size());
  std::vector<double> selectivities;
  for (const Json& job : jobs) {
    double& selectivity = selectivities.emplace_back(1);
    if (job.at("kind") != "sort") continue;
    selectivity =
        job.at("result").at("record_count").get<double>() / job.at("snapshot").at("record_count").get<double>();
  }
  return selectivities;
}

Scenario build_scenario(const Options& options) {
  const uint32_t worker_count = options.worker_count;
  const Manifest manifest = parse_manifest(parse_json(read_file(options.manifest_path), options.manifest_path));
  DatasetProfiles datasets = {
      {"flows", build_profile("flow", options.flows_per_worker * worker_count, options.flow_bytes)},
      {"links", build_profile("edge", options.link_events_per_worker * worker_count, kLinkBytes)}};
  const double device_count = options.link_events_per_worker * worker_count / kEventsPerDevice;
  datasets["links"].summary = RecordSummary::assume_graph(static_cast<uint64_t>(device_count),
                                                          static_cast<uint64_t>(kLinksPerDevice * device_count));
  ClusterProfile cluster =
      build_cluster_profile(worker_count, options.machine.thread_count, options.machine.memory_cap_bytes);
  set_machine_rates(cluster, {options.machine.link_bytes_per_second, options.machine.disk_bytes_per_second,
                              options.machine.disk_operations_per_second});
  Scenario scenario{
      .worker_count = worker_count,
      .rack_count = options.rack_count,
      .machine = options.machine,
      .plans = model_plans(manifest, datasets, cluster, read_selectivities(manifest, options.report_path)),
      .step_seconds = options.step_seconds,
      .max_seconds = 24 * kSecondsPerHour};
  for (const auto& [name, dataset] : datasets) {
    const uint32_t group_count = std::min<uint64_t>(uint64_t{kGroupsPerWorker} * worker_count, dataset.segment_count);
    scenario.datasets.push_back({.record_count = static_cast<double>(dataset.record_count),
                                 .group_count = group_count,
                                 .members_per_group = static_cast<uint32_t>(dataset.segment_count / group_count)});
  }
  return scenario;
}

void print_plans(const Scenario& scenario) {
  const auto print_stage = [&](const StageModel& stage) {
    std::println("    tasks={} threads={} memory={} cpu_seconds={:.0f} input={} output={} extent={}", stage.task_count,
                 stage.thread_count, format_byte_size(static_cast<double>(stage.memory_bytes)),
                 stage.cpu_seconds / scenario.worker_count, format_byte_size(stage.input_bytes / scenario.worker_count),
                 format_byte_size(stage.output_bytes / scenario.worker_count), format_byte_size(stage.extent_bytes));
  };
  for (const auto [plan_index, plan] : std::views::enumerate(scenario.plans)) {
    for (const auto [step_index, step] : std::views::enumerate(plan.steps)) {
      std::println("plan {} step {}, per worker:", plan_index, step_index);
      print_stage(step.scan);
      std::ranges::for_each(step.rounds, print_stage);
    }
  }
}

std::vector<InjectedFault> draw_faults(const Scenario& scenario, size_t fault_count, double fault_free_seconds) {
  std::mt19937_64 generator(scenario.seed);
  std::uniform_real_distribution<double> start_seconds(0, fault_free_seconds);
  // A third are crashes, a third pauses, and a third stragglers of the three kinds.
  std::discrete_distribution<int> kinds{3, 3, 1, 1, 1};
  std::vector<InjectedFault> faults = {{FaultKind::kLeaderCrash, 0, start_seconds(generator), kFailoverSeconds}};
  for (size_t index = 1; index <= fault_count; ++index) {
    faults.push_back({.kind = static_cast<FaultKind>(kinds(generator)),
                      .worker = static_cast<WorkerId>(generator() % scenario.worker_count),
                      .start_seconds = start_seconds(generator),
                      .duration_seconds = index % kFaultsPerPermanentFault == 0 ? kForever : kFaultSeconds});
  }
  return faults;
}

double count_flow_scans(const SimulationResult& result, const Options& options) {
  return result.storage_read_bytes / (options.flow_bytes * options.flows_per_worker * options.worker_count);
}

SimulationResult run_scenario(const Scenario& scenario, const Options& options) {
  SimulationResult result = run_simulation(scenario);
  if (options.is_verbose) {
    for (const std::string& line : result.timeline) std::println("{}", line);
    for (const SlowWorker& worker : result.slow_workers) {
      std::println("slow: {} {} relative_speed={:.2f}", worker.name, worker.resource, worker.relative_speed);
    }
  }
  std::println(
      "seed={} faults={} estimated_hours={:.3f} recovery_wait_hours={:.3f} repeated={:.2f}% flow_scans={:.2f} "
      "scan_tasks={} slow_workers={} "
      "cpu={:.0f}% disk={:.0f}% link={:.0f}% trace={:016x} {}",
      scenario.seed, scenario.faults.size(), result.seconds / kSecondsPerHour,
      result.recovery_wait_seconds / kSecondsPerHour, 100 * result.repeated_bytes / result.shuffled_bytes,
      count_flow_scans(result, options), result.scan_task_count, result.slow_workers.size(),
      100 * result.cpu_utilization, 100 * result.disk_utilization, 100 * result.link_utilization, result.trace_hash,
      result.failure);
  std::fflush(stdout);
  return result;
}

// Returns whether every run has succeeded.
bool simulate_nights(const Options& options) {
  const Scenario fault_free_scenario = build_scenario(options);
  if (options.is_verbose) print_plans(fault_free_scenario);
  const SimulationResult reference = run_scenario(fault_free_scenario, options);
  const auto round_count = static_cast<size_t>(std::round(count_flow_scans(reference, options)));
  std::vector<SimulationResult> results(options.seed_count);
  std::atomic<size_t> next_index = 0;
  run_in_parallel(options.thread_count, [&](size_t) {
    for (size_t index = next_index++; index < results.size(); index = next_index++) {
      Scenario scenario = fault_free_scenario;
      scenario.seed = options.first_seed + index;
      scenario.faults = draw_faults(scenario, options.faults_per_round * round_count, reference.seconds);
      results[index] = run_scenario(scenario, options);
    }
  });
  if (results.empty()) return reference.failure.empty();
  std::ranges::sort(results, {}, &SimulationResult::seconds);
  std::println(
      "Faults cost {:.3f} times in the median and {:.3f} at most, and repeat at most {:.2f}% of the bytes.",
      results[results.size() / 2].seconds / reference.seconds, results.back().seconds / reference.seconds,
      100 * std::ranges::max(results, {}, &SimulationResult::repeated_bytes).repeated_bytes / reference.shuffled_bytes);
  return std::ranges::all_of(results, &std::string::empty, &SimulationResult::failure);
}

}  // namespace
}  // namespace tercet::simulation

int main(int argument_count, char** arguments) try {
  tercet::simulation::Options options;
  CLI::App app("Estimate the nightly batch on 1,000 machines, without and with faults");
  app.option_defaults()->always_capture_default();
  app.add_option("manifest", options.manifest_path, "Jobs on the datasets flows and links")->required();
  app.add_option("report", options.report_path, "The JSON report of a small real run, for the filters' selectivity")
      ->required();
  app.add_option("--workers", options.worker_count, "The data grows with it");
  app.add_option("--racks", options.rack_count, "At least 3, and a divisor of --workers");
  app.add_option("--worker-threads", options.machine.thread_count);
  app.add_option("--memory-bytes", options.machine.memory_cap_bytes);
  app.add_option("--link-rate", options.machine.link_bytes_per_second, "Bytes per second in each direction");
  app.add_option("--disk-rate", options.machine.disk_bytes_per_second, "Bytes per second, read or written");
  app.add_option("--disk-operations", options.machine.disk_operations_per_second, "Per second");
  app.add_option("--flows", options.flows_per_worker, "Per worker");
  app.add_option("--flow-bytes", options.flow_bytes, "The stored size of a flow");
  app.add_option("--link-events", options.link_events_per_worker, "Per worker");
  app.add_option("--faults", options.faults_per_round, "For each scan of the flows with its shuffle");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seeds", options.seed_count, "The number of runs with faults");
  app.add_option("--threads", options.thread_count, "The number of simultaneous runs");
  app.add_option("--step-seconds", options.step_seconds, "The time resolution, and the latency of every message");
  app.add_flag("--verbose", options.is_verbose, "Print the stages and their times");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::err);
  return tercet::simulation::simulate_nights(options) ? 0 : 1;
} catch (const std::exception& exception) {
  spdlog::error("{}", exception.what());
  return 1;
}
