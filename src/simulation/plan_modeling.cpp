#include "simulation/plan_modeling.h"

#include <ranges>

#include "base/message.h"
#include "jobs/sort/tasks.h"
#include "planning/hardware_cost.h"

namespace tercet::simulation {
namespace {

// Records the stages that a plan starts.
class PlanRecorder final : public PlanContext {
 public:
  struct Step {
    StageSpec scan;
    std::vector<RoundSpec> rounds;
  };

  PlanRecorder(const DatasetProfile& dataset, const PlanningResult& planning, std::span<const double> selectivities)
      : dataset_(dataset), planning_(planning), selectivities_(selectivities) {}

  const std::vector<Step>& get_steps() const { return steps_; }

  StageId define_scan(StageSpec stage) override {
    steps_.push_back({std::move(stage)});
    return stage_count_++;
  }
  StageId start_round(RoundSpec round) override {
    if (round.stage.function == "sort.splitters") reports_[stage_count_] = build_sample_reports(round);
    steps_.back().rounds.push_back(std::move(round));
    return stage_count_++;
  }
  std::optional<std::vector<Bytes>> wait_for_round(StageId round) override {
    return reports_.contains(round) ? std::optional(reports_.at(round)) : std::nullopt;
  }
  void release_stage(StageId) override {}
  void wait_for_release(StageId) override {}
  void record_selected_count(JobIndex, int64_t) override {}
  void add_report_field(JobIndex, const std::string&, const Json&) override {}
  void finish_job(JobIndex, Json) override {}
  void finish_job_with_parts(JobIndex, Json, StageId, std::vector<RankOffsets>) override {}
  void fail_job(JobIndex, std::string message) override { throw Error(ErrorCode::kInvalidInput, message); }

 private:
  std::vector<Bytes> build_sample_reports(const RoundSpec& round) const {
    std::vector<Bytes> reports;
    for (const Bytes& message : round.task_parameters) {
      const auto parameters = decode_message<SplitterParameters>(message);
      double selectivity = 0;
      for (const JobIndex job : parameters.sort.spec.list_jobs()) selectivity += selectivities_[job];
      const auto record_count = static_cast<double>(dataset_.record_count);
      const auto row_count = static_cast<uint64_t>(std::min(selectivity, 1.0) * record_count);
      const double row_bytes = planning_.estimates.at(parameters.sort.spec.get_first_job()).output_bytes / record_count;
      reports.push_back(encode_message(SplitterReport{{.row_count = row_count,
                                                       .sample_count = parameters.policy.choose_sample_count(row_count),
                                                       .mean_row_bytes = row_bytes,
                                                       .max_row_bytes = row_bytes,
                                                       .counts = parameters.policy.choose_range_counts(row_count)}}));
    }
    return reports;
  }

  const DatasetProfile& dataset_;
  const PlanningResult& planning_;
  std::span<const double> selectivities_;
  std::vector<Step> steps_;
  std::map<StageId, std::vector<Bytes>> reports_;
  StageId stage_count_ = 0;
};

class PlanModeler {
 public:
  PlanModeler(const DatasetProfile& dataset, const ClusterProfile& cluster, const PlanningResult& planning,
              std::span<const double> selectivities)
      : dataset_(dataset), cluster_(cluster), planning_(planning), selectivities_(selectivities) {}

  // Models a sample, or a group of sorts.
  StepModel model_recorded_step(const PlanRecorder::Step& recorded) const {
    StepModel step{.scan = model_scan(recorded.scan, 1)};
    for (const RoundSpec& round : recorded.rounds) {
      RoundWork work;
      for (const JobIndex job : round.jobs) {
        const JobEstimate& estimate = planning_.estimates.at(job);
        const double selectivity = selectivities_[job];
        if (round.part_outputs.empty()) {
          work.cpu_seconds += estimate.sample_seconds;
          work.bytes += static_cast<double>(estimate.sample_bytes);
          continue;
        }
        // The jobs of one shuffle share the rows of the widest.
        work.cpu_seconds = std::max(work.cpu_seconds, selectivity * estimate.cpu_seconds);
        work.bytes = std::max(work.bytes, selectivity * estimate.output_bytes);
        work.export_bytes += selectivity * estimate.output_bytes;
      }
      if (!round.part_outputs.empty()) {
        step.scan.cpu_seconds += kRoutingCpuShare * work.cpu_seconds;
        work.cpu_seconds *= 1 - kRoutingCpuShare;
      }
      add_round(step, round, work);
    }
    return finish_step(std::move(step));
  }

