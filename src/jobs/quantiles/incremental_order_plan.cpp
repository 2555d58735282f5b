// The rounds of incremental ranks and percentiles. journal/incremental-percentiles.md explains them.
#include <ranges>

#include "base/hash.h"
#include "base/message.h"
#include "jobs/quantiles/kept_series.h"
#include "jobs/quantiles/order_execution.h"
#include "planning/summary_planner.h"
#include "record/filter_restriction.h"
#include "record/value.h"
#include "sort/external_sorter.h"

namespace tercet {
namespace {

using enum OrderMethod;

constexpr double kMaxRunRowCount = 1 << 26;
constexpr uint64_t kMaxHourPieceCount = 256;
constexpr double kMinFullShuffleShare = 0.5;  // Of the records, which the spooled buckets exceed.
// The loss of a full shuffle's only task would take a round of the budget.
constexpr uint32_t kMinFullShuffleRunCount = 3;

// The tag of a summary. Summaries can be added only if their tags are equal.
struct KeptLayout {
  BucketLayout layout;
  uint32_t run_count = 0;
  double spooled_share = 0;
};

// Returns `layout`, in which the values of `buckets` of `other` are spooled too.
BucketLayout add_spooled_buckets(const BucketLayout& layout, const BucketLayout& other,
                                 std::span<const uint32_t> buckets, size_t word_count) {
  std::set<std::vector<Word>> first_values;
  for (size_t bucket = 0; bucket < layout.is_spooled.size(); ++bucket)
    first_values.insert(layout.get_first_value(bucket, word_count));
  for (const uint32_t bucket : buckets) {
    first_values.insert(other.get_first_value(bucket, word_count));
    if (bucket + 1 < other.is_spooled.size()) first_values.insert(other.get_first_value(bucket + 1, word_count));
  }
  BucketLayout result;
  for (const std::vector<Word>& value : first_values) {
    if (!result.is_spooled.empty()) result.boundaries.append_range(value);
    result.is_spooled.push_back(layout.is_spooled[layout.find_bucket(value)] != 0 ||
                                std::ranges::binary_search(buckets, other.find_bucket(value)));
  }
  return result;
}

class IncrementalOrderExecution : private OrderExecution {
 public:
  IncrementalOrderExecution(OrderPlan& plan, PlanContext& context)
      : OrderExecution(plan, context), series_(plan.series), summaries_(context), passes_(series_.size()) {}

  void run_passes() {
    const std::vector<bool> is_sampled = adopt_kept_layouts();
    choose_layouts(is_sampled);
    run_pass({std::from_range, std::views::iota(0U, static_cast<uint32_t>(series_.size()))});

    std::map<uint32_t, std::pair<BucketLayout, std::vector<uint32_t>>> misses;
    std::vector<bool> is_outdated(series_.size());
    for (uint32_t index = 0; index < series_.size(); ++index) {
      const BucketLayout& layout = states_[index].layout;
      const std::vector<uint32_t> buckets = find_candidate_buckets(index);
      if (std::ranges::all_of(buckets, [&](uint32_t bucket) { return layout.is_spooled[bucket] != 0; })) {
        finish_series(index);
        continue;
      }
      misses[index] = {layout, buckets};
      is_outdated[index] = series_[index].is_sampled() && !is_sampled[index];
    }
    choose_layouts(is_outdated);
    for (const auto& [index, miss] : misses) {
      passes_[index].run_count = 0;
      series_[index].method == kHours ? select_hours(index, miss.second)
                                      : spool_buckets(index, miss.first, miss.second);
    }
    run_pass({std::from_range, misses | std::views::keys});
    for (const uint32_t index : misses | std::views::keys) {
      find_candidate_buckets(index);  // The new layout can have other buckets of one value, which no task reports.
      finish_series(index);
    }
  }

 private:
  struct SeriesPass {
    uint32_t run_count = 0;                     // Of an adopted layout.
    std::vector<BucketCount> unscanned_counts;  // If not empty, the pass reads only some hours, and keeps nothing.
    std::optional<JobSpec> restricted_job;
  };

  SummaryDemand create_demand(uint32_t index) const {
    const PlannedSeries& series = series_[index];
    const std::optional<JobSpec>& restricted_job = passes_[index].restricted_job;
    // The layout of kNarrow and kGather is in the tag.
    const OrderMethod method = series.method == kGather ? kNarrow : series.method;
    return {
        .job = restricted_job ? &*restricted_job : series.incremental_job.get(),
        .other_jobs = {std::from_range, series.jobs | std::views::drop(1) | std::views::transform(&OrderJob::index)},
        .kernel_version = kKeptSeriesVersion,
        .content_hash = mix_bits(hash_job_fields(plan_.schema, *series.incremental_job)) + std::to_underlying(method),
        .unkept_reason = restricted_job ? "each day has one of its percentiles" : ""};
  }

