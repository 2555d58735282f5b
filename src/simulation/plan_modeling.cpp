#include "simulation/plan_modeling.h"

#include <ranges>

#include "base/message.h"
#include "jobs/row_count.h"
#include "jobs/sort/tasks.h"
#include "planning/hardware_cost.h"
#include "sort/external_sorter.h"
#include "sort/slice_store.h"
#include "sort/splitters.h"

namespace tercet::simulation {
namespace {

// Returns the sample of the shuffle that `jobs` share. Its rows have the sizes of the least selective job's.
SortSample merge_samples(const SortSamples& samples, std::span<const JobIndex> jobs) {
  const auto job_samples = jobs | std::views::transform([&](JobIndex job) { return samples.at(job); });
  SortSample merged = std::ranges::max(job_samples, {}, &SortSample::selectivity);
  double total_selectivity = 0;
  for (const SortSample& sample : job_samples) total_selectivity += sample.selectivity;
  merged.selectivity = std::min(total_selectivity, 1.0);
  return merged;
}

// Returns the share of a part of `row_count` rows that its task writes to disk.
double compute_spilled_share(const PartParameters& part, double row_count, double row_bytes) {
  if (part.store_bytes == 0) {
    // A sorter writes its whole buffer each time that it is full.
    const size_t size = ExternalSorter::get_memory_bytes(part.spec.bounds, static_cast<uint64_t>(row_count));
    const size_t spilled_size = (size - 1) / part.sorter_bytes * part.sorter_bytes;
    return static_cast<double>(spilled_size) / static_cast<double>(size);
  }
  const double stored_share =
      static_cast<double>(part.store_bytes) /
      static_cast<double>(SliceStore::get_memory_bytes(static_cast<size_t>(row_bytes * row_count)));
  if (stored_share >= 1) return 0;
  // Refined slices pass through the store a second time.
  return (part.refined_range_count > 0 ? 2 : 1) *
         (1 - stored_share * (1 - SliceStore::get_spill_share(part.store_bytes)));
}

// Averages over the parts' sizes, which are normally distributed with the error of `samples_per_part`.
double compute_mean_spilled_share(const RoundSpec& round, double row_bytes, double samples_per_part) {
  constexpr int kStepsPerDeviation = 8;
  const auto part = decode_message<PartParameters>(round.stage.parameters);
  double total_weight = 0;
  double spilled_weight = 0;
  for (int step = -3 * kStepsPerDeviation; step <= 3 * kStepsPerDeviation; ++step) {
    const double deviation = 1.0 * step / kStepsPerDeviation;
    const double size_ratio = std::max(1 + deviation / std::sqrt(std::max(samples_per_part, 1.0)), 0.0);
    const double weight = size_ratio * std::exp(-deviation * deviation / 2);
    total_weight += weight;
    spilled_weight +=
        weight * compute_spilled_share(part, size_ratio * static_cast<double>(part.expected_row_count), row_bytes);
  }
  return spilled_weight / total_weight;
}

// Returns splitters with distinct leading addresses, except for one address that has the workload's frequent key.
Bytes build_splitters(const SortSpec& spec, size_t range_count) {
  constexpr size_t kFrequentKeyPercent = 8;
  constexpr Word kKeyCount = Word{1} << 40;
  const size_t stride = RowLayout(spec.list_routing_bounds()).get_stride();
  const size_t first_frequent_index = range_count / 3 + 1;
  std::vector<Word> splitters((range_count - 1) * stride);
  for (size_t index = 0; index + 1 < range_count; ++index) {
    const bool is_frequent = index - first_frequent_index < range_count * kFrequentKeyPercent / 100;
    splitters[(index + 1) * stride - 1] = splitters[index * stride + std::min<size_t>(2, stride - 1)] = index;
    splitters[index * stride] = is_frequent ? kKeyCount / 3 : kKeyCount * index / range_count;
  }
  return encode_splitters(get_unlimited_budget(), splitters, stride, range_count);
}

// Records the stages that a plan starts.
class PlanRecorder final : public PlanContext {
 public:
  struct Step {
    StageSpec scan;
    std::vector<RoundSpec> rounds;
    size_t overlapped_step_count = 0;
    size_t required_delivered_step_count = 0;
  };

  PlanRecorder(const DatasetProfile& dataset, const SortSamples& samples) : dataset_(dataset), samples_(samples) {}

