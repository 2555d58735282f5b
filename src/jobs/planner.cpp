#include "jobs/planner.h"

#include "base/units.h"
#include "jobs/size_probe.h"
#include "planning/disk_demand.h"
#include "planning/expiry_check.h"
#include "planning/memory_cap.h"
#include "planning/time_pruning.h"
#include "record/filter.h"
#include "task/worker_memory.h"

namespace tercet {
namespace {

const JobFamily& get_family(const JobSpec& job) { return get_job_kind(job.kind).get_family(job.fields); }

// Validates the job against its dataset, and sets its scanned_share.
JobSpec resolve_job(JobSpec job, const DatasetProfile& dataset, TimePruner& pruner) {
  job.scanned_share = pruner.estimate_scanned_share(pruner.get_job_bounds(job));
  check_expiry(job, get_family(job), dataset, pruner);
  return job;
}

// Plans jobs of one family and dataset, refuses those that do not fit the disks, and subtracts the output of the others
// from the free space of `cluster`.
PlanningResult plan_within_free_space(std::vector<JobSpec> jobs, const DatasetProfile& dataset,
                                      ClusterProfile& cluster) {
  const ClusterProfile initial_cluster = cluster;
  const JobFamily& family = get_family(jobs[0]);
  PlanningResult refusals;
  while (!jobs.empty()) {
    cluster = initial_cluster;
    PlanningResult result = family.plan_jobs(jobs, dataset, cluster);
    for (const JobSpec& job : jobs) {
      JobEstimate& estimate = result.estimates.at(job.index);
      if (!estimate.invalid_reason.empty() || !estimate.refusal_reason.empty()) continue;
      // A sort has fitted its key windows to the free space. A filtered job is measured when it runs.
      if (estimate.window_count == 0 && !family.has_own_disk_check && !job.has_filter() &&
          (estimate.full_shuffle_count > 0 || job.has_parts)) {
        estimate.refusal_reason = describe_disk_refusal({.scratch_bytes = estimate.disk_bytes}, cluster);
        if (!estimate.refusal_reason.empty()) {
          refusals.estimates[job.index] = estimate;
          continue;
        }
      }
      subtract_free_disk_bytes(cluster, estimate.retained_bytes);
    }
    if (std::erase_if(jobs, [&](const JobSpec& job) { return refusals.estimates.contains(job.index); }) > 0) continue;
    result.estimates.merge(refusals.estimates);
    return result;
  }
  return refusals;
}

void set_scratch_shares(PlanningResult& result, double free_bytes) {
  for (Plan& plan : result.plans) {
    if (plan.scratch_bytes == 0) {
      for (const JobIndex index : plan.jobs) plan.scratch_bytes += result.estimates.at(index).disk_bytes;
    }
    plan.scratch_share = plan.scratch_bytes / (free_bytes + 1);
  }
}

// Returns why the workers cannot hold the job's filter or the batch's, or an empty string.
std::string describe_filter_refusal(const JobSpec& job, uint64_t batch_filter_bytes, const ClusterProfile& cluster) {
  // A tenth of the parameters and half of the task memory are left to the rest of the job.
  const uint64_t parameter_bytes = divide_rounding_up(job.where.size(), 9) * 10;
  const uint64_t task_bytes = 2 * batch_filter_bytes;
  const bool has_task_memory = task_bytes <= cluster.task_memory_bytes;
  if (has_task_memory && parameter_bytes <= cluster.max_parameter_bytes) return {};
  return format_text(
      "the {}'s filter takes {}, too much for the workers' memory cap of {}; a memory cap of {} MiB would do",
      has_task_memory ? "job" : "batch", format_byte_size(has_task_memory ? job.where.size() : batch_filter_bytes),
      format_byte_size(cluster.memory_cap_bytes), find_sufficient_cap(cluster, task_bytes, parameter_bytes) / kMiB);
}

// Plans jobs of one family and dataset within the memory that the batch's filter leaves.
PlanningResult plan_family(std::vector<JobSpec> jobs, const DatasetProfile& dataset, ClusterProfile& cluster) {
  const auto get_filter_bytes = [&](const std::string& where) {
    return FilterSet::get_memory_bytes(dataset.schema, {&where, 1});
  };
  uint64_t batch_filter_bytes = get_filter_bytes(jobs[0].batch_where);
  // The worker's allowance for each thread covers an empty filter.
  batch_filter_bytes -= std::min(batch_filter_bytes, get_filter_bytes(""));
  std::map<JobIndex, JobEstimate> refusals;
  std::erase_if(jobs, [&](const JobSpec& job) {
    const std::string reason = describe_filter_refusal(job, batch_filter_bytes, cluster);
    if (!reason.empty()) refusals[job.index].refusal_reason = reason;
    return !reason.empty();
  });
  PlanningResult result;
  if (!jobs.empty()) {
    const uint64_t interactive_filter_bytes = std::min(cluster.interactive_memory_bytes, batch_filter_bytes);
    cluster.task_memory_bytes -= batch_filter_bytes;
    cluster.interactive_memory_bytes -= interactive_filter_bytes;
    result = plan_within_free_space(std::move(jobs), dataset, cluster);
    cluster.task_memory_bytes += batch_filter_bytes;
    cluster.interactive_memory_bytes += interactive_filter_bytes;
  }
  for (Plan& plan : result.plans) plan.batch_filter_bytes = batch_filter_bytes;
  result.estimates.merge(refusals);
  return result;
}

const TaskFunctionTable& find_function_table(std::string_view name) {
  for (const JobKind& kind : list_job_kinds()) {
    for (const JobFamily* family : {kind.family, kind.limited_family}) {
      if (family != nullptr && family->task_functions.contains(name)) return family->task_functions;
    }
  }
  static const TaskFunctionTable kProbeFunctions = list_probe_task_functions();
  check_invariant(kProbeFunctions.contains(name), "unknown task function \"{}\"", name);
  return kProbeFunctions;
}

template <class Function>
Function find_function(std::string_view name) {
  const auto* function = std::get_if<Function>(&find_function_table(name).at(name));
  return function != nullptr ? *function : nullptr;
}

}  // namespace

std::string describe_round_refusal(const JobSpec& job, uint32_t planned_rounds) {
  return format_text("rounds={} is below planned_rounds={}; set \"rounds\" to {} or more", job.round_budget,
                     planned_rounds, planned_rounds);
}

PlanningResult plan_batch(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster,
                          const SortReuses& sort_reuses) {
  PlanningResult result;
  // Jobs share a plan only within one priority, so that an urgent job does not wait for the others' work.
  std::map<std::tuple<int, int, std::string, bool, std::optional<std::pair<RecordExtent, bool>>>, std::vector<JobSpec>>
      groups;
  std::map<std::string, TimePruner> pruners;
  for (const JobSpec& job : manifest.jobs) {
    if (manifest.invalid_reasons.contains(job.index)) {
      result.estimates[job.index].invalid_reason = manifest.invalid_reasons.at(job.index);
      continue;
    }
    try {
      const int rank = get_family(job).schedule_rank;
      check_input(datasets.contains(job.dataset), "field \"dataset\": \"{}\" does not exist", job.dataset);
      const DatasetProfile& dataset = datasets.at(job.dataset);
      JobSpec resolved_job = resolve_job(job, dataset, pruners.try_emplace(job.dataset, dataset).first->second);
      std::optional<std::pair<RecordExtent, bool>> extent;
      if (const auto reuse = sort_reuses.find(job.index); reuse != sort_reuses.end()) {
        restrict_sort_job(resolved_job, reuse->second);
        extent = {reuse->second.extent, reuse->second.is_restricted};
      }
      groups[{-job.priority, rank, job.dataset, job.is_incremental, extent}].push_back(std::move(resolved_job));
    } catch (const Error& error) {
      result.estimates[job.index].invalid_reason = error.what();
    }
  }
  ClusterProfile remaining_cluster = cluster;
  for (auto& [key, jobs] : groups) {
    DatasetProfile dataset = datasets.at(jobs[0].dataset);
    if (sort_reuses.contains(jobs[0].index)) restrict_dataset_profile(dataset, sort_reuses.at(jobs[0].index));
    PlanningResult family_result = plan_family(std::move(jobs), dataset, remaining_cluster);
    result.estimates.merge(family_result.estimates);
    std::ranges::move(family_result.plans, std::back_inserter(result.plans));
  }
  set_scratch_shares(result, get_free_disk_bytes(remaining_cluster));
  for (const JobSpec& job : manifest.jobs) {
    JobEstimate& estimate = result.estimates.at(job.index);
    for (std::string* reason : {&estimate.invalid_reason, &estimate.refusal_reason}) {
      if (!reason->empty()) *reason = format_text("job \"{}\": {}", job.name, *reason);
    }
  }
  return result;
}

double estimate_work_seconds(const JobSpec& job, const JobEstimate& estimate, const DatasetProfiles& datasets,
                             const ClusterProfile& cluster) {
  WorkEstimate work(cluster, datasets);
  work.add_job(job, get_family(job), estimate);
  return work.estimate_resources().estimate_wall_seconds();
}

Json describe_plan(const Manifest& manifest, const DatasetProfiles& datasets, const ClusterProfile& cluster) {
  const PlanningResult result = plan_batch(manifest, datasets, cluster);
  Json jobs = Json::array();
  double cpu_seconds = 0;
  double network_bytes = 0;
  WorkEstimate batch_work(cluster, datasets);
  for (const auto& [index, estimate] : result.estimates) {
    const JobSpec& job = manifest.jobs[index];
    const bool is_invalid = !estimate.invalid_reason.empty();
    const std::string& error = is_invalid ? estimate.invalid_reason : estimate.refusal_reason;
    if (error.empty()) {
      batch_work.add_job(job, get_family(job), estimate);
      cpu_seconds += estimate.cpu_seconds + estimate.serial_seconds;
      network_bytes += estimate.network_bytes;
    }
    jobs.push_back(
        {{"name", job.name},
         {"kind", job.kind},
         {"state", error.empty() ? "planned"
                   : is_invalid  ? "failed"
                                 : "refused"},
         {"error", error.empty() ? Json() : Json(error)},
         {"is_invalid", is_invalid},
         {"rounds",
          {{"budget", job.round_budget},
           {"planned", estimate.planned_rounds + (estimate.may_extend_plan ? 1 : 0)},
           {"full_shuffles", estimate.full_shuffle_count}}},
         {"plan", estimate.plan_name},
         {"explanation", estimate.explanation},
         {"memory_bytes", estimate.memory_bytes},
         {"sample_bytes", estimate.sample_bytes},
         {"network_bytes", std::round(estimate.network_bytes)},
         {"disk_bytes", std::round(estimate.disk_bytes)},
         {"estimated_seconds", error.empty() ? estimate_work_seconds(job, estimate, datasets, cluster) : 0}});
    if (estimate.window_count > 0) jobs.back()["window_count"] = estimate.window_count;
  }
  const ResourceSeconds seconds = batch_work.estimate_resources();
  const IoEstimate io = batch_work.estimate_io();
  const double workers_per_machine = static_cast<double>(cluster.worker_count) / cluster.machine_count;
  return {{"cluster",
           {{"worker_count", cluster.worker_count},
            {"machine_count", cluster.machine_count},
            {"thread_count", cluster.thread_count},
            {"memory_bytes", cluster.memory_cap_bytes},
            {"free_disk_bytes", cluster.free_disk_bytes},
            {"network_bytes_per_second", workers_per_machine * cluster.network_bytes_per_second},
            {"disk_bytes_per_second", workers_per_machine * cluster.disk_bytes_per_second},
            {"disk_operations_per_second", workers_per_machine * cluster.disk_operations_per_second},
            {"rack_size", cluster.rack_machine_count > 0 ? Json(cluster.rack_machine_count) : Json()},
            {"rack_bytes_per_second", cluster.rack_bytes_per_second > 0 ? Json(cluster.rack_bytes_per_second) : Json()},
            {"export_to_worker_disks", cluster.holds_exports}}},
          {"io",
           {{"storage_read_bytes", std::round(io.storage_read_bytes)},
            {"scratch_written_bytes", std::round(io.scratch_bytes)},
            {"scratch_read_bytes", std::round(io.scratch_bytes)},
            {"network_bytes", std::round(io.network_bytes)},
            {"export_bytes", std::round(io.export_bytes)}}},
          {"cpu_seconds", cpu_seconds},
          {"network_bytes", std::round(network_bytes)},
          {"estimated_seconds", seconds.estimate_wall_seconds()},
          {"stall_seconds", seconds.stall},
          {"resource_seconds",
           {{"cpu", seconds.cpu},
            {"network", seconds.network},
            {"disk", seconds.disk},
            {"uplink", seconds.uplink},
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

TaskFunction find_task_function(std::string_view name) { return find_function<TaskFunction>(name); }
ScanConsumerFactory find_scan_consumer(std::string_view name) { return find_function<ScanConsumerFactory>(name); }

}  // namespace tercet
