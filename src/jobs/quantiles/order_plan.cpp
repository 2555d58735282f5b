#include "jobs/quantiles/order_plan.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "base/message.h"
#include "base/units.h"
#include "record/value.h"
#include "sort/external_sorter.h"

namespace tercet {
namespace {

using enum OrderMethod;

// Runs with their expected numbers of rows, in the order of their series and buckets.
struct RoundWork {
  std::vector<std::pair<BucketRun, double>> runs;
  std::set<JobIndex> jobs;
  std::set<JobIndex> full_shuffle_jobs;
};

struct SeriesState {
  BucketLayout layout;  // Empty if the series is not scanned.
  std::vector<BucketCount> counts;
  std::vector<Boundary> results;  // Per percentile: the smallest value so far that reaches its rank.
};

class OrderExecution {
 public:
  OrderExecution(const OrderPlan& plan, PlanContext& context)
      : plan_(plan), context_(context), word_count_(plan.series[0].bounds.size()) {
    for (const PlannedSeries& series : plan.series) {
      states_.push_back({series.layout, {}, std::vector<Boundary>(series.percentiles.size())});
    }
  }

  void run_rounds() {
    if (plan_.has_divided_job) return run_divided_job();
    choose_layouts();
    const auto layouts = states_ | std::views::transform(&SeriesState::layout) | std::ranges::to<std::vector>();
    const std::optional<StageId> scan = define_scan(layouts, std::nullopt);
    if (!scan) return;
    if (count_buckets(std::vector(states_.size(), *scan))) gather_buckets(*scan);
  }

 private:
  void run_divided_job() {
    std::vector<StageId> scans;
    for (size_t index = 0; index < states_.size(); ++index) {
      std::vector<BucketLayout> layouts(states_.size());
      layouts[index] = states_[index].layout;
      scans.push_back(define_scan(layouts, std::nullopt).value());
    }
    if (!count_buckets(scans)) return;
    Json ranks = Json::array();
    for (const auto& [series, state] : std::views::zip(plan_.series, states_)) {
      for (Json& rank : format_ranks(series.jobs[0], state)) ranks.push_back(std::move(rank));
    }
    const JobIndex job = plan_.series[0].jobs[0].index;
    const int64_t count = sum_net_counts(states_[0].counts);
    context_.record_selected_count(job, count);
    context_.finish_job(job, {{"count", count}, {"ranks", std::move(ranks)}});
  }

  // Every scan of the plan uses the same partitions for a series.
  uint32_t get_first_partition(size_t series_index) const {
    return series_index * (std::numeric_limits<uint32_t>::max() / plan_.series.size());
  }

  // Returns nullopt if every layout is empty.
  std::optional<StageId> define_scan(const std::vector<BucketLayout>& layouts, std::optional<uint64_t> threshold) {
    SeriesScanParameters parameters{.sample_threshold = threshold};
    std::set<JobIndex> jobs;
    uint64_t bucket_bytes = 0;
    uint64_t buffer_count = 0;
    for (size_t index = 0; index < layouts.size(); ++index) {
      const PlannedSeries& series = plan_.series[index];
      const size_t bucket_count = layouts[index].is_spooled.size();
      if (bucket_count == 0) continue;
      jobs.insert_range(series.jobs | std::views::transform(&OrderJob::index));
      if (parameters.filters.empty() || parameters.filters.back() != series.where) {
        parameters.filters.push_back(series.where);
      }
      parameters.series.push_back({static_cast<uint32_t>(parameters.filters.size() - 1), series.first_word,
                                   series.bounds, layouts[index], get_first_partition(index), series.counter_count});
      bucket_bytes += kSeriesMemoryBytes +
                      bucket_count * (get_bucket_memory_bytes(word_count_) + series.counter_count * sizeof(Word));
      if (series.counter_count == 0) buffer_count += std::ranges::count(layouts[index].is_spooled, 1);
    }
    if (parameters.series.empty()) return std::nullopt;

    // Many buffers are kept small, so that they stay in cache.
    const size_t row_bytes = (word_count_ + 1) * sizeof(Word);
    const uint64_t spare_bytes = plan_.bucket_memory_bytes - std::min(plan_.bucket_memory_bytes, bucket_bytes);
    const uint64_t row_count =
        std::clamp<uint64_t>(spare_bytes / row_bytes / std::max<uint64_t>(buffer_count, 1), kMinBufferRowCount,
                             get_block_capacity(4 * word_count_) / (buffer_count > 64 ? 8 : 1));
    for (ScannedSeries& series : parameters.series) {
      if (series.buffer_word_count == 0) series.buffer_word_count = row_count * (word_count_ + 1);
    }
    const uint64_t thread_bytes = get_scan_thread_memory_bytes(plan_.schema, parameters.filters, word_count_) +
                                  bucket_bytes + buffer_count * row_count * row_bytes;
    return context_.define_scan({.function = "order.scan",
                                 .parameters = encode_message(parameters),
                                 .memory_bytes = thread_bytes * plan_.thread_count,
                                 .thread_count = plan_.thread_count,
                                 .jobs = {std::from_range, jobs},
                                 .block_kind = threshold ? BlockKind::kSample : BlockKind::kRecords});
  }

