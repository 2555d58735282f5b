#include "simulation/reuse_modeling.h"

#include <ranges>

#include "planning/hardware_cost.h"

namespace tercet::simulation {
namespace {

bool scans_records(const StepModel& step) { return step.scan.block_kind == BlockKind::kRecords; }

// Samples of keys have the measured size at any scale. A merged sketch is as large as one worker's output.
void add_summary_reads(PlanModel& model, const ClusterProfile& cluster, const MachineModel& machine,
                       const ReuseSample& sample) {
  for (StepModel& step : model.steps | std::views::filter(scans_records)) {
    StageModel& round = step.rounds.front();
    const double day_bytes = sample.day_summary_bytes + round.input_bytes / cluster.worker_count;
    round.input_bytes += sample.kept_day_count * day_bytes;
    step.scan.output_bytes += sample.kept_day_count * day_bytes;
    // Every task waits while one holder sends a whole day, and while another receives the new one.
    round.cpu_seconds += round.task_count * round.thread_count * 2 * day_bytes /
                         std::min(machine.link_bytes_per_second, machine.disk_bytes_per_second);
  }
}

// The plan's last scan also reads the columns of these jobs, on as many kept days as any of them has needed.
void add_rescan(PlanModel& model, const Plan& plan, Manifest manifest, const DatasetProfiles& datasets,
                const ClusterProfile& cluster, const ReuseSample& sample) {
  double day_count = 0;
  for (const JobSpec& job : manifest.jobs) {
    if (sample.rescanned_day_counts.contains(job.index) && std::ranges::contains(plan.jobs, job.index)) {
      day_count = std::max(day_count, sample.rescanned_day_counts.at(job.index));
    } else {
      manifest.invalid_reasons.try_emplace(job.index);  // The planner skips it.
    }
  }
  if (day_count == 0) return;
  StepModel& step = model.steps.back();
  check_invariant(scans_records(step), "the last step of a plan with rescanned jobs scans only samples");
  for (const auto& [index, estimate] : plan_batch(manifest, datasets, cluster).estimates) {
    const double factor = day_count / std::max(std::round(estimate.scan_count), 1.0);
    const double input_bytes = factor * estimate.scanned_bytes;
    const double output_bytes =
        factor * get_job_kind(manifest.jobs[index].kind).family->expected_byte_share * estimate.network_bytes;
    step.scan.cpu_seconds +=
        factor * estimate.cpu_seconds +
        estimate_io_cpu_seconds({.network_bytes = output_bytes, .disk_bytes = input_bytes + output_bytes}, cluster);
    step.scan.input_bytes += input_bytes;
    step.scan.output_bytes += output_bytes;
    step.rounds.front().input_bytes += output_bytes;
  }
}

}  // namespace

void add_reuse_work(std::span<PlanModel> models, const Manifest& manifest, const DatasetProfiles& datasets,
                    const ClusterProfile& cluster, const MachineModel& machine, const ReuseSample& sample) {
  const PlanningResult planning = plan_batch(manifest, datasets, cluster);
  for (const auto& [model, plan] : std::views::zip(models, planning.plans)) {
    const std::string& kind = manifest.jobs[plan.jobs.front()].kind;
    if (kind == "sort" || kind == "components") continue;
    add_summary_reads(model, cluster, machine, sample);
    add_rescan(model, plan, manifest, datasets, cluster, sample);
  }
}

}  // namespace tercet::simulation