  const std::vector<Step>& get_steps() const { return steps_; }
  uint64_t get_sample_count(JobIndex first_job) const { return sample_counts_.at(first_job); }

  StageId define_scan(StageSpec stage) override {
    steps_.push_back({.scan = std::move(stage),
                      .overlapped_step_count = steps_.size() - closed_step_count_,
                      .required_delivered_step_count = released_step_count_});
    step_counts_[stage_count_] = steps_.size();
    return stage_count_++;
  }
  StageId start_round(RoundSpec round) override {
    if (round.stage.function == "sort.splitters") reports_[stage_count_] = build_sample_reports(round);
    // A round that reads several scans is modelled as one round for each.
    for (Step& step : steps_) {
      if (step.rounds.empty() || &step == &steps_.back()) step.rounds.push_back(round);
    }
    step_counts_[stage_count_] = steps_.size();
    return stage_count_++;
  }
  std::optional<std::vector<Bytes>> wait_for_round(StageId round) override {
    closed_step_count_ = std::max(closed_step_count_, step_counts_.at(round));
    return reports_.contains(round) ? std::optional(reports_.at(round)) : std::nullopt;
  }
  void release_stage(StageId) override {}
  void wait_for_release(StageId scan) override { released_step_count_ = step_counts_.at(scan); }
  void record_selected_count(JobIndex, int64_t) override {}
  void add_report_field(JobIndex, const std::string&, const Json&) override {}
  void finish_job(JobIndex, Json) override {}
  void finish_job_with_parts(JobIndex, Json, StageId, std::vector<RankOffsets>) override {}
  void fail_job(JobIndex, std::string message) override { throw Error(ErrorCode::kInvalidInput, message); }

 private:
  std::vector<Bytes> build_sample_reports(const RoundSpec& round) {
    std::vector<Bytes> reports;
    for (const Bytes& message : round.task_parameters) {
      const auto parameters = decode_message<SplitterParameters>(message);
      const SortSample sample = merge_samples(samples_, parameters.sort.spec.list_jobs());
      const auto row_count = static_cast<uint64_t>(sample.selectivity * static_cast<double>(dataset_.record_count));
      const SortShape shape{.row_count = row_count,
                            .sample_count = parameters.policy.choose_sample_count(row_count),
                            .mean_row_bytes = sample.mean_row_bytes,
                            .max_row_bytes = sample.max_row_bytes,
                            .counts = parameters.policy.choose_range_counts(row_count),
                            .regions = sample.regions};
      sample_counts_[parameters.sort.spec.get_first_job()] = shape.sample_count;
      reports.push_back(
          encode_message(SplitterReport{shape, build_splitters(parameters.sort.spec, shape.counts.get_range_count())}));
    }
    return reports;
  }

  const DatasetProfile& dataset_;
  const SortSamples& samples_;
  std::vector<Step> steps_;
  std::map<StageId, size_t> step_counts_;  // Up to and including that stage's step.
  size_t closed_step_count_ = 0;
  size_t released_step_count_ = 0;
  std::map<StageId, std::vector<Bytes>> reports_;
  std::map<JobIndex, uint64_t> sample_counts_;
  StageId stage_count_ = 0;
};

class PlanModeler {
 public:
  PlanModeler(const DatasetProfile& dataset, const ClusterProfile& cluster, const PlanningResult& planning,
              const SortSamples& samples, const PlanRecorder& recorder)
      : dataset_(dataset), cluster_(cluster), planning_(planning), samples_(samples), recorder_(recorder) {}