  // Gives the step `share` of the work of those of `jobs` that need scan `scan_index`, or returns nullopt if none does.
  std::optional<StepModel> model_repeated_step(const PlanRecorder::Step& recorded, std::span<const JobIndex> jobs,
                                               const JobFamily& family, uint32_t scan_index, double share) const {
    JobEstimate total;
    for (const JobIndex job : jobs) {
      const JobEstimate& estimate = planning_.estimates.at(job);
      const double scan_count = std::max(std::round(estimate.scan_count), 1.0);
      if (scan_index >= scan_count) continue;
      const double job_share = share / scan_count;
      total.scanned_bytes += job_share * estimate.scanned_bytes;
      total.cpu_seconds += job_share * estimate.cpu_seconds;
      total.network_bytes += job_share * family.expected_byte_share * estimate.network_bytes;
      total.serial_seconds = std::max(total.serial_seconds, job_share * estimate.serial_seconds);
    }
    if (total.scanned_bytes == 0) return std::nullopt;
    const double column_share = std::min(1.0, total.scanned_bytes / static_cast<double>(dataset_.stored_bytes));
    StepModel step{.scan = model_scan(recorded.scan, column_share)};
    step.scan.cpu_seconds = total.cpu_seconds;
    // One round stands for all that read this scan, and a final merge runs beside it instead of after it.
    RoundSpec round = recorded.rounds.at(0);
    round.task_parameters.resize(std::max<size_t>(round.task_parameters.size(), cluster_.worker_count));
    add_round(step, round, {.bytes = total.network_bytes});
    if (total.serial_seconds > 0) {
      round.task_parameters.resize(1);
      add_round(step, round,
                {.cpu_seconds = total.serial_seconds, .bytes = total.network_bytes / cluster_.worker_count});
    }
    return finish_step(std::move(step));
  }

 private:
  static constexpr double kRoutingCpuShare = 0.35;
  static constexpr double kMinExtentBytes = 4 * kKiB;

  struct RoundWork {
    double cpu_seconds = 0;
    double bytes = 0;
    double export_bytes = 0;
  };

  StageModel model_scan(const StageSpec& scan, double column_share) const {
    const bool is_sample = scan.block_kind == BlockKind::kSample;
    const double size = column_share * static_cast<double>(dataset_.stored_bytes) / (is_sample ? kSampleInterval : 1);
    return {.memory_bytes = scan.memory_bytes,
            .thread_count = scan.thread_count,
            .block_kind = scan.block_kind,
            .input_bytes = size,
            .extent_bytes = std::min<double>(kMiB, size / static_cast<double>(dataset_.segment_count))};
  }

  void add_round(StepModel& step, const RoundSpec& round, const RoundWork& work) const {
    const auto task_count = static_cast<uint32_t>(round.task_parameters.size());
    const WorkerIo io{.network_bytes = work.bytes,
                      .request_count = 1.0 * task_count * cluster_.worker_count,
                      .disk_bytes = work.bytes + work.export_bytes};
    step.scan.output_bytes += work.bytes;
    step.rounds.push_back({.memory_bytes = round.stage.memory_bytes,
                           .thread_count = round.stage.thread_count,
                           .task_count = task_count,
                           .cpu_seconds = work.cpu_seconds + estimate_io_cpu_seconds(io, cluster_),
                           .input_bytes = work.bytes,
                           .output_bytes = work.export_bytes});
  }

  // A scan writes runs of at most its memory, and each run has one extent for each task.
  StepModel finish_step(StepModel step) const {
    StageModel& scan = step.scan;
    scan.cpu_seconds += estimate_io_cpu_seconds({.disk_bytes = scan.input_bytes + scan.output_bytes}, cluster_);
    const double run_count =
        std::max<double>(cluster_.worker_count, scan.output_bytes / static_cast<double>(scan.memory_bytes));
    for (StageModel& round : step.rounds) {
      round.extent_bytes = std::clamp<double>(round.input_bytes / round.task_count / run_count, kMinExtentBytes, kMiB);
    }
    return step;
  }

  const DatasetProfile& dataset_;
  const ClusterProfile& cluster_;
  const PlanningResult& planning_;
  std::span<const double> selectivities_;
};

}  // namespace

std::vector<PlanModel> model_plans(const Manifest& manifest, const DatasetProfiles& datasets,
                                   const ClusterProfile& cluster, std::span<const double> selectivities) {
  const PlanningResult planning = plan_batch(manifest, datasets, cluster);
  for (const JobEstimate& estimate : planning.estimates | std::views::values) {
    const std::string reason = estimate.invalid_reason + estimate.refusal_reason;
    check_input(reason.empty(), "{}", reason);
  }
  std::vector<PlanModel> models;
  for (const Plan& plan : planning.plans) {
    const JobSpec& first_job = manifest.jobs[plan.jobs[0]];
    const auto dataset = datasets.find(first_job.dataset);
    PlanRecorder recorder(dataset->second, planning, selectivities);
    plan.run(recorder);
    const PlanModeler modeler(dataset->second, cluster, planning, selectivities);
    PlanModel& model = models.emplace_back();
    model.dataset_index = std::distance(datasets.begin(), dataset);
    std::vector<const PlanRecorder::Step*> repeated_steps;
    for (const PlanRecorder::Step& step : recorder.get_steps()) {
      if (first_job.kind != "sort" && step.scan.block_kind != BlockKind::kSample) {
        repeated_steps.push_back(&step);
        continue;
      }
      // A sort's scan starts after the sample, and while the previous group is still sorted.
      const bool follows_sample = model.steps.empty() || model.steps.back().rounds[0].output_bytes == 0;
      model.steps.push_back(modeler.model_recorded_step(step));
      model.steps.back().overlaps_previous_step = !follows_sample;
    }
    for (size_t index = 0; !repeated_steps.empty(); ++index) {
      const auto step = modeler.model_repeated_step(*repeated_steps[index % repeated_steps.size()], plan.jobs,
                                                    *get_job_kind(first_job.kind).family, index / repeated_steps.size(),
                                                    1.0 / static_cast<double>(repeated_steps.size()));
      if (!step) break;
      model.steps.push_back(*step);
    }
  }
  return models;
}

}  // namespace tercet::simulation