  void add_run(RoundWork& work, BucketRun run, double row_count, bool is_full_shuffle = false) const {
    work.runs.emplace_back(run, row_count);
    for (const OrderJob& job : plan_.series[run.series_index].jobs) {
      work.jobs.insert(job.index);
      if (is_full_shuffle) work.full_shuffle_jobs.insert(job.index);
    }
  }

  // Divides the runs among tasks. Each task sends a request to every worker, which a task's share must justify.
  // The load bound applies to each job, and a filter may leave the other series without rows, so a large series spreads
  // over the tasks in rotation. Samples have one run per series, and keep their order.
  std::vector<std::vector<BucketRun>> assign_runs(const RoundWork& work, bool is_sample, double& max_row_count) const {
    std::vector<double> series_row_counts(states_.size());
    for (const auto& [run, row_count] : work.runs) series_row_counts[run.series_index] += row_count;
    const double total_row_count = std::reduce(series_row_counts.begin(), series_row_counts.end());
    const double worker_count = plan_.cluster.worker_count;
    const double cap_row_count = plan_.cluster.memory_cap_bytes / (2.0 * sizeof(Word) * word_count_);
    const double min_row_count = std::min(std::max(65536.0, 4096 * worker_count), cap_row_count);
    const double task_row_count = std::max(min_row_count, total_row_count / worker_count);
    std::vector<std::vector<BucketRun>> tasks(plan_.cluster.worker_count);
    std::vector<double> assigned_row_counts(tasks.size());
    double position = 0;  // In tasks.
    for (const auto& [run, row_count] : work.runs) {
      const double series_limit = std::max(cap_row_count, series_row_counts[run.series_index] / worker_count);
      const double row_limit = is_sample ? task_row_count : std::min(task_row_count, series_limit);
      const double task_share = std::min(1.0, row_count / row_limit);
      const size_t index = static_cast<size_t>(position + task_share / 2) % tasks.size();
      position += task_share;
      tasks[index].push_back(run);
      max_row_count = std::max(max_row_count, assigned_row_counts[index] += row_count);
    }
    std::erase_if(tasks, [](const auto& runs) { return runs.empty(); });
    return tasks;
  }

  // Returns nullopt if the round's jobs have ended.
  std::optional<std::vector<Bytes>> run_round(std::string name, const RoundWork& work, bool is_sample,
                                              std::span<const StageId> final_inputs) {
    SeriesRoundParameters parameters;
    uint64_t bucket_count = 0;
    for (size_t index = 0; index < states_.size(); ++index) {
      const PlannedSeries& series = plan_.series[index];
      const uint32_t count = is_sample ? 1 : states_[index].layout.is_spooled.size();
      parameters.series.push_back(
          {get_first_partition(index), count, series.bounds, series.percentiles, states_[index].counts});
      if (is_sample) parameters.policies.push_back(series.policy);
      bucket_count += count;
    }
    RoundSpec round{.name = std::move(name),
                    .jobs = {work.jobs.begin(), work.jobs.end()},
                    .full_shuffle_jobs = {work.full_shuffle_jobs.begin(), work.full_shuffle_jobs.end()}};
    for (const auto& [run, row_count] : work.runs) {
      if (!std::ranges::contains(round.inputs, run.stage)) round.inputs.push_back(run.stage);
    }
    double max_row_count = 0;
    for (const auto& runs : assign_runs(work, is_sample, max_row_count)) {
      round.task_parameters.push_back(encode_message(runs));
    }
    const uint64_t sorter_bytes = ExternalSorter::get_memory_bytes(
        get_sorter_bounds(parameters.series, work.runs.size()), static_cast<uint64_t>(1.1 * max_row_count) + 1024);
    round.stage = {is_sample ? "order.choose_buckets" : "order.select", encode_message(parameters),
                   get_reducer_memory_bytes(word_count_) + bucket_count * sizeof(BucketCount) +
                       get_report_memory_bytes(parameters.series) +
                       std::min(sorter_bytes, plan_.cluster.task_memory_bytes / 3)};
    const StageId stage = context_.start_round(std::move(round));
    for (const StageId input : final_inputs) context_.release_stage(input);
    return context_.wait_for_round(stage);
  }