  // Models a sample, or a group of sorts.
  StepModel model_recorded_step(const PlanRecorder::Step& recorded) const {
    // A count reads the sign, and about one word for its filters.
    const bool is_count = recorded.scan.function == kRowCountScanFunction;
    StepModel step{.scan = model_scan(recorded.scan, is_count ? 2.0 / dataset_.schema.get_word_count() : 1),
                   .overlapped_step_count = recorded.overlapped_step_count,
                   .required_delivered_step_count = recorded.required_delivered_step_count};
    for (const RoundSpec& round : recorded.rounds) {
      if (is_count) {
        add_round(step, round, {.bytes = 1.0 * sizeof(uint64_t) * cluster_.worker_count});
      } else {
        round.part_outputs.empty() ? add_sample_round(step, round) : add_part_round(step, round);
      }
    }
    if (recorded.scan.function == kWindowScanFunction) {
      const auto parameters = decode_message<RouteParameters>(recorded.scan.parameters);
      step.scan.function = recorded.scan.function;
      step.scan.cpu_seconds += cpu_cost::kWindowPerRun * parameters.input.run_count;
      step.scan.input_bytes = parameters.input.read_bytes;
      step.scan.extent_bytes = parameters.input.read_bytes / parameters.input.read_count;
      step.scan.buffer_bytes = static_cast<double>(parameters.run_buffer.memory_bytes);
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

  void add_sample_round(StepModel& step, const RoundSpec& round) const {
    RoundWork work;
    for (const JobIndex job : round.jobs) {
      work.cpu_seconds += planning_.estimates.at(job).sample_seconds;
      work.bytes += static_cast<double>(planning_.estimates.at(job).sample_bytes);
    }
    add_round(step, round, work);
  }

  // `round` is one key window of a shuffle, or all of it.
  void add_part_round(StepModel& step, const RoundSpec& round) const {
    const double window_share = static_cast<double>(round.task_parameters.size()) / round.part_outputs[0].part_count;
    const double record_count = window_share * static_cast<double>(dataset_.record_count);
    SortSample shuffle = merge_samples(samples_, round.jobs);
    const PartOutput& first_output = round.part_outputs[0];
    const SortShape shape{
        .mean_row_bytes = shuffle.mean_row_bytes, .counts = {first_output.part_count}, .regions = shuffle.regions};
    const auto end_part = static_cast<uint32_t>(first_output.first_part_index + round.task_parameters.size());
    const double size_ratio =
        shape.select_row_bytes({first_output.first_part_index, end_part}).mean_row_bytes / shape.mean_row_bytes;
    shuffle.mean_row_bytes *= size_ratio;
    const double cpu_seconds = window_share * shuffle.selectivity * planning_.estimates.at(round.jobs[0]).cpu_seconds;
    step.scan.cpu_seconds += cpu_cost::kSortRoutingShare * cpu_seconds;
    RoundWork work{.cpu_seconds = (1 - cpu_cost::kSortRoutingShare) * cpu_seconds,
                   .bytes = record_count * shuffle.selectivity * shuffle.mean_row_bytes};
    uint64_t expected_part_bytes = 0;
    for (const PartOutput& output : round.part_outputs) {
      const SortSample& sample = samples_.at(output.job);
      work.export_bytes += record_count * sample.selectivity * sample.exported_row_bytes * size_ratio;
      expected_part_bytes += output.part_bytes;
    }
    add_round(step, round, work);
    step.rounds.back().expected_part_bytes = expected_part_bytes;
    step.rounds.back().spilled_share = compute_mean_spilled_share(
        round, shuffle.mean_row_bytes,
        static_cast<double>(recorder_.get_sample_count(round.jobs[0])) / first_output.part_count);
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
  const SortSamples& samples_;
  const PlanRecorder& recorder_;
};

}  // namespace

std::vector<PlanModel> model_plans(const Manifest& manifest, const DatasetProfiles& datasets,
                                   const ClusterProfile& cluster, const SortSamples& samples) {
  const PlanningResult planning = plan_batch(manifest, datasets, cluster);
  for (const JobEstimate& estimate : planning.estimates | std::views::values) {
    const std::string reason = estimate.invalid_reason + estimate.refusal_reason;
    check_input(reason.empty(), "{}", reason);
  }
  std::vector<PlanModel> models;
  for (const Plan& plan : planning.plans) {
    const JobSpec& first_job = manifest.jobs[plan.jobs[0]];
    const auto dataset = datasets.find(first_job.dataset);
    PlanRecorder recorder(dataset->second, samples);
    plan.run(recorder);
    const PlanModeler modeler(dataset->second, cluster, planning, samples, recorder);
    PlanModel& model = models.emplace_back();
    model.scratch_share = plan.scratch_share;
    model.has_filter = first_job.has_filter();
    model.dataset_index = std::distance(datasets.begin(), dataset);
    std::vector<const PlanRecorder::Step*> repeated_steps;
    for (const PlanRecorder::Step& step : recorder.get_steps()) {
      if (first_job.kind != "sort" && step.scan.block_kind != BlockKind::kSample) {
        repeated_steps.push_back(&step);
        continue;
      }
      model.steps.push_back(modeler.model_recorded_step(step));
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
