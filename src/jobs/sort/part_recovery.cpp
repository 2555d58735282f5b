#include "jobs/sort/part_recovery.h"

#include <ranges>
#include <set>

#include "base/failpoint.h"
#include "base/message.h"

namespace tercet {
namespace {

// Below this share of the dataset, repeating the key windows one at a time is faster than a whole scan.
constexpr double kMinScannedShare = 0.25;
constexpr uint32_t kMinJointPublicationMachineCount = 500;

}  // namespace

void PartRecovery::add_stage(const SortSizing& sizing, const RoutedSort& sort, const RoundSpec& round,
                             bool reads_key_range, double max_scratch_bytes) {
  max_scratch_bytes_ = max_scratch_bytes;
  Shuffle& shuffle =
      shuffles_.try_emplace(sort.spec.get_first_job(), sizing, sort, round.part_outputs, reads_key_range).first->second;
  const uint32_t first_part = round.part_outputs[0].first_part_index;
  shuffle.stage_windows.push_back({first_part, first_part + static_cast<uint32_t>(round.task_parameters.size())});
  for (const auto& [output, stage_output] : std::views::zip(shuffle.outputs, round.part_outputs))
    output.part_bytes = std::max(output.part_bytes, stage_output.part_bytes);
}

double PartRecovery::Shuffle::estimate_scanned_share(std::span<const uint32_t> parts) const {
  if (!reads_key_ranges) return 1;
  double part_count = 0;
  for (const KeyWindow window : stage_windows) {
    const auto part = std::ranges::lower_bound(parts, window.first_part);
    if (part != parts.end() && *part < window.end_part) part_count += window.get_part_count();
  }
  return part_count / sort.shape.counts.part_count;
}

std::optional<StageSpec> PartRecovery::plan_scan(std::span<const RoutedSort> sorts) const {
  // Shuffle files survive a restart, and are small.
  std::optional<StageSpec> scan =
      plan_route_stage({std::from_range, sorts}, /*may_stay_in_memory=*/false, dataset_, cluster_);
  if (scan && scan->parameters.size() > cluster_.max_parameter_bytes) return std::nullopt;
  return scan;
}

RoundSpec PartRecovery::plan_round(const RoutedSort& sort, StageId scan) const {
  const Shuffle& shuffle = shuffles_.at(sort.spec.get_first_job());
  RoundSpec round{.name = "route",
                  .jobs = sort.spec.list_jobs(),
                  .full_shuffle_jobs = sort.spec.list_jobs(),
                  .inputs = {scan},
                  .stage = shuffle.sizing.plan_part_stage({.route_stages = {scan}, .spec = sort.spec}, sort.shape),
                  .part_outputs = shuffle.outputs,
                  .has_part_checksums = true,
                  .normalize_report = remove_input_totals,
                  .recovered_parts = sort.selected_parts};
  for (const uint32_t part : sort.selected_parts)
    round.task_parameters.push_back(encode_message(KeyWindow{part, part + 1}));
  return round;
}

void PartRecovery::start_recovery(PlanContext& context, const LostParts& lost_parts) const {
  std::vector<RoutedSort> sorts;
  double scanned_share = 0;
  double shuffle_bytes = 0;
  for (const Shuffle& shuffle : shuffles_ | std::views::values) {
    std::set<uint32_t> parts;
    for (const PartOutput& output : shuffle.outputs) {
      if (lost_parts.contains(output.job)) parts.insert_range(lost_parts.at(output.job));
    }
    if (parts.empty()) continue;
    RoutedSort sort = shuffle.sort;
    sort.selected_parts.assign_range(parts);
    sort.window = {*parts.begin(), *parts.rbegin() + 1};
    if (!plan_scan({&sort, 1})) continue;
    scanned_share = std::max(scanned_share, shuffle.estimate_scanned_share(sort.selected_parts));
    for (const uint32_t part : parts) shuffle_bytes += sort.shape.estimate_window_bytes({part, part + 1});
    sorts.push_back(std::move(sort));
  }
  if (scanned_share < kMinScannedShare || shuffle_bytes > max_scratch_bytes_) return;
  for (std::span<const RoutedSort> remaining = sorts; !remaining.empty();) {
    size_t count = remaining.size();
    std::optional<StageSpec> stage = plan_scan(remaining);
    while (!stage) stage = plan_scan(remaining.first(--count));
    const StageId scan = context.define_scan(std::move(*stage));
    for (const RoutedSort& sort : remaining.first(count)) context.start_round(plan_round(sort, scan));
    context.release_stage(scan);
    remaining = remaining.subspan(count);
  }
}

bool should_publish_together(const ClusterProfile& cluster) {
  return (cluster.holds_exports && cluster.machine_count >= kMinJointPublicationMachineCount) ||
         evaluate_failpoint("sort.publish_together");
}

Bytes remove_input_totals(ByteSpan report) {
  auto reports = decode_message<std::vector<PartReport>>(report);
  for (PartReport& output_report : reports) output_report.input = {};
  return encode_message(reports);
}

}  // namespace tercet
