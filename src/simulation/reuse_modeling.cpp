#include "simulation/reuse_modeling.h"

#include <ranges>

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
  StepModel& last_step = model.steps.back();
  for (const PlanModel& rescan : model_plans(manifest, datasets, cluster, {})) {
    const StepModel& step = *std::ranges::find_if(rescan.steps, scans_records);
    last_step.scan.cpu_seconds += day_count * step.scan.cpu_seconds;
    last_step.scan.input_bytes += day_count * step.scan.input_bytes;
    last_step.scan.output_bytes += day_count * step.rounds.front().input_bytes;
    last_step.rounds.front().input_bytes += day_count * step.rounds.front().input_bytes;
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
