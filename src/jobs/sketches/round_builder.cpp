#include "jobs/sketches/round_builder.h"

#include <boost/algorithm/string/join.hpp>
#include <cmath>
#include <ranges>

#include "base/message.h"
#include "jobs/sketches/partial_log.h"
#include "jobs/sketches/step_summaries.h"
#include "jobs/sketches/tasks.h"
#include "task/output_limit.h"

namespace tercet::statistics {
namespace {

// Each reducer sends one request to each worker. Beyond a few, requests must be large enough to amortize their cost.
constexpr double kFreeRequestCount = 256;
constexpr double kMinRequestBytes = 128 * kKiB;
constexpr double kMinReducerBytes = 256 * kKiB;
constexpr double kMinKeptBytes = 16 * kMiB;  // Of the summaries that justify another reducer.
constexpr size_t kListEntryBytes = 16;       // Of a filter and a weight in ScanParameters, without the text.
constexpr size_t kReductionBytes = 128;      // An upper bound on an encoded Reduction, and on a Report without lists.

size_t choose_reducer_count(double total_bytes, double max_job_bytes, size_t reduction_count, double max_buffer_bytes,
                            const ClusterProfile& cluster) {
  // The load bound applies to each job.
  const double required_count = std::ceil(max_job_bytes / (cluster.memory_cap_bytes / 2.0));
  const double useful_count =
      std::max(total_bytes / kMinRequestBytes / cluster.worker_count,
               std::min(total_bytes / kMinReducerBytes, kFreeRequestCount / cluster.worker_count));
  // Further waves of reducers avoid spills.
  const double slot_count = 1.0 * cluster.worker_count * cluster.thread_count;
  const double max_count =
      std::min<double>(reduction_count, slot_count * std::ceil(1.1 * total_bytes / max_buffer_bytes / slot_count));
  return std::max(1.0, std::min(std::max(required_count, useful_count), max_count));
}

// Returns the table memory with which `reduction` needs no second partitioning.
double estimate_table_bytes(const Reduction& reduction, double input_bytes) {
  if (const auto* range = std::get_if<CounterRange>(&reduction.input))
    return range->get_counter_count() * sizeof(Uint128);
  const auto layout = std::get<NetLayout>(reduction.input);
  return NetTable::get_memory_bytes(
      layout, NetTable::choose_size(layout, 2 * input_bytes / layout.get_min_entry_bytes(), SIZE_MAX));
}

// Appends the reducers of one scan to `packed`, and returns the greatest expected input of any.
double add_reducers(const PackedScan& scan, StageId scan_id, double max_buffer_bytes, const ClusterProfile& cluster,
                    const SummaryRound* summaries, PackedRound& packed) {
  double total_bytes = 0;
  double max_job_bytes = 0;
  double kept_bytes = 0;
  for (const Step* step : scan.reductions | std::views::keys) {
    total_bytes += step->get_partition_bytes();
    kept_bytes += step->kept_bytes / step->reductions.size();
    max_job_bytes = std::max(max_job_bytes, step->expected_bytes);
  }
  // Deals out the reductions by descending size. Those of one job are adjacent, so they go to different tasks.
  auto reductions = scan.reductions;
  std::ranges::stable_sort(reductions, std::greater(),
                           [](const auto& entry) { return entry.first->get_partition_bytes(); });
  // Summaries are added as they arrive, so they need threads but no buffer.
  const size_t summary_task_count = std::min({reductions.size(), size_t{cluster.worker_count} * cluster.thread_count,
                                              static_cast<size_t>(kept_bytes / kMinKeptBytes)});
  const size_t task_count =
      std::max(summary_task_count, choose_reducer_count(total_bytes, std::min(max_job_bytes, total_bytes),
                                                        reductions.size(), max_buffer_bytes, cluster));
  double max_input_bytes = 0;
  for (size_t task_index = 0; task_index < task_count; ++task_index) {
    ReduceTask task{.scan = scan_id};
    std::vector<Partition>& partitions = packed.task_partitions.emplace_back();
    double input_bytes = 0;
    for (size_t index = task_index; index < reductions.size(); index += task_count) {
      const auto [step, reduction] = reductions[index];
      input_bytes += step->get_partition_bytes();
      task.reductions.push_back(*reduction);
      partitions.push_back(reduction->partition);
    }
    if (summaries != nullptr) {
      task.summaries = summaries->get_task_parameters(
          std::vector(std::from_range, task.reductions | std::views::transform(&Reduction::demand_index)),
          std::vector<StageId>(task_index == 0 ? 1 : 0, scan_id));
    }
    packed.round.task_parameters.push_back(encode_message(task));
    max_input_bytes = std::max(max_input_bytes, input_bytes);
  }
  return max_input_bytes;
}

// Appends `steps` to `groups`, divided until the workers can hold the outputs of each group's scans.
void divide_by_scan_count(std::span<const Step> steps, const Resources& resources,
                          std::vector<std::span<const Step>>& groups) {
  const size_t group_count = std::min<size_t>(
      steps.size(), divide_rounding_up(pack_scans(steps, resources).size(),
                                       get_max_scan_output_count(resources.cluster.task_memory_bytes)));
  if (group_count == 1) return groups.push_back(steps);
  for (const std::span<const Step> group : steps | std::views::chunk(divide_rounding_up(steps.size(), group_count))) {
    divide_by_scan_count(group, resources, groups);
  }
}

}  // namespace

std::string get_round_name(std::span<const Step> steps) {
  return boost::join(std::set(std::from_range, std::views::transform(steps, &Step::name)), "+");
}

PackedRound pack_round(std::span<const Step> steps, std::span<const PackedScan> scans, std::vector<StageId> scan_ids,
                       const Resources& resources, const SummaryRound* summaries) {
  PackedRound packed;
  RoundSpec& round = packed.round;
  double table_bytes = 256 * kKiB;
  for (const Step& step : steps) {
    round.jobs.push_back(step.query->job.index);
    if (step.is_full_shuffle) round.full_shuffle_jobs.push_back(round.jobs.back());
    for (const Reduction& reduction : step.reductions) {
      const double kept_bytes = std::min(step.kept_bytes, step.merged_bytes) / step.reductions.size();
      // A slice is merged beside the total.
      table_bytes = std::max(table_bytes, (resources.is_incremental ? 2 : 1) *
                                              estimate_table_bytes(reduction, step.get_partition_bytes() + kept_bytes));
    }
  }
  const double max_buffer_bytes = std::min<double>(resources.task_bytes / 4.0 / resources.scan_thread_count, 64 * kMiB);
  double max_input_bytes = 0;
  for (const auto& [scan, scan_id] : std::views::zip(scans, scan_ids)) {
    max_input_bytes =
        std::max(max_input_bytes, add_reducers(scan, scan_id, max_buffer_bytes, resources.cluster, summaries, packed));
  }
  ReduceParameters parameters{
      .buffer_bytes =
          static_cast<uint64_t>(std::min(2 * max_input_bytes, max_buffer_bytes)) + PartialLog::kMinBufferBytes,
      .table_bytes = static_cast<uint64_t>(std::min<double>(table_bytes, resources.reducer_table_bytes))};
  if (summaries != nullptr) {
    for (const Step& step : steps) {
      parameters.bucket_filters[step.reductions.at(0).demand_index] = step.summary_filters;
      parameters.weighed_buckets[step.reductions.at(0).demand_index] = step.is_bucket_weighed;
    }
  }
  round.name = get_round_name(steps);
  round.inputs = std::move(scan_ids);
  round.stage = {.function = std::string(kReduceFunction),
                 .parameters = encode_message(parameters),
                 .memory_bytes = get_reduce_overhead_bytes() + parameters.buffer_bytes + parameters.table_bytes +
                                 (resources.is_incremental ? SummaryAccess::kMemoryBytes : 0)};
  return packed;
}

uint64_t get_prefix_table_bytes(const Query& query, std::set<std::string_view> excluded_names) {
  uint64_t size = 0;
  for (const ColumnTerm& term : query.key) {
    if (term.kind == TermKind::kLookup && excluded_names.insert(term.table_name).second) {
      size += query.job.tables.at(term.table_name)->prefixes.bytes.size();
    }
  }
  return size;
}

std::vector<std::span<const Step>> divide_steps(std::span<const Step> steps, const Resources& resources) {
  const uint64_t limit = get_max_round_bytes(resources.cluster);
  std::vector<std::span<const Step>> groups;
  uint64_t parameter_bytes = 0;
  uint64_t report_bytes = 0;
  std::set<std::string_view> filters;
  std::set<std::string_view> table_names;
  for (const Step& step : steps) {
    const std::string& where = step.query->job.where;
    const size_t slice_bytes = resources.is_incremental ? kMaxStepSliceBytes : 0;
    const size_t size =
        encode_message(step.aggregations).size() + step.kept_filter_bytes + kListEntryBytes + slice_bytes;
    const auto get_parameter_bytes = [&] {
      return size + (filters.contains(where) ? 0 : where.size()) + get_prefix_table_bytes(*step.query, table_names);
    };
    const uint64_t step_report_bytes = step.max_report_bytes + step.reductions.size() * kReductionBytes + slice_bytes;
    if (groups.empty() || parameter_bytes + get_parameter_bytes() > limit || report_bytes + step_report_bytes > limit) {
      groups.emplace_back(&step, 0);
      parameter_bytes = report_bytes = 0;
      filters.clear();
      table_names.clear();
    }
    groups.back() = {groups.back().data(), groups.back().size() + 1};
    parameter_bytes += get_parameter_bytes();
    filters.insert(where);
    for (const ColumnTerm& term : step.query->key) table_names.insert(term.table_name);
    report_bytes += step_report_bytes;
  }
  for (const std::span<const Step> group : std::exchange(groups, {})) divide_by_scan_count(group, resources, groups);
  return groups;
}

}  // namespace tercet::statistics
