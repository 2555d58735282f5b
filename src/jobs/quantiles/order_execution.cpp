#include "jobs/quantiles/order_execution.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "base/message.h"
#include "base/units.h"
#include "jobs/quantiles/percentile_selector.h"
#include "jobs/row_count.h"
#include "planning/disk_demand.h"
#include "record/value.h"
#include "sort/external_sorter.h"

namespace tercet {

using enum OrderMethod;

OrderExecution::OrderExecution(const OrderPlan& plan, PlanContext& context)
    : plan_(plan), context_(context), word_count_(plan.series[0].bounds.size()) {
  for (const PlannedSeries& series : plan.series)
    states_.push_back({series.layout, {}, std::vector<Boundary>(series.percentiles.size())});
}

void OrderExecution::run_rounds() {
  if (plan_.has_divided_job) return run_divided_job();
  choose_layouts(plan_.series | std::views::transform(&PlannedSeries::is_sampled) | std::ranges::to<std::vector>());
  estimate_gathered_shares();
  const std::vector<size_t> group_sizes = divide_series();
  if (group_sizes.size() == 1) {
    scan_records();
    return;
  }
  OrderPlan group_plan = plan_;
  for (size_t first_index = 0; const size_t size : group_sizes) {
    group_plan.series.assign_range(std::span(plan_.series).subspan(first_index, size));
    OrderExecution group(group_plan, context_);
    group.states_.assign_range(std::span(states_).subspan(first_index, size));
    group.has_open_round_ = has_open_round_;
    if (const std::optional<StageId> scan = group.scan_records()) context_.release_stage(*scan);
    first_index += size;
  }
}

double OrderExecution::get_spooled_bytes(size_t series_index) const {
  const PlannedSeries& series = plan_.series[series_index];
  const SeriesState& state = states_[series_index];
  const bool is_spooled = (series.is_sampled() || series.method == kGather) && !state.layout.is_spooled.empty();
  return is_spooled ? state.spooled_share * plan_.record_count * series.get_row_bytes() : 0;
}

void OrderExecution::estimate_gathered_shares() {
  if (divide_series().size() == 1) return;
  RoundSpec round{.name = "histogram"};
  std::map<JobIndex, std::string> filters;
  for (const PlannedSeries& series : plan_.series) {
    round.jobs.append_range(series.jobs | std::views::transform(&OrderJob::index));
    if (series.method == kGather) filters[series.jobs[0].index] = series.where;
  }
  if (filters.empty()) return;
  const auto row_counts = estimate_selected_rows(context_, std::move(round), filters, plan_.schema, plan_.cluster);
  has_open_round_ = true;
  for (const auto& [series, state] : std::views::zip(plan_.series, states_)) {
    if (const auto entry = row_counts.find(series.jobs[0].index); entry != row_counts.end())
      state.spooled_share = static_cast<double>(entry->second) / plan_.record_count;
  }
}

std::vector<size_t> OrderExecution::divide_series() const {
  const double max_bytes = get_max_shared_shuffle_bytes(plan_.cluster);
  std::vector<size_t> group_sizes = {0};
  double group_bytes = 0;
  for (size_t index = 0; index < states_.size(); ++index) {
    const double size = get_spooled_bytes(index);
    if (size > 0 && group_bytes > 0 && group_bytes + size > max_bytes) {
      group_sizes.push_back(0);
      group_bytes = 0;
    }
    ++group_sizes.back();
    group_bytes += size;
  }
  return group_sizes;
}

std::optional<StageId> OrderExecution::scan_records() {
  fail_oversized_series();
  const auto layouts = states_ | std::views::transform(&SeriesState::layout) | std::ranges::to<std::vector>();
  const std::optional<StageId> scan = define_scan(layouts, std::nullopt);
  if (scan && count_buckets(std::vector(states_.size(), *scan))) gather_buckets(*scan);
  return scan;
}

void OrderExecution::run_divided_job() {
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

uint32_t OrderExecution::get_first_partition(size_t series_index) const {
  uint32_t partition = 0;
  for (const SeriesState& state : std::span(states_).first(series_index))
    partition += std::max<size_t>(state.layout.is_spooled.size(), 1) + 1;
  return partition;
}

std::optional<StageId> OrderExecution::define_scan(const std::vector<BucketLayout>& layouts,
                                                   std::optional<uint64_t> threshold) {
  return build_scan(layouts, threshold).transform(std::bind_front(&PlanContext::define_scan, &context_));
}

std::optional<StageSpec> OrderExecution::build_scan(const std::vector<BucketLayout>& layouts,
                                                    std::optional<uint64_t> threshold) const {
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
    parameters.series.push_back({static_cast<uint32_t>(parameters.filters.size() - 1), series.first_word, series.bounds,
                                 layouts[index], get_first_partition(index), series.counter_count});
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
  return StageSpec{.function = "order.scan",
                   .parameters = encode_message(parameters),
                   .memory_bytes = thread_bytes * plan_.thread_count,
                   .thread_count = plan_.thread_count,
                   .jobs = {std::from_range, jobs},
                   .block_kind = threshold ? BlockKind::kSample : BlockKind::kRecords};
}

void OrderExecution::add_run(RoundWork& work, BucketRun run, double row_count, bool is_full_shuffle) const {
  work.runs.emplace_back(run, row_count);
  for (const OrderJob& job : plan_.series[run.series_index].jobs) {
    work.jobs.insert(job.index);
    if (is_full_shuffle) work.full_shuffle_jobs.insert(job.index);
  }
}

std::vector<std::vector<BucketRun>> OrderExecution::assign_runs(const RoundWork& work, bool is_sample,
                                                                double& max_row_count) const {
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

std::optional<std::vector<Bytes>> OrderExecution::run_round(std::string name, const RoundWork& work, bool is_sample,
                                                            std::span<const StageId> final_inputs) {
  SeriesRoundParameters parameters;
  uint64_t bucket_count = 0;
  for (size_t index = 0; index < states_.size(); ++index) {
    const PlannedSeries& series = plan_.series[index];
    const uint32_t count = is_sample ? 1 : states_[index].layout.is_spooled.size();
    // A sample has its own counts, also after a pass over the records.
    parameters.series.push_back({get_first_partition(index), count, series.bounds, series.percentiles,
                                 is_sample ? std::vector<BucketCount>() : states_[index].counts});
    if (is_sample) parameters.policies.push_back(series.policy);
    bucket_count += count;
  }
  RoundSpec round{.name = std::move(name),
                  .jobs = {work.jobs.begin(), work.jobs.end()},
                  .full_shuffle_jobs = {work.full_shuffle_jobs.begin(), work.full_shuffle_jobs.end()},
                  .is_repetition = std::exchange(has_open_round_, false)};
  for (const auto& [run, row_count] : work.runs) {
    if (!std::ranges::contains(round.inputs, run.stage)) round.inputs.push_back(run.stage);
  }
  double max_row_count = 0;
  for (const auto& runs : assign_runs(work, is_sample, max_row_count)) {
    round.task_parameters.push_back(encode_message(runs));
  }
  const uint64_t sorter_bytes = ExternalSorter::get_memory_bytes(get_sorter_bounds(parameters.series, work.runs.size()),
                                                                 static_cast<uint64_t>(1.1 * max_row_count) + 1024);
  round.stage = {is_sample ? "order.choose_buckets" : "order.select", encode_message(parameters),
                 get_reducer_memory_bytes(word_count_) + bucket_count * sizeof(BucketCount) +
                     get_report_memory_bytes(parameters.series) +
                     std::min(sorter_bytes, plan_.cluster.task_memory_bytes / 3)};
  const StageId stage = context_.start_round(std::move(round));
  for (const StageId input : final_inputs) context_.release_stage(input);
  return context_.wait_for_round(stage);
}

void OrderExecution::choose_layouts(const std::vector<bool>& is_sampled) {
  std::vector<BucketLayout> layouts(states_.size());
  for (size_t index = 0; index < layouts.size(); ++index) layouts[index].is_spooled.assign(is_sampled[index], 1);
  const double rate = static_cast<double>(plan_.sample_size) * kSampleInterval / (plan_.record_count + 1.0);
  const auto scan = define_scan(layouts, rate < 1 ? static_cast<uint64_t>(std::ldexp(rate, 64)) : ~uint64_t{0});
  if (!scan) return;
  RoundWork work;
  for (uint32_t index = 0; index < layouts.size(); ++index) {
    if (is_sampled[index]) add_run(work, {*scan, index, 0, 1}, plan_.sample_size);
  }
  auto run = work.runs.begin();
  for (const Bytes& report : run_round("sample", work, true, {&*scan, 1}).value_or(std::vector<Bytes>{})) {
    for (SeriesSample& sample : decode_message<std::vector<SeriesSample>>(report)) {
      const uint32_t index = (run++)->first.series_index;
      states_[index].layout = std::move(sample.layout);
      states_[index].spooled_share = static_cast<double>(sample.spooled_row_count) / plan_.sample_size;
      if (plan_.series[index].method != kRoute) continue;
      const double sample_bytes = static_cast<double>(sample.min_bit_count) / 8;
      states_[index].min_shuffle_bytes = sample_bytes * kSampleInterval / std::min(rate, 1.0);
    }
  }
}

void OrderExecution::fail_oversized_series() {
  std::multimap<double, uint32_t> series_by_shuffle_bytes;
  for (const auto& [index, state] : std::views::enumerate(states_)) {
    if (state.min_shuffle_bytes) series_by_shuffle_bytes.emplace(*state.min_shuffle_bytes, index);
  }
  constexpr const char* kAdvice = "with rounds=3, percentiles need no full shuffle";
  auto free_bytes = static_cast<double>(plan_.cluster.total_free_disk_bytes);
  for (const auto& [shuffle_bytes, index] : series_by_shuffle_bytes) {
    if (shuffle_bytes <= free_bytes) {
      for (const OrderJob& job : plan_.series[index].jobs)
        context_.reserve_disk_space(job.index, {.scratch_bytes = shuffle_bytes, .advice = kAdvice});
      free_bytes -= shuffle_bytes;
      continue;
    }
    states_[index].layout = {};
    const std::string message =
        format_text("the shuffle needs at least {} of disk, but the workers have {} free beside smaller jobs; {}",
                    format_byte_size(shuffle_bytes), format_byte_size(free_bytes), kAdvice);
    for (const OrderJob& job : plan_.series[index].jobs) context_.refuse_job(job.index, message);
  }
}

bool OrderExecution::count_buckets(std::span<const StageId> scans) {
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

bool OrderExecution::merge_reports(const std::optional<std::vector<Bytes>>& reports) {
  if (!reports) return false;
  for (const Bytes& bytes : *reports) {
    auto report = decode_message<SelectionReport>(bytes);
    for (auto& [index, counts] : report.counts) states_[index].counts = std::move(counts);
    for (const PercentileMatch& match : report.matches) record_match(match);
  }
  return true;
}

void OrderExecution::record_match(const PercentileMatch& match) {
  for (Boundary& result : std::span(states_[match.series_index].results).first(match.end).subspan(match.begin)) {
    if (!result || match.value < *result) result = match.value;
  }
}

std::vector<uint32_t> OrderExecution::find_candidate_buckets(uint32_t series_index) {
  const SeriesState& state = states_[series_index];
  CandidateBuckets candidates =
      list_candidate_buckets(plan_.series[series_index].percentiles, state.layout, state.counts, word_count_);
  for (PercentileMatch& match : candidates.matches) {
    match.series_index = series_index;
    record_match(match);
  }
  return std::move(candidates.buckets);
}

void OrderExecution::gather_buckets(StageId scan) {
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

Json OrderExecution::format_ranks(const OrderJob& job, const SeriesState& state) const {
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

void OrderExecution::finish_jobs(size_t series_index) {
  const PlannedSeries& series = plan_.series[series_index];
  const SeriesState& state = states_[series_index];
  if (state.counts.empty()) return;  // Its jobs have ended.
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

void run_order_plan(const OrderPlan& plan, PlanContext& context) { OrderExecution(plan, context).run_rounds(); }

}  // namespace tercet
