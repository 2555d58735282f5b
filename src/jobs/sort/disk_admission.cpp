// A sample is sparse, so its rows compress no better than the sorted rows, and can compress far worse. If it is the
// only evidence against a sort, a probe sorts a few whole ranges. See journal/size-probes.md.
#include "jobs/sort/disk_admission.h"

#include <cmath>

#include "base/message.h"
#include "jobs/size_probe.h"

namespace tercet {
namespace {

// Sampled rows of up to this multiple of the planner's size confirm that size.
constexpr double kMaxConfirmingSizeRatio = 1.25;
constexpr uint32_t kMaxProbedRangeCount = 4;
constexpr uint32_t kRangesPerProbedRange = 16;
// A repeated probe can differ by a few bytes, but a repair needs the original key windows.
constexpr double kSizeRatioStepCount = 32;

// Returns the size of the sorted rows relative to the sample's estimate, or nullopt if the job has ended.
std::optional<double> probe_size_ratio(PlanContext& context, const SampledJob& sampled) {
  const SortSpec& spec = sampled.job.spec;
  RoutedSort sort{.spec = spec, .shape = sampled.sample.shape, .splitters = sampled.sample.splitters};
  const auto range_count = static_cast<uint32_t>(sort.shape.counts.get_range_count());
  sort.shape.counts = {.part_count = range_count, .ranges_per_part = 1};
  const uint32_t window_count = std::clamp(range_count / kRangesPerProbedRange, 1U, kMaxProbedRangeCount);
  std::vector<std::pair<StageId, KeyWindow>> windows;
  for (uint32_t index = 0; index < window_count; ++index) {
    const uint32_t range = (2 * index + 1) * range_count / (2 * window_count);
    sort.window = {range, range + 1};
    const StageId scan = context.define_scan(plan_route_stage({sort}, true, sampled.dataset, sampled.cluster).value());
    const StageSpec stage =
        sampled.sizing.plan_part_stage({.route_stages = {scan}, .spec = spec, .first_part = range}, sort.shape);
    windows.emplace_back(
        context.start_round({.name = "probe",
                             .jobs = spec.list_jobs(),
                             .inputs = {scan},
                             .stage = plan_task_probe(stage, sampled.job.layout.schema.get_word_count()),
                             .task_parameters = std::vector<Bytes>(1),
                             .window_index = index,
                             .window_count = window_count,
                             .extends_plan = true}),
        sort.window);
    context.release_stage(scan);
  }
  double probed_bytes = 1;
  double sampled_bytes = 1;
  for (const auto& [stage, range] : windows) {
    const std::optional<std::vector<Bytes>> reports = context.wait_for_round(stage);
    if (!reports) return std::nullopt;
    const auto report = decode_message<ProbeReport>(reports->at(0));
    const PartReport part = decode_message<std::vector<PartReport>>(report.task_report).at(0);
    probed_bytes += static_cast<double>(report.task_bytes);
    sampled_bytes += static_cast<double>(part.output.record_count + part.removed.record_count) *
                     sort.shape.select_row_bytes(range).mean_row_bytes;
  }
  return std::ceil(kSizeRatioStepCount * probed_bytes / sampled_bytes) / kSizeRatioStepCount;
}

}  // namespace

bool admit_sampled_job(PlanContext& context, DiskBudget& disk, const SampledJob& sampled) {
  const SortJob& job = sampled.job;
  const bool has_rank = job.layout.has_rank;
  const SortShape& shape = sampled.sample.shape;
  const SortShape planned_shape = sampled.sizing.estimate_shape();
  const double planned_bytes = static_cast<double>(planned_shape.row_count) * planned_shape.max_row_bytes;
  if (!job.has_filter) disk.release_bytes(planned_bytes, has_rank);

  double shuffle_bytes = static_cast<double>(shape.row_count) * shape.mean_row_bytes;
  auto reservation = disk.reserve_bytes(shuffle_bytes, has_rank);
  if (!reservation) {
    if (shape.mean_row_bytes <= kMaxConfirmingSizeRatio * planned_shape.max_row_bytes) {
      if (!job.has_filter) shuffle_bytes = planned_bytes;
      reservation = disk.reserve_bytes(shuffle_bytes, has_rank);
    } else if (!job.has_spare_round) {
      reservation.error() += "; these sizes are from a sample, and with rounds=3 the sort measures them";
    } else if (const std::optional<double> ratio = probe_size_ratio(context, sampled)) {
      shuffle_bytes *= *ratio;
      reservation = disk.reserve_bytes(shuffle_bytes, has_rank);
    } else {
      return false;
    }
  }
  if (reservation) {
    context.reserve_disk_space(job.spec.get_first_job(), disk.get_demand(shuffle_bytes, has_rank));
  } else {
    context.refuse_job(job.spec.get_first_job(), reservation.error());
  }
  return reservation.has_value();
}

}  // namespace tercet