  void choose_layouts() {
    std::vector<BucketLayout> layouts;
    layouts.reserve(plan_.series.size());
    for (const PlannedSeries& series : plan_.series) {
      layouts.push_back(series.is_sampled() ? BucketLayout{{}, {1}} : BucketLayout{});
    }
    const double rate = static_cast<double>(plan_.sample_size) * kSampleInterval / (plan_.record_count + 1.0);
    const auto scan = define_scan(layouts, rate < 1 ? static_cast<uint64_t>(std::ldexp(rate, 64)) : ~uint64_t{0});
    if (!scan) return;
    RoundWork work;
    for (uint32_t index = 0; index < layouts.size(); ++index) {
      if (plan_.series[index].is_sampled()) add_run(work, {*scan, index, 0, 1}, plan_.sample_size);
    }
    auto run = work.runs.begin();
    std::multimap<double, uint32_t> series_by_shuffle_bytes;
    for (const Bytes& report : run_round("sample", work, true, {&*scan, 1}).value_or(std::vector<Bytes>{})) {
      for (SeriesSample& sample : decode_message<std::vector<SeriesSample>>(report)) {
        const uint32_t index = (run++)->first.series_index;
        states_[index].layout = std::move(sample.layout);
        if (plan_.series[index].method != kRoute) continue;
        const double sample_bytes = static_cast<double>(sample.min_bit_count) / 8;
        series_by_shuffle_bytes.emplace(sample_bytes * kSampleInterval / std::min(rate, 1.0), index);
      }
    }
    fail_oversized_series(series_by_shuffle_bytes);
  }

  // Only the sample shows how many records pass a filter. The smallest series keep their share of the scan.
  void fail_oversized_series(const std::multimap<double, uint32_t>& series_by_shuffle_bytes) {
    auto free_bytes = static_cast<double>(plan_.cluster.total_free_disk_bytes);
    for (const auto& [shuffle_bytes, index] : series_by_shuffle_bytes) {
      if (shuffle_bytes <= free_bytes) {
        free_bytes -= shuffle_bytes;
        continue;
      }
      states_[index].layout = {};
      const std::string message = format_text(
          "the shuffle needs at least {} of disk, but the workers have {} free beside smaller jobs; with rounds=3, "
          "percentiles need no full shuffle",
          format_byte_size(shuffle_bytes), format_byte_size(free_bytes));
      for (const OrderJob& job : plan_.series[index].jobs) context_.fail_job(job.index, message);
    }
  }

  // `scans` has one entry per series. Returns false if the round's jobs have ended.
  bool count_buckets(std::span<const StageId> scans) {
    RoundWork work;
    for (uint32_t index = 0; index < states_.size(); ++index) {
      const StageId scan = scans[index];
      const PlannedSeries& series = plan_.series[index];
      const uint32_t bucket_count = states_[index].layout.is_spooled.size();
      const double worker_count = plan_.cluster.worker_count;
      if (bucket_count > 0 && (series.method == kCounters || series.method == kBracket)) {
        add_run(work, {scan, index, 0, 0}, bucket_count * worker_count / 4);
        continue;
      }
      for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
        double row_count = static_cast<double>(plan_.record_count) / bucket_count;
        if (series.method == kNarrow) {
          row_count = std::min<double>(plan_.record_count, series.counter_count * worker_count * plan_.thread_count);
        }
        add_run(work, {scan, index, bucket, bucket + 1}, row_count, series.method != kNarrow);
      }
    }
    const bool has_ranks_only =
        std::ranges::all_of(plan_.series, [](auto& series) { return series.method == kCounters; });
    return merge_reports(run_round(has_ranks_only ? "count" : "histogram", work, false, {}));
  }

  bool merge_reports(const std::optional<std::vector<Bytes>>& reports) {
    if (!reports) return false;
    for (const Bytes& bytes : *reports) {
      auto report = decode_message<SelectionReport>(bytes);
      for (auto& [index, counts] : report.counts) states_[index].counts = std::move(counts);
      for (const PercentileMatch& match : report.matches) record_match(match);
    }
    return true;
  }

  void record_match(const PercentileMatch& match) {
    for (Boundary& result : std::span(states_[match.series_index].results).first(match.end).subspan(match.begin)) {
      if (!result || match.value < *result) result = match.value;
    }
  }

