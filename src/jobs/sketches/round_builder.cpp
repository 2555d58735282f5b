#include "jobs/sketches/round_builder.h"

#include <boost/algorithm/string/join.hpp>
#include <cmath>
#include <ranges>

#include "base/message.h"
#include "jobs/sketches/aggregator.h"
#include "jobs/sketches/candidates.h"
#include "jobs/sketches/partial_log.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

// Another pass costs less than the cache misses of larger tables (journal/statistics-scan.md).
constexpr size_t kMaxPassCachedBytes = 3 * kMiB;
// Cache misses cost at most a constant per update, so a Fast-AMS row counts as at most this, times its selected share.
constexpr size_t kMaxRowCachedBytes = kMiB;
// Below this many records per thread, tables are too sparse to miss the cache often.
constexpr uint64_t kMinCachedRecordCount = uint64_t{1} << 18;
// Leaves memory to concurrent jobs, at no cost in passes for a typical batch.
constexpr size_t kMaxPassTableBytes = 32 * kMiB;
// Each reducer sends one request to each worker. Beyond a few, requests must be large enough to amortize their cost.
constexpr double kFreeRequestCount = 256;
constexpr double kMinRequestBytes = 128 * kKiB;
constexpr double kMinReducerBytes = 256 * kKiB;
constexpr size_t kReductionBytes = 128;  // An upper bound on an encoded Reduction, and on a Report without lists.

size_t estimate_cached_bytes(const Step& step, const Aggregation& aggregation) {
  const auto* counters = std::get_if<CounterSpec>(&aggregation.table);
  const bool is_signed_row = counters && counters->range.kind == CounterKind::kSignedCountSketch;
  return std::min<double>(get_cached_bytes(aggregation),
                          is_signed_row ? step.selected_share * kMaxRowCachedBytes : INFINITY);
}

// Fills passes in order, each up to the limits of the cache and of a thread's memory.
class PassPacker {
 public:
  explicit PassPacker(const Resources& resources) : resources_(resources) {}

  // Starts a pass unless `cached_bytes` more fit the cache.
  void reserve_cache(size_t cached_bytes) {
    const bool is_cache_bound = resources_.record_count / resources_.producer_count >= kMinCachedRecordCount;
    if (is_cache_bound && cached_bytes_ > 0 && cached_bytes_ + cached_bytes > kMaxPassCachedBytes) start_pass();
  }

  void add_aggregation(const KeySpec& key, const Step& step, Aggregation aggregation) {
    const std::string& where = step.where;
    const size_t cached_bytes = estimate_cached_bytes(step, aggregation);
    const size_t table_bytes = get_aggregation_bytes(aggregation);
    const size_t packed_word_count = KeyLayout(resources_.schema, key.fields).get_packed_word_count();
    reserve_cache(cached_bytes);
    if (passes_.empty() || table_bytes_ + table_bytes > kMaxPassTableBytes ||
        get_thread_bytes(where, packed_word_count) + table_bytes >
            resources_.task_bytes / resources_.scan_thread_count) {
      start_pass();
    }
    thread_bytes_ = std::max(thread_bytes_, get_thread_bytes(where, packed_word_count) + table_bytes);
    table_bytes_ += table_bytes;
    cached_bytes_ += cached_bytes;
    packed_word_count_ = std::max(packed_word_count_, packed_word_count);

    PassSpec& pass = passes_.back();
    aggregation.filter_index = std::ranges::find(pass.filters, where) - pass.filters.begin();
    if (aggregation.filter_index == pass.filters.size()) {
      pass.filters.push_back(where);
      filter_bytes_ += get_filter_bytes(where);
    }
    const size_t filter_count = get_rejection_table_size(aggregation) > 0 ? 1 : 0;
    if (pass.groups.empty() || pass.groups.back().key != key ||
        group_filter_count_ + filter_count > kMaxGroupFilterCount) {
      pass.groups.push_back({key});
      group_filter_count_ = 0;
    }
    group_filter_count_ += filter_count;
    pass.groups.back().aggregations.push_back(std::move(aggregation));
  }

  PackedScan finish_scan() && {
    const size_t pass_count = passes_.size();
    return {{.function = std::string(kScanFunction),
             .parameters = encode_message(ScanParameters{std::move(passes_)}),
             .memory_bytes = thread_bytes_ * resources_.scan_thread_count,
             .thread_count = resources_.scan_thread_count},
            pass_count};
  }

 private:
  void start_pass() {
    if (passes_.empty() || !passes_.back().groups.empty()) passes_.emplace_back();
    table_bytes_ = cached_bytes_ = filter_bytes_ = packed_word_count_ = 0;
  }

  // The memory of filters that share a FilterSet is at most the sum of their own.
  size_t get_filter_bytes(const std::string& where) const {
    return FilterSet::get_memory_bytes(resources_.schema, {&where, 1}) -
           FilterSet::get_memory_bytes(resources_.schema, {});
  }

  // Returns the memory of the current pass with one more filter and key.
  size_t get_thread_bytes(const std::string& where, size_t packed_word_count) const {
    return get_scan_overhead_bytes(resources_.schema, std::max(packed_word_count_, packed_word_count)) + filter_bytes_ +
           get_filter_bytes(where) + table_bytes_;
  }

