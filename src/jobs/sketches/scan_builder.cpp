#include "jobs/sketches/scan_builder.h"

#include <ranges>

#include "base/message.h"
#include "jobs/sketches/aggregator.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

// Shares of the task memory. Within the first, a sort can share the scan and another can be reduced meanwhile. Up to
// the second, that is worth less than saving a scan.
constexpr double kPreferredMemoryShare = 0.2;
constexpr double kMaxMemoryShare = 0.75;
// The tables of a pass stay in the second-level cache during a window. journal/statistics-windows.md has the tuning.
constexpr size_t kMaxPassCachedBytes = 900 * kKiB;
constexpr size_t kMaxWindowBytes = 8 * kMiB;
// Threads that share their tables seldom wait for each other if each has this many keys to choose from.
constexpr size_t kGroupsPerSharingThread = 6;
constexpr size_t kMaxSharingThreadCount = 4;

struct KeyedAggregation {
  const KeySpec* key = nullptr;
  const Step* step = nullptr;
  Aggregation aggregation;
};

// Returns the index of `value` in `values`, and appends it if it is missing.
template <class T>
uint32_t find_or_append(std::vector<T>& values, const T& value) {
  const size_t index = std::ranges::find(values, value) - values.begin();
  if (index == values.size()) values.push_back(value);
  return index;
}

class ScanBuilder {
 public:
  explicit ScanBuilder(const Resources& resources) : resources_(&resources) {
    usage_.thread_bytes = get_scan_overhead_bytes(resources.schema);
  }

  // Returns false, and changes nothing, if the scan is not empty and would exceed `max_bytes`.
  bool try_add_aggregation(const KeyedAggregation& entry, double max_bytes) {
    Usage usage = usage_;
    const size_t rejection_bytes = get_rejection_table_size(entry.aggregation) * sizeof(uint16_t);
    const bool starts_group = usage.group_count == 0 || parameters_.groups.back().key != *entry.key ||
                              (rejection_bytes > 0 && usage.group_filter_count == kMaxGroupFilterCount);
    if (starts_group)
      usage = {
          .thread_bytes = usage.thread_bytes, .table_bytes = usage.table_bytes, .group_count = usage.group_count + 1};
    usage.group_filter_count += rejection_bytes > 0 ? 1 : 0;
    usage.table_bytes += get_aggregation_bytes(entry.aggregation) + rejection_bytes -
                         std::min(rejection_bytes, usage.group_rejection_bytes);
    usage.group_rejection_bytes = std::max(usage.group_rejection_bytes, rejection_bytes);
    const Query& query = *entry.step->query;
    if (!std::ranges::contains(parameters_.filters, query.job.where)) usage.thread_bytes += query.filter_bytes;
    if (!std::ranges::contains(parameters_.weights, query.weight))
      usage.thread_bytes += get_weight_overhead_bytes(resources_->schema);
    if (usage_.group_count > 0 && get_memory_bytes(usage) > max_bytes) return false;

    usage_ = usage;
    if (starts_group) parameters_.groups.push_back({.key = *entry.key});
    Aggregation& aggregation = parameters_.groups.back().aggregations.emplace_back(entry.aggregation);
    aggregation.filter_index = find_or_append(parameters_.filters, query.job.where);
    aggregation.weight_index = find_or_append(parameters_.weights, query.weight);
    jobs_.insert(aggregation.job);
    for (const Reduction& reduction :
         std::span(entry.step->reductions).subspan(aggregation.first_partition, aggregation.partition_count)) {
      reductions_.emplace_back(entry.step, &reduction);
    }
    return true;
  }