  // Returns which series need a sample.
  std::vector<bool> adopt_kept_layouts() {
    std::vector<bool> needs_sample(series_.size());
    std::vector<uint32_t> indexes;
    std::vector<SummaryDemand> demands;
    for (uint32_t index = 0; index < series_.size(); ++index) {
      if (!series_[index].is_sampled()) continue;
      indexes.push_back(index);
      demands.push_back(create_demand(index));
    }
    if (demands.empty()) return needs_sample;
    for (const auto& [index, tags] : std::views::zip(indexes, summaries_.list_kept_tags(demands))) {
      needs_sample[index] = tags.empty();
      if (tags.empty()) continue;
      auto kept = decode_message<KeptLayout>(tags[0]);
      // Larger workers, or a smaller batch, can have had memory for more buckets.
      needs_sample[index] = kept.layout.is_spooled.size() > series_[index].policy.max_bucket_count;
      if (needs_sample[index]) continue;
      states_[index].layout = std::move(kept.layout);
      states_[index].spooled_share = kept.spooled_share;
      passes_[index].run_count = kept.run_count;
    }
    return needs_sample;
  }

  uint64_t count_rows(uint32_t index, uint32_t bucket) const {
    return states_[index].counts[bucket].insertion_count + states_[index].counts[bucket].retraction_count;
  }

  // `buckets` of `counted_layout` contain the percentiles, so the next pass finds them whatever the sample was.
  void spool_buckets(uint32_t index, const BucketLayout& counted_layout, std::span<const uint32_t> buckets) {
    SeriesState& state = states_[index];
    state.layout = add_spooled_buckets(state.layout, counted_layout, buckets, word_count_);
    for (const uint32_t bucket : buckets)
      state.spooled_share += static_cast<double>(count_rows(index, bucket)) / plan_.record_count;
  }

  // Limits the series' filter to `buckets`, and divides each of them among tasks.
  void select_hours(uint32_t index, std::span<const uint32_t> buckets) {
    SeriesState& state = states_[index];
    const std::vector<Word> hours = std::exchange(state.layout, {}).boundaries;
    std::vector<WordBounds> hour_ranges;
    std::vector<WordBounds> day_ranges;  // A slice consists of whole days.
    const auto add_range = [&](std::vector<WordBounds>& ranges, uint32_t bucket, Word milliseconds) {
      const Word last_time = hours.at(bucket) - 1;
      const Word first_time = last_time - (last_time - encode_i64(0) % milliseconds) % milliseconds;
      const WordBounds range{bucket > 0 ? first_time : 0, first_time + milliseconds - 1};
      if (ranges.empty() || ranges.back().maximum + 1 < range.minimum) ranges.push_back(range);
      ranges.back().maximum = range.maximum;
    };
    state.spooled_share = 0;
    for (uint32_t bucket = 0; bucket <= hours.size(); ++bucket) {
      const bool is_selected = std::ranges::binary_search(buckets, bucket);
      const uint64_t row_count = is_selected ? count_rows(index, bucket) : 0;
      const uint64_t piece_count = bucket == 0 ? 1 : std::min<uint64_t>(count_runs(row_count), kMaxHourPieceCount);
      for (uint64_t piece = 0; piece < piece_count; ++piece) {
        if (bucket > 0) state.layout.boundaries.push_back(hours[bucket - 1] + piece * kHourMilliseconds / piece_count);
        state.layout.is_spooled.push_back(is_selected);
        passes_[index].unscanned_counts.push_back(is_selected ? BucketCount() : state.counts[bucket]);
      }
      if (!is_selected) continue;
      state.spooled_share += static_cast<double>(row_count) / plan_.record_count;
      add_range(hour_ranges, bucket, kHourMilliseconds);
      add_range(day_ranges, bucket, 24 * kHourMilliseconds);
    }
    PlannedSeries& series = series_[index];
    const size_t column = series.jobs[0].column;
    passes_[index].restricted_job.emplace(*series.incremental_job).where =
        restrict_filter(series.where, column, day_ranges);
    series.where = restrict_filter(series.where, column, hour_ranges);
  }

  uint32_t count_runs(double row_count) const {
    const double cap_row_count = plan_.cluster.memory_cap_bytes / (2.0 * sizeof(Word) * word_count_);
    return std::min<double>(1 + row_count / std::min(cap_row_count, kMaxRunRowCount), plan_.cluster.worker_count);
  }