  // Returns the buckets whose values must be gathered, and records the percentiles that the counts alone decide.
  std::vector<uint32_t> find_candidate_buckets(uint32_t series_index) {
    const SeriesState& state = states_[series_index];
    const std::vector<int64_t> ranks = compute_percentile_ranks(plan_.series[series_index].percentiles, state.counts);
    const auto get_first_value = [&](size_t bucket) {
      if (bucket == 0) return std::vector<Word>(word_count_);
      const auto first = state.layout.boundaries.begin() + (bucket - 1) * word_count_;
      return std::vector<Word>(first, first + word_count_);
    };
    std::vector<uint32_t> candidates;
    int64_t prefix = 0;
    uint32_t next_rank = 0;  // The first that no earlier bucket's end has reached.
    for (uint32_t bucket = 0; bucket < state.counts.size() && next_rank < ranks.size(); ++bucket) {
      const BucketCount count = state.counts[bucket];
      const bool can_reach = prefix + static_cast<int64_t>(count.insertion_count) >= ranks[next_rank];
      prefix += count.get_net_count();
      const uint32_t first_rank = next_rank;
      while (next_rank < ranks.size() && ranks[next_rank] <= prefix) ++next_rank;
      if (bucket + 1 < state.counts.size() &&
          compute_successor(get_first_value(bucket)) == get_first_value(bucket + 1)) {
        record_match({series_index, first_rank, next_rank, get_first_value(bucket)});
      } else if (can_reach) {
        candidates.push_back(bucket);
      }
    }
    return candidates;
  }

  void gather_buckets(StageId scan) {
    std::vector<std::vector<uint32_t>> candidates(states_.size());
    std::vector<BucketLayout> missed_layouts(states_.size());
    for (uint32_t index = 0; index < states_.size(); ++index) {
      const BucketLayout& layout = states_[index].layout;
      if (plan_.series[index].method == kBracket) candidates[index] = find_candidate_buckets(index);
      if (candidates[index].empty()) finish_jobs(index);
      for (const uint32_t bucket : candidates[index]) {
        if (layout.is_spooled[bucket]) continue;
        BucketLayout& missed = missed_layouts[index];
        if (missed.is_spooled.empty()) missed = {layout.boundaries, std::vector<uint8_t>(layout.is_spooled.size())};
        missed.is_spooled[bucket] = 1;
      }
    }
    std::vector<StageId> scans = {scan};
    if (const auto second_scan = define_scan(missed_layouts, std::nullopt)) scans.push_back(*second_scan);
    RoundWork work;
    for (uint32_t index = 0; index < states_.size(); ++index) {
      const SeriesState& state = states_[index];
      uint64_t gathered_count = 0;
      for (const uint32_t bucket : candidates[index]) {
        const uint64_t row_count = state.counts[bucket].insertion_count + state.counts[bucket].retraction_count;
        gathered_count += row_count;
        add_run(work, {state.layout.is_spooled[bucket] ? scan : scans.back(), index, bucket, bucket + 1}, row_count,
                gathered_count > plan_.record_count / 2);
      }
    }
    if (work.runs.empty() || !merge_reports(run_round("gather", work, false, scans))) return;
    for (uint32_t index = 0; index < states_.size(); ++index) {
      if (!candidates[index].empty()) finish_jobs(index);
    }
  }

  Json format_ranks(const OrderJob& job, const SeriesState& state) const {
    std::vector<int64_t> prefixes = {0};
    for (const BucketCount& count : state.counts) prefixes.push_back(prefixes.back() + count.get_net_count());
    const auto count_below = [&](const Boundary& boundary) {
      if (!boundary) return prefixes.back();
      return prefixes[count_boundaries(state.layout.boundaries, word_count_,
                                       [&](size_t word) { return (*boundary)[word]; })];
    };
    Json ranks = Json::array();
    for (const auto& [begin, end] : job.values) {
      ranks.push_back({{"less", count_below(begin)}, {"equal", count_below(end) - count_below(begin)}});
    }
    return ranks;
  }

  void finish_jobs(size_t series_index) {
    const PlannedSeries& series = plan_.series[series_index];
    const SeriesState& state = states_[series_index];
    if (state.counts.empty()) return;  // Its jobs ended in the sample round.
    const int64_t count = sum_net_counts(state.counts);
    for (const OrderJob& job : series.jobs) {
      context_.record_selected_count(job.index, count);
      if (series.method == kCounters) {
        context_.finish_job(job.index, {{"count", count}, {"ranks", format_ranks(job, state)}});
      } else if (count < 0) {
        context_.fail_job(job.index, format_text("count={} is negative: the selected records have more retractions "
                                                 "than insertions, so percentiles are undefined",
                                                 count));
      } else {
        Json values = Json::array();
        for (const Decimal& percentile : job.percentiles) {
          const Boundary& value =
              state.results[std::ranges::lower_bound(series.percentiles, percentile, is_percentile_below) -
                            series.percentiles.begin()];
          check_invariant(value.has_value() == (count > 0), "no value reaches a percentile's rank of count={}", count);
          values.push_back(value ? format_json_value(series.type, *value) : Json());
        }
        context_.finish_job(job.index, {{"count", count}, {"values", values}});
      }
    }
  }

  const OrderPlan& plan_;
  PlanContext& context_;
  size_t word_count_;
  std::vector<SeriesState> states_;
};

}  // namespace

void run_order_plan(const OrderPlan& plan, PlanContext& context) { OrderExecution(plan, context).run_rounds(); }

}  // namespace tercet
