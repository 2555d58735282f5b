// simulate_night REQUEST.json: runs the real planner and scheduler against modelled machines, and prints the result as
// JSON. bench/simulation.py writes the request and documents its fields. See journal/design/simulated-night.md.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <print>

#include "planning/hardware_cost.h"
#include "simulation/reuse_modeling.h"
#include "task/worker_memory.h"

namespace tercet::simulation {
namespace {

constexpr double kEventsPerDevice = 100;
constexpr double kLinksPerDevice = 10;
constexpr double kRetractionShare = 0.05;
constexpr uint32_t kGroupsPerWorker = 64;

DatasetProfile parse_dataset(const Json& dataset) {
  const double record_count = dataset.at("record_count");
  const std::string schema = dataset.at("schema");
  DatasetProfile profile{.schema = find_builtin_schema(schema).value(),
                         .record_count = static_cast<uint64_t>(record_count),
                         .retraction_count = static_cast<uint64_t>(kRetractionShare * record_count),
                         .stored_bytes = dataset.at("size_bytes"),
                         .segment_count = dataset.at("segment_count")};
  const auto sort_key = dataset.value("sort_key", std::vector<std::string>());
  if (!sort_key.empty()) {
    profile.sort_key_words = list_sort_key_words(profile.schema, parse_sort_key(profile.schema, sort_key));
    profile.ordered_record_count = profile.record_count;
    profile.sorted_run_count = profile.segment_count;
  }
  if (schema == "edge") {
    const double device_count = record_count / kEventsPerDevice;
    profile.summary = RecordSummary::assume_graph(static_cast<uint64_t>(device_count),
                                                  static_cast<uint64_t>(kLinksPerDevice * device_count));
  }
  return profile;
}

InjectedFault parse_fault(const Json& fault) {
  static const std::map<std::string, FaultKind> kKinds = {
      {"crash", FaultKind::kCrash},        {"pause", FaultKind::kPause},
      {"slow_cpu", FaultKind::kSlowCpu},   {"slow_disk", FaultKind::kSlowDisk},
      {"slow_link", FaultKind::kSlowLink}, {"leader_crash", FaultKind::kLeaderCrash}};
  const Json& duration = fault.at("duration_seconds");
  return {.kind = kKinds.at(fault.at("kind")),
          .worker = fault.at("worker_index"),
          .start_seconds = fault.at("start_seconds"),
          .duration_seconds = duration.is_null() ? kForever : duration.get<double>()};
}

ClusterProfile build_profile(const Scenario& scenario, uint64_t free_disk_bytes) {
  const MachineModel& machine = scenario.machine;
  ClusterProfile cluster = build_cluster_profile(scenario.worker_count, machine.thread_count, machine.memory_cap_bytes);
  cluster.has_tls = machine.has_tls;
  cluster.task_memory_bytes =
      divide_worker_memory(machine.memory_cap_bytes, machine.thread_count, machine.has_tls).task_bytes;
  cluster.free_disk_bytes = free_disk_bytes;
  cluster.holds_exports = true;
  set_machine_rates(cluster,
                    {machine.link_bytes_per_second, machine.disk_bytes_per_second, machine.disk_operations_per_second});
  return cluster;
}

Scenario parse_scenario(const Json& request) {
  const Json& site = request.at("site");
  Scenario scenario{.seed = request.at("seed"),
                    .worker_count = site.at("worker_count"),
                    .rack_count = site.at("rack_count"),
                    .machine = {.thread_count = site.at("thread_count"),
                                .memory_cap_bytes = site.at("memory_bytes"),
                                .link_bytes_per_second = site.at("link_bytes_per_second"),
                                .disk_bytes_per_second = site.at("disk_bytes_per_second"),
                                .disk_operations_per_second = site.at("disk_operations_per_second"),
                                .has_tls = site.at("has_tls"),
                                .free_disk_bytes = site.at("free_disk_bytes")},
                    .replica_count = site.at("replica_count"),
                    .has_shared_exports = site.at("has_shared_exports"),
                    .step_seconds = site.at("step_seconds"),
                    .max_seconds = site.at("max_seconds")};
  if (const Json& rate = site.at("uplink_bytes_per_second"); !rate.is_null()) scenario.uplink_bytes_per_second = rate;
  for (const Json& fault : request.at("faults")) scenario.faults.push_back(parse_fault(fault));

  DatasetProfiles datasets;
  for (const auto& [name, dataset] : request.at("datasets").items()) datasets[name] = parse_dataset(dataset);
  for (const auto& [name, dataset] : datasets) {
    const uint32_t group_count =
        std::min<uint64_t>(uint64_t{kGroupsPerWorker} * scenario.worker_count, dataset.segment_count);
    scenario.datasets.push_back({.record_count = static_cast<double>(dataset.record_count),
                                 .group_count = group_count,
                                 .members_per_group = static_cast<uint32_t>(dataset.segment_count / group_count)});
  }
  SortSamples samples;
  for (const Json& sample : request.at("sort_samples")) {
    samples[sample.at("job_index")] = {.selectivity = sample.at("selectivity"),
                                       .mean_row_bytes = sample.at("mean_row_bytes"),
                                       .max_row_bytes = sample.at("max_row_bytes"),
                                       .exported_row_bytes = sample.at("exported_row_bytes")};
    for (const Json& region : sample.value("regions", Json::array()))
      samples[sample.at("job_index")].regions.push_back({region.at(0), region.at(1)});
  }
  const Manifest manifest = parse_manifest({{"jobs", request.at("jobs")}});
  const ClusterProfile cluster = build_profile(scenario, site.at("free_disk_bytes"));
  scenario.plans = model_plans(manifest, datasets, cluster, samples);
  if (const Json reuse = request.value("reuse", Json()); !reuse.is_null()) {
    add_reuse_work(scenario.plans, manifest, datasets, cluster, scenario.machine,
                   {reuse.at("kept_day_count"), reuse.at("day_summary_bytes"), reuse.at("rescanned_day_counts")});
  }
  return scenario;
}

// The work is per worker.
std::vector<std::string> describe_stages(const Scenario& scenario) {
  std::vector<std::string> lines;
  for (const auto [plan_index, plan] : std::views::enumerate(scenario.plans)) {
    for (const auto [step_index, step] : std::views::enumerate(plan.steps)) {
      const auto add_line = [&](const StageModel& stage) {
        lines.push_back(
            format_text("plan {} step {}: tasks={} threads={} memory_mib={} cpu_seconds={:.3g} input_bytes={:.3g} "
                        "output_bytes={:.3g} extent_bytes={:.0f} spilled_share={:.2f}",
                        plan_index, step_index, stage.task_count, stage.thread_count, stage.memory_bytes / kMiB,
                        stage.cpu_seconds / scenario.worker_count, stage.input_bytes / scenario.worker_count,
                        stage.output_bytes / scenario.worker_count, stage.extent_bytes, stage.spilled_share));
      };
      add_line(step.scan);
      std::ranges::for_each(step.rounds, add_line);
    }
  }
  return lines;
}

Json simulate_request(const Json& request) {
  const Scenario scenario = parse_scenario(request);
  const SimulationResult result = run_simulation(scenario);
  return {{"failure", result.failure},
          {"seconds", result.seconds},
          {"sample_seconds", result.sample_seconds},
          {"repair_seconds", result.repair_seconds},
          {"recovery_wait_seconds", result.recovery_wait_seconds},
          {"resource_seconds",
           {{"cpu", result.cpu_utilization * result.seconds},
            {"disk", result.disk_utilization * result.seconds},
            {"link", result.link_utilization * result.seconds},
            {"uplink", result.uplink_utilization * result.seconds}}},
          {"storage_read_bytes", result.storage_read_bytes},
          {"peak_disk_bytes", result.peak_disk_bytes},
          {"shuffled_bytes", result.shuffled_bytes},
          {"repeated_bytes", result.repeated_bytes},
          {"slow_worker_count", result.slow_workers.size()},
          {"trace_hash", result.trace_hash},
          {"stages", describe_stages(scenario)},
          {"timeline", result.timeline}};
}

}  // namespace
}  // namespace tercet::simulation

int main(int argument_count, char** arguments) try {
  using namespace tercet;
  spdlog::set_default_logger(spdlog::stderr_logger_st("simulation"));
  spdlog::set_level(spdlog::level::err);
  check_input(argument_count == 2, "usage: simulate_night REQUEST.json");
  std::println("{}", format_json(simulation::simulate_request(parse_json(read_file(arguments[1]), arguments[1]))));
  return 0;
} catch (const std::exception& exception) {
  spdlog::error("{}", exception.what());
  return 1;
}
