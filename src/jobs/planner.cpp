#include "jobs/planner.h"

#include "planning/time_estimate.h"
#include "record/filter.h"
#include "task/worker_memory.h"

namespace tercet {
namespace {

struct JobFamily {
  std::vector<std::string_view> kinds;
  PlanningResult (*plan_jobs)(std::span<const JobSpec>, const DatasetProfile&, const ClusterProfile&);
  TaskFunctionTable (*list_task_functions)();
  bool is_cost_proportional = false;  // To the selected records. Its estimates assume that a filter selects all.
  bool has_serial_tail = false;       // Its last round is one task per job.
  double expected_byte_share = 1;     // Of the worst-case bytes that it sends.
};

// In scheduling order. Sorts come first, so that their transfer and export overlap the other jobs' computation.
const std::vector<JobFamily>& list_families() {
  static const std::vector<JobFamily> families = {
      {{"sort"}, plan_sort_jobs, list_sort_task_functions, true},
      {{"components"}, plan_components_jobs, list_components_task_functions, true, true},
      {{"percentiles", "ranks"}, plan_order_jobs, list_order_task_functions},
      {{"f2", "distinct", "heavy_hitters"},
       plan_statistics_jobs,
       list_statistics_task_functions,
       false,
       false,
       kPartialFillShare},
  };
  return families;
}

size_t find_family_index(const std::string& kind) {
  const auto& families = list_families();
  const auto family = std::ranges::find_if(
      families, [&](const JobFamily& candidate) { return std::ranges::contains(candidate.kinds, kind); });
  check_input(family != families.end(),
              "field \"kind\": \"{}\" is not one of sort, percentiles, ranks, f2, distinct, heavy_hitters, components",
              kind);
  return family - families.begin();
}

void validate_job_input(const JobSpec& job, const DatasetProfiles& datasets) {
  const auto dataset = datasets.find(job.dataset);
  check_input(dataset != datasets.end(), "field \"dataset\": \"{}\" does not exist", job.dataset);
  try {
    validate_filter(dataset->second.schema, job.where);
  } catch (const Error& error) {
    throw_error(error.get_code(), "field \"where\": {}", error.what());
  }
}

// Across machines a serial tail is limited by one link, so it starts first and overlaps the other jobs.
int get_schedule_rank(size_t family_index, const ClusterProfile& cluster) {
  return list_families()[family_index].has_serial_tail && !cluster.is_single_host ? -1 : static_cast<int>(family_index);
}

void add_expected_work(WorkEstimate& work, const JobSpec& job, JobEstimate estimate) {
  const JobFamily& family = list_families()[find_family_index(job.kind)];
  estimate.network_bytes *= family.expected_byte_share;
  estimate.temporary_bytes *= family.expected_byte_share;
  work.add_job(estimate, !job.where.empty() && family.is_cost_proportional ? kAssumedSelectivity : 1);
}

}  // namespace

std::string describe_round_refusal(const JobSpec& job, uint32_t planned_rounds) {
  return std::format("rounds={} is below planned_rounds={}; set \"rounds\" to {} or more", job.round_budget,
                     planned_rounds, planned_rounds);
}

PlanningResult plan_batch(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster) {
  PlanningResult result;
  // Jobs share a plan only within one priority, so that an urgent job does not wait for the others' work.
  std::map<std::tuple<int, int, std::string>, std::vector<JobSpec>> groups;
  for (const JobSpec& job : manifest.jobs) {
    if (manifest.invalid_reasons.contains(job.index)) {
      result.estimates[job.index].invalid_reason = manifest.invalid_reasons.at(job.index);
      continue;
    }
    try {
      const size_t family_index = find_family_index(job.kind);
      validate_job_input(job, datasets);
      groups[{-job.priority, get_schedule_rank(family_index, cluster), job.dataset}].push_back(job);
    } catch (const Error& error) {
      result.estimates[job.index].invalid_reason = error.what();
    }
  }
  for (const auto& [key, jobs] : groups) {
    PlanningResult family_result =
        list_families()[find_family_index(jobs[0].kind)].plan_jobs(jobs, datasets.at(jobs[0].dataset), cluster);
    result.estimates.merge(family_result.estimates);
    std::ranges::move(family_result.plans, std::back_inserter(result.plans));
  }
  for (auto& [index, estimate] : result.estimates) {
    for (std::string* reason : {&estimate.invalid_reason, &estimate.refusal_reason}) {
      if (!reason->empty()) *reason = std::format("job \"{}\": {}", manifest.jobs[index].name, *reason);
    }
  }
  return result;
}

Json describe_plan(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster) {
  const PlanningResult result = plan_batch(manifest, datasets, cluster);
  double stored_bytes = 0;
  for (const auto& [name, dataset] : datasets) stored_bytes += dataset.stored_bytes;
  Json jobs = Json::array();
  double cpu_seconds = 0;
  double network_bytes = 0;
  WorkEstimate batch_work(cluster, stored_bytes);
  for (const auto& [index, estimate] : result.estimates) {
    const JobSpec& job = manifest.jobs[index];
    const bool is_invalid = !estimate.invalid_reason.empty();
    const std::string& error = is_invalid ? estimate.invalid_reason : estimate.refusal_reason;
    WorkEstimate job_work(cluster, error.empty() ? datasets.at(job.dataset).stored_bytes : 0);
    if (error.empty()) {
      add_expected_work(job_work, job, estimate);
      add_expected_work(batch_work, job, estimate);
      cpu_seconds += estimate.cpu_seconds + estimate.serial_seconds;
      network_bytes += estimate.network_bytes;
    }
    jobs.push_back({{"name", job.name},
                    {"kind", job.kind},
                    {"state", error.empty() ? "planned"
                              : is_invalid  ? "failed"
                                            : "refused"},
                    {"error", error.empty() ? Json() : Json(error)},
                    {"is_invalid", is_invalid},
                    {"rounds",
                     {{"budget", job.round_budget},
                      {"planned", estimate.planned_rounds},
                      {"full_shuffles", estimate.full_shuffle_count}}},
                    {"plan", estimate.plan_name},
                    {"explanation", estimate.explanation},
                    {"memory_bytes", estimate.memory_bytes},
                    {"sample_bytes", estimate.sample_bytes},
                    {"network_bytes", std::round(estimate.network_bytes)},
                    {"disk_bytes", std::round(estimate.disk_bytes)},
                    {"estimated_seconds", job_work.estimate_resources().estimate_wall_seconds()}});
  }
  const ResourceSeconds seconds = batch_work.estimate_resources();
  return {{"cluster",
           {{"worker_count", cluster.worker_count},
            {"machine_count", cluster.machine_count},
            {"thread_count", cluster.thread_count},
            {"memory_bytes", cluster.memory_cap_bytes}}},
          {"cpu_seconds", cpu_seconds},
          {"network_bytes", std::round(network_bytes)},
          {"estimated_seconds", seconds.estimate_wall_seconds()},
          {"resource_seconds",
           {{"cpu", seconds.cpu},
            {"network", seconds.network},
            {"disk", seconds.disk},
            {"serial", seconds.serial},
            {"sample", seconds.sample}}},
          {"jobs", jobs}};
}

ClusterProfile build_cluster_profile(uint32_t worker_count, uint32_t thread_count, uint64_t memory_cap_bytes) {
  const WorkerMemory memory = divide_worker_memory(memory_cap_bytes, thread_count);
  ClusterProfile cluster{.worker_count = worker_count,
                         .thread_count = thread_count,
                         .memory_cap_bytes = memory_cap_bytes,
                         .task_memory_bytes = memory.task_bytes,
                         .interactive_memory_bytes = memory.interactive_bytes,
                         .max_parameter_bytes = memory.parameter_bytes,
                         .free_disk_bytes = uint64_t{1} << 50,
                         .machine_count = worker_count,
                         .machine_core_count = thread_count,
                         .machine_memory_bytes = memory_cap_bytes};
  set_machine_rates(cluster, {});
  return cluster;
}

void set_machine_rates(ClusterProfile& cluster, const MachineRates& rates) {
  const double share = static_cast<double>(cluster.machine_count) / cluster.worker_count;
  cluster.network_bytes_per_second = share * rates.network_bytes_per_second.value_or(kDefaultNetworkBytesPerSecond);
  cluster.disk_bytes_per_second = share * rates.disk_bytes_per_second.value_or(kDefaultDiskBytesPerSecond);
}

TaskFunction find_task_function(std::string_view name) {
  for (const JobFamily& family : list_families()) {
    if (const TaskFunctionTable table = family.list_task_functions(); table.contains(name)) return table.at(name);
  }
  throw_error(ErrorCode::kInternal, "unknown task function \"{}\"", name);
}

}  // namespace tercet