  const Resources& resources_;
  std::vector<PassSpec> passes_;
  size_t thread_bytes_ = 0;
  // Of the last pass and its last group.
  size_t table_bytes_ = 0;
  size_t cached_bytes_ = 0;
  size_t filter_bytes_ = 0;
  size_t packed_word_count_ = 0;
  size_t group_filter_count_ = 0;
};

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
  if (const auto* range = std::get_if<CounterRange>(&reduction.input)) {
    return range->get_counter_count() * sizeof(Uint128) +
           (reduction.candidates ? get_candidate_memory_bytes(*reduction.candidates) : 0);
  }
  const auto layout = std::get<NetLayout>(reduction.input);
  return 5 * input_bytes / layout.get_min_entry_bytes() * NetTable::get_memory_bytes(layout, 1);
}

}  // namespace

PackedScan pack_scan(std::span<const Step> steps, const Resources& resources) {
  // Keys are ordered by their columns, so that a pass decodes few of them.
  std::map<KeySpec, std::vector<std::pair<const Step*, const Aggregation*>>> groups;
  for (const Step& step : steps) {
    for (const auto& [key, aggregation] : step.aggregations) groups[key].emplace_back(&step, &aggregation);
  }
  PassPacker packer(resources);
  for (auto& [key, members] : groups) {
    // Neighbors with the same hash half and filter share their row selection.
    std::ranges::stable_sort(
        members, {}, [](const auto& member) { return std::tie(member.second->hash_half, member.first->where); });
    size_t cached_bytes = 0;
    for (const auto& [step, aggregation] : members) cached_bytes += estimate_cached_bytes(*step, *aggregation);
    packer.reserve_cache(cached_bytes);
    for (const auto& [step, aggregation] : members) packer.add_aggregation(key, *step, *aggregation);
  }
  return std::move(packer).finish_scan();
}

PackedRound pack_round(std::span<const Step> steps, StageId scan, const Resources& resources) {
  PackedRound packed;
  RoundSpec& round = packed.round;
  std::set<std::string> names;
  std::vector<std::pair<double, const Reduction*>> reductions;  // With their expected input bytes.
  double total_bytes = 0;
  double max_job_bytes = 0;
  double table_bytes = 256 * kKiB;
  for (const Step& step : steps) {
    names.insert(step.name);
    round.jobs.push_back(step.reductions[0].partition.job);
    if (step.is_full_shuffle) round.full_shuffle_jobs.push_back(round.jobs.back());
    total_bytes += step.expected_bytes;
    max_job_bytes = std::max(max_job_bytes, step.expected_bytes);
    for (const Reduction& reduction : step.reductions) {
      reductions.emplace_back(step.expected_bytes / step.reductions.size(), &reduction);
      table_bytes = std::max(table_bytes, estimate_table_bytes(reduction, reductions.back().first));
    }
  }

  const double max_buffer_bytes = std::min<double>(resources.task_bytes / 4.0 / resources.scan_thread_count, 64 * kMiB);
  // Deals out the reductions by descending size. Those of one job are adjacent, so they go to different tasks.
  std::vector<std::vector<Reduction>> tasks(
      choose_reducer_count(total_bytes, max_job_bytes, reductions.size(), max_buffer_bytes, resources.cluster));
  std::vector<double> loads(tasks.size());
  packed.task_partitions.resize(tasks.size());
  std::ranges::stable_sort(reductions, std::greater(), &std::pair<double, const Reduction*>::first);
  for (size_t index = 0; index < reductions.size(); ++index) {
    const auto& [input_bytes, reduction] = reductions[index];
    const size_t task = index % tasks.size();
    loads[task] += input_bytes;
    tasks[task].push_back(*reduction);
    packed.task_partitions[task].push_back(reduction->partition);
  }
  for (const auto& task : tasks) round.task_parameters.push_back(encode_message(task));

  const ReduceParameters parameters{
      .scan = scan,
      .buffer_bytes =
          static_cast<uint64_t>(std::min(2 * std::ranges::max(loads), max_buffer_bytes)) + PartialLog::kMinBufferBytes,
      .table_bytes = static_cast<uint64_t>(std::min<double>(table_bytes, resources.reducer_table_bytes))};
  round.name = boost::join(names, "+");
  round.inputs = {scan};
  round.stage = {.function = std::string(kReduceFunction),
                 .parameters = encode_message(parameters),
                 .memory_bytes = get_reduce_overhead_bytes() + parameters.buffer_bytes + parameters.table_bytes};
  return packed;
}

std::vector<std::span<const Step>> divide_steps(std::span<const Step> steps, const Resources& resources) {
  const uint64_t limit = resources.cluster.max_parameter_bytes / 10 * 9;
  std::vector<std::span<const Step>> groups;
  uint64_t parameter_bytes = 0;
  uint64_t report_bytes = 0;
  for (const Step& step : steps) {
    const uint64_t step_parameter_bytes =
        encode_message(step.aggregations).size() + step.aggregations.size() * (step.where.size() + 16);
    const uint64_t step_report_bytes = step.max_report_bytes + step.reductions.size() * kReductionBytes;
    if (groups.empty() || parameter_bytes + step_parameter_bytes > limit || report_bytes + step_report_bytes > limit) {
      groups.emplace_back(&step, 0);
      parameter_bytes = report_bytes = 0;
    }
    groups.back() = {groups.back().data(), groups.back().size() + 1};
    parameter_bytes += step_parameter_bytes;
    report_bytes += step_report_bytes;
  }
  return groups;
}

}  // namespace tercet::statistics