  PackedScan finish_scan() && {
    const uint32_t thread_count = resources_->scan_thread_count;
    parameters_.table_set_count = count_table_sets(usage_);
    uint64_t memory_bytes = get_memory_bytes(usage_);
    if (divide_passes() > 1) {
      const auto get_window_bytes = [&](size_t block_count) {
        parameters_.window_block_count = block_count;
        return RecordWindow::get_memory_bytes(resources_->schema, parameters_);
      };
      const uint64_t spare_bytes = resources_->task_bytes - std::min(resources_->task_bytes, memory_bytes);
      const uint64_t max_bytes = std::min(kMaxWindowBytes, spare_bytes / 3 / thread_count);
      const uint64_t scanned_block_count = resources_->record_count / resources_->producer_count / kMaxBlockRowCount;
      const size_t block_count = std::min(2 * max_bytes / get_window_bytes(2), scanned_block_count / 4);
      parameters_.window_block_count = 1;
      if (block_count > 1) memory_bytes += thread_count * get_window_bytes(block_count);
    }
    return {.stage = {.function = std::string(kScanFunction),
                      .parameters = encode_message(parameters_),
                      .memory_bytes = memory_bytes,
                      .thread_count = thread_count,
                      .jobs = {std::from_range, jobs_}},
            .reductions = std::move(reductions_)};
  }

 private:
  struct Usage {
    size_t thread_bytes = 0;
    size_t table_bytes = 0;  // Of one table set.
    size_t group_count = 0;
    // Of the last group.
    size_t group_filter_count = 0;
    size_t group_rejection_bytes = 0;
  };

  size_t count_table_sets(const Usage& usage) const {
    return divide_rounding_up(
        resources_->scan_thread_count,
        std::clamp<size_t>(usage.group_count / kGroupsPerSharingThread, 1, kMaxSharingThreadCount));
  }

  uint64_t get_memory_bytes(const Usage& usage) const {
    return resources_->scan_thread_count * usage.thread_bytes + count_table_sets(usage) * usage.table_bytes;
  }

  // Returns the number of passes.
  size_t divide_passes() {
    size_t pass_bytes = 0;
    for (const auto& [index, group] : std::views::enumerate(parameters_.groups)) {
      size_t group_bytes = 0;
      for (const Aggregation& aggregation : group.aggregations) group_bytes += get_cached_bytes(aggregation);
      if (index > 0 && pass_bytes + group_bytes > kMaxPassCachedBytes) {
        parameters_.pass_ends.push_back(index);
        pass_bytes = 0;
      }
      pass_bytes += group_bytes;
    }
    parameters_.pass_ends.push_back(parameters_.groups.size());
    return parameters_.pass_ends.size();
  }

  const Resources* resources_;
  ScanParameters parameters_;
  Usage usage_;
  std::set<JobIndex> jobs_;
  std::vector<std::pair<const Step*, const Reduction*>> reductions_;
};

// A sparse net table is faster, but only pays while memory is plentiful.
void compact_net_tables(std::span<KeyedAggregation> entries, double max_bytes, double slots_per_entry) {
  double total_bytes = 0;
  for (const KeyedAggregation& entry : entries) total_bytes += get_aggregation_bytes(entry.aggregation);
  if (total_bytes <= max_bytes) return;
  for (KeyedAggregation& entry : entries) {
    if (auto* netting = std::get_if<NettingSpec>(&entry.aggregation.table)) {
      NetTableSize& size = netting->table_size;
      size.slot_count = std::min<double>(size.slot_count, std::ceil(slots_per_entry * size.max_entry_count));
    }
  }
}

}  // namespace

std::vector<PackedScan> pack_scans(std::span<const Step> steps, const Resources& resources) {
  std::vector<KeyedAggregation> entries;
  for (const Step& step : steps) {
    for (const auto& [key, aggregation] : step.aggregations) entries.push_back({&key, &step, aggregation});
  }
  // Keys are ordered by their columns, so that a scan reads few of them.
  std::ranges::stable_sort(entries, {}, [](const KeyedAggregation& entry) -> const KeySpec& { return *entry.key; });
  const double thread_bytes = static_cast<double>(resources.task_bytes) / resources.scan_thread_count;
  compact_net_tables(entries, kPreferredMemoryShare * thread_bytes, 2);
  std::vector<PackedScan> scans;
  ScanBuilder builder(resources);
  for (const KeyedAggregation& entry : entries) {
    while (!builder.try_add_aggregation(entry, kMaxMemoryShare * resources.task_bytes)) {
      scans.push_back(std::exchange(builder, ScanBuilder(resources)).finish_scan());
    }
  }
  scans.push_back(std::move(builder).finish_scan());
  return scans;
}

}  // namespace tercet::statistics