  // Returns the run of the counts, and runs with equal numbers of spooled buckets.
  std::vector<KeptRun> divide_buckets(uint32_t index) const {
    const SeriesState& state = states_[index];
    std::vector<uint32_t> buckets;
    for (const auto [bucket, is_spooled] : state.layout.is_spooled | std::views::enumerate) {
      if (is_spooled != 0) buckets.push_back(bucket);
    }
    size_t run_count = buckets.size();
    if (series_[index].is_sampled()) {
      const uint32_t min_count = state.spooled_share > kMinFullShuffleShare
                                     ? std::min(kMinFullShuffleRunCount, plan_.cluster.worker_count)
                                     : 1;
      const uint32_t preferred_count = std::max(min_count, count_runs(state.spooled_share * plan_.record_count));
      run_count =
          passes_[index].run_count > 0 ? passes_[index].run_count : std::min<size_t>(run_count, preferred_count);
    }
    std::vector<KeptRun> runs(1);
    for (uint32_t run = 1; run <= run_count; ++run) {
      runs.push_back(
          {run, buckets[(run - 1) * buckets.size() / run_count], buckets[run * buckets.size() / run_count - 1] + 1});
    }
    return runs;
  }

  double estimate_row_count(uint32_t index, const SummaryRound& round, uint32_t demand_index) const {
    const PlannedSeries& series = series_[index];
    const double table_count = static_cast<double>(plan_.cluster.worker_count) * plan_.thread_count;
    const double bucket_count = states_[index].layout.is_spooled.size();
    double row_count = 0;
    for (const uint32_t slice_index : round.get_series(demand_index).slice_indexes) {
      const double record_count = round.estimate_record_count(slice_index);
      row_count += std::min(record_count, 2 * bucket_count * table_count);
      if (series.method == kNarrow) {
        row_count += std::min(record_count, bucket_count * series.counter_count * table_count);
      } else if (std::ranges::contains(states_[index].layout.is_spooled, 1)) {
        row_count += record_count * (series.method == kHours ? 1 : states_[index].spooled_share);
      }
    }
    return row_count;
  }

  // Counts the series `indexes`, and selects within their spooled buckets. A series whose jobs have ended is left
  // without counts.
  void run_pass(std::vector<uint32_t> indexes) {
    std::erase_if(indexes, [&](uint32_t index) { return states_[index].layout.is_spooled.empty(); });
    for (bool is_repetition = false; !indexes.empty(); is_repetition = true) {
      const SummaryRound round = plan_summaries(indexes);
      const std::optional<std::vector<Bytes>> reports =
          context_.wait_for_round(start_round(indexes, round, is_repetition));
      if (!reports) {
        for (const uint32_t index : indexes) states_[index].counts.clear();
        return;
      }
      indexes = merge_kept_reports(indexes, round, *reports);
    }
  }

  SummaryRound plan_summaries(std::span<const uint32_t> indexes) {
    std::vector<SummaryDemand> demands;
    std::vector<std::pair<Bytes, uint32_t>> shapes;
    for (const uint32_t index : indexes) {
      const uint32_t run_count = divide_buckets(index).size() - 1;
      const Bytes tag =
          run_count == 0 && !series_[index].is_sampled()
              ? Bytes()
              : encode_message(KeptLayout{states_[index].layout, run_count, states_[index].spooled_share});
      demands.emplace_back(create_demand(index)).accepts_tag = std::bind_front(std::ranges::equal, tag);
      shapes.emplace_back(tag, run_count + 1);
    }
    SummaryRound round = summaries_.plan_round(std::move(demands));
    for (const auto& [demand_index, shape] : shapes | std::views::enumerate) {
      round.set_partition_count(demand_index, shape.second);
      round.set_common_tag(demand_index, std::move(shape.first));
    }
    return round;
  }

