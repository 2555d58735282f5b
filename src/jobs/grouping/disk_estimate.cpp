// The peak disk space of a grouped job. See journal/size-probes.md.
#include <bit>
#include <cmath>

#include "base/failpoint.h"
#include "jobs/grouping/grouping_plan.h"
#include "sort/external_sorter.h"

namespace tercet {
namespace {

// Returns the size of the spill files of the tasks that run at once. `input` has the sizes of the round's input.
double estimate_spill_bytes(const GroupingPlan& plan, const GroupRound& round, const GroupSizes& input) {
  const GroupReduceParameters& parameters = round.parameters;
  const double task_count = plan.sample && parameters.part_layout
                                ? std::max(plan.sample->round.parameters.choose_part_count(input.row_count), 1U)
                                : round.task_count;
  const size_t task_bytes = ExternalSorter::get_memory_bytes(parameters.spec.list_row_bounds(parameters.has_items),
                                                             static_cast<uint64_t>(input.row_count / task_count));
  if (task_bytes <= parameters.sorter_bytes) return 0;
  double run_bytes = input.shuffle_bytes;
  if (!parameters.has_items) {
    // The keys of a run are further apart than all keys.
    const double run_count = static_cast<double>(task_bytes) / static_cast<double>(parameters.sorter_bytes);
    const double gap_bytes = std::log2(run_count * (parameters.part_layout ? 1 : task_count)) / 8;
    run_bytes = std::min(run_bytes, input.row_count * (input.group_bytes / input.group_count + gap_bytes));
  }
  return run_bytes * std::min(plan.disk_model.slot_count / task_count, 1.0);
}

GroupSizes scale_rows(GroupSizes sizes, double share) {
  sizes.row_count *= share;
  sizes.shuffle_bytes *= share;
  return sizes;
}

double estimate_percentile_bytes(const GroupingSpec& spec, const GroupSizes& sizes) {
  double bit_count = 0;
  for (const WordBounds bounds : spec.item_bounds) bit_count += std::bit_width(bounds.maximum - bounds.minimum);
  // A bin's sum is no larger than its group's.
  const double column_bytes = spec.bin_count > 0 ? std::min(sizes.group_count * sizeof(Word), sizes.group_bytes)
                                                 : std::min(sizes.group_count * bit_count / 8, sizes.item_bytes);
  return static_cast<double>(spec.percentiles.size()) * column_bytes;
}

}  // namespace

DiskDemand estimate_disk_demand(const GroupingPlan& plan, const GroupSizes& sizes, double scanned_share) {
  if (sizes.group_count == 0) return {.scratch_bytes = sizes.shuffle_bytes * scanned_share};
  const double bytes_per_group = sizes.group_bytes / sizes.group_count;
  double shuffle_bytes = 0;
  double spill_bytes = 0;
  GroupSizes input = sizes;
  for (const GroupRound& round : plan.rounds) {
    input.row_count = std::min(input.row_count, round.input_row_count);
    if (&round != &plan.rounds.front()) input.shuffle_bytes = input.row_count * bytes_per_group;
    if (round.parameters.kept) {
      // One sorter takes the scanned rows, and another those and the summaries, which have each group at least once.
      const GroupSizes scanned = scale_rows(input, scanned_share);
      const GroupSizes merged = scale_rows(input, std::clamp(sizes.group_count / input.row_count, scanned_share, 1.0));
      shuffle_bytes += scanned.shuffle_bytes;
      spill_bytes = estimate_spill_bytes(plan, round, scanned) + estimate_spill_bytes(plan, round, merged);
    } else {
      shuffle_bytes += input.shuffle_bytes;
      spill_bytes = std::max(spill_bytes, estimate_spill_bytes(plan, round, input));
    }
    // A task passes on each group of which it has rows.
    input.row_count =
        std::min(input.row_count, sizes.group_count * (round.parameters.has_whole_groups ? 1 : round.task_count));
  }
  const double part_bytes = std::min(sizes.group_count, plan.disk_model.max_output_row_count) * bytes_per_group +
                            estimate_percentile_bytes(plan.job.spec, sizes);
  return {.scratch_bytes = shuffle_bytes + spill_bytes, .output_bytes = plan.disk_model.retained_ratio * part_bytes};
}

bool needs_size_probe(const GroupingPlan& plan, double scanned_share) {
  if (evaluate_failpoint("grouping.force_probe")) return true;
  const GroupDiskModel& model = plan.disk_model;
  const DiskDemand demand = estimate_disk_demand(plan, model.max_sizes, scanned_share);
  return std::ranges::any_of(plan.rounds, &GroupRound::is_full_shuffle) &&
         demand.scratch_bytes + static_cast<double>(model.job_count) * demand.output_bytes > model.free_bytes;
}

}  // namespace tercet