  StageId start_round(std::span<const uint32_t> indexes, const SummaryRound& summary_round, bool is_repetition) {
    RoundSpec round{.name = "histogram", .is_repetition = is_repetition};
    KeptRoundParameters parameters;
    std::vector<BucketLayout> layouts(series_.size());
    std::vector<KeptTaskParameters> tasks(plan_.cluster.worker_count);
    std::vector<double> task_row_counts(tasks.size());
    for (const auto [demand_index, index] : indexes | std::views::enumerate) {
      const PlannedSeries& series = series_[index];
      const BucketLayout& layout = layouts[index] = states_[index].layout;
      parameters.series.push_back({{get_first_partition(index), static_cast<uint32_t>(layout.is_spooled.size()),
                                    series.bounds, series.percentiles, passes_[index].unscanned_counts},
                                   layout,
                                   series.method == kHours ? layout.boundaries[0] / kHourMilliseconds : 0});
      const double row_count = estimate_row_count(index, summary_round, demand_index);
      const std::vector<KeptRun> runs = divide_buckets(index);
      for (size_t task = 0; const KeptRun& run : runs) {
        // The runs of one series go to different tasks, as far as there are any.
        const auto get_load = [&](size_t other) {
          return std::pair(tasks[other].runs.contains(demand_index), task_row_counts[other]);
        };
        if (run.partition_index != 1) task = std::ranges::min(std::views::iota(size_t{0}, tasks.size()), {}, get_load);
        tasks[task].runs[demand_index].push_back(run);
        task_row_counts[task] += 1 + row_count / runs.size();
      }
      const bool is_full_shuffle = (series.method == kGather || series.is_sampled()) &&
                                   states_[index].spooled_share > kMinFullShuffleShare &&
                                   row_count > plan_.record_count / 2.0;
      for (const OrderJob& job : series.jobs) {
        round.jobs.push_back(job.index);
        if (is_full_shuffle) round.full_shuffle_jobs.push_back(job.index);
      }
    }
    std::ranges::sort(round.full_shuffle_jobs);
    StageSpec scan = build_scan(layouts, std::nullopt).value();
    auto scan_parameters = decode_message<SeriesScanParameters>(scan.parameters);
    for (const auto& [demand_index, series] : scan_parameters.series | std::views::enumerate)
      series.slice_indexes = summary_round.get_series(demand_index).slice_indexes;
    scan.parameters = encode_message(scan_parameters);
    summary_round.restrict_scan(
        scan, std::views::iota(0U, static_cast<uint32_t>(indexes.size())) | std::ranges::to<std::vector>());
    round.inputs = {parameters.scan = context_.define_scan(std::move(scan))};

    uint64_t sorter_bytes = 0;
    for (const auto& [task, row_count] : std::views::zip(tasks, task_row_counts)) {
      if (task.runs.empty()) break;
      task.summaries =
          summary_round.get_task_parameters(task.runs | std::views::keys | std::ranges::to<std::vector>(),
                                            round.task_parameters.empty() ? round.inputs : std::vector<StageId>());
      round.task_parameters.push_back(encode_message(task));
      // The number of kept values is unknown.
      sorter_bytes = std::max(
          sorter_bytes, ExternalSorter::get_memory_bytes(
                            get_slice_sorter_bounds(parameters, task),
                            static_cast<uint64_t>(row_count) + std::min<uint64_t>(plan_.record_count + 1024, 1 << 18)));
    }
    sorter_bytes = std::max(std::min(sorter_bytes, plan_.cluster.task_memory_bytes / 6),
                            ExternalSorter::get_min_memory_bytes(word_count_ + 3));
    round.stage = {"order.select_kept", encode_message(parameters),
                   get_kept_reducer_memory_bytes(parameters) + 2 * sorter_bytes};
    const StageId stage = context_.start_round(std::move(round));
    context_.release_stage(parameters.scan);
    return stage;
  }

  // Returns those of `indexes` that have lost a summary.
  std::vector<uint32_t> merge_kept_reports(std::span<const uint32_t> indexes, const SummaryRound& round,
                                           std::span<const Bytes> encoded_reports) {
    std::vector<KeptSelectionReport> reports;
    for (const Bytes& bytes : encoded_reports) reports.push_back(decode_message<KeptSelectionReport>(bytes));
    const std::set<uint32_t> lost_demands = summaries_.finish_round(
        round, reports | std::views::transform(&KeptSelectionReport::summaries) | std::ranges::to<std::vector>());
    for (KeptSelectionReport& report : reports) {
      for (auto& [demand_index, counts] : report.selection.counts)
        states_[indexes[demand_index]].counts = std::move(counts);
      for (PercentileMatch& match : report.selection.matches) {
        if (!lost_demands.contains(std::exchange(match.series_index, indexes[match.series_index]))) record_match(match);
      }
    }
    return {std::from_range, lost_demands | std::views::transform([&](uint32_t lost) { return indexes[lost]; })};
  }

  void finish_series(uint32_t index) {
    for (const OrderJob& job : series_[index].jobs) summaries_.report_reuse(job.index);
    finish_jobs(index);
  }

  std::vector<PlannedSeries>& series_;
  SummaryPlanner summaries_;
  std::vector<SeriesPass> passes_;
};

}  // namespace

void run_incremental_order_plan(OrderPlan plan, PlanContext& context) {
  IncrementalOrderExecution(plan, context).run_passes();
}

}  // namespace tercet
