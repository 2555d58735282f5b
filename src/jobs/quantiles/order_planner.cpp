// Chooses a method for each order job, and packs the jobs into as few plans as memory and parameter sizes allow.
#include <cmath>
#include <ranges>

#include "base/units.h"
#include "jobs/quantiles/kept_series.h"
#include "jobs/quantiles/order_plan.h"
#include "jobs/word_bounds.h"
#include "planning/job_fingerprint.h"
#include "planning/memory_cap.h"
#include "planning/result_table.h"
#include "planning/time_estimate.h"
#include "record/value.h"
#include "storage/block_packer.h"
#include "task/output_limit.h"

namespace tercet {
namespace {

using enum OrderMethod;

constexpr uint64_t kMaxNarrowValueCount = 65536;
constexpr uint64_t kMaxSmallRecordCount = 131072;  // Up to here, a sample costs more than it saves.
constexpr size_t kMaxSharedWordCount = 256;  // Of the percentiles or rank boundaries of a series with several jobs.
constexpr size_t kMaxBucketCount = 32768;
constexpr size_t kMaxHourCount = 2400;
constexpr size_t kMaxKeptPercentileCount = 64;  // The brackets of more would hold most of the column.
constexpr size_t kPreferredBufferRowCount = 256;
constexpr double kMaxReportShare = 0.4;  // Of the task memory. A reducer's sorter takes up to a third.
constexpr uint64_t kMaxSuggestedCapBytes = 1024 * kGiB;

struct MethodDescription {
  std::string_view name;
  uint32_t round_count;
  double seconds_per_word;
  std::string_view explanation;
};

// Indexed by OrderMethod.
constexpr auto kMethods = std::to_array<MethodDescription>(
    {{"counters", 1, cpu_cost::kRankCount, "Workers count the records below and at each value."},
     {"narrow", 1, cpu_cost::kHistogramCount,
      "The column has at most 65,536 possible values, so workers count each one."},
     {"gather", 1, cpu_cost::kValueSort, "One worker receives and sorts the column."},
     {"hours", 2, cpu_cost::kRankCount,
      "Workers count the records of each hour, and then scan only the hours that can hold a percentile."},
     {"route", 2, cpu_cost::kValueSort, "A sample divides the column into ranges, and workers sort one range each."},
     {"bracket", 3, cpu_cost::kHistogramCount,
      "A sample brackets each percentile, a scan counts the buckets, and only the buckets that can hold a percentile "
      "are gathered."}});

// What a series needs of a plan's limits.
struct Demand {
  double memory_bytes = 0;
  double parameter_bytes = 0;

  Demand operator+(Demand other) const {
    return {memory_bytes + other.memory_bytes, parameter_bytes + other.parameter_bytes};
  }
  Demand operator*(double factor) const { return {memory_bytes * factor, parameter_bytes * factor}; }
  // Returns how many times `unit` fits.
  double operator/(Demand unit) const {
    return std::min(memory_bytes / unit.memory_bytes, parameter_bytes / unit.parameter_bytes);
  }
};

class OrderPlanner {
 public:
  OrderPlanner(const DatasetProfile& dataset, const ClusterProfile& cluster)
      : dataset_(dataset),
        cluster_(cluster),
        thread_count_(std::clamp<uint64_t>(std::min(dataset.record_count / cluster.worker_count / kMaxSmallRecordCount,
                                                    cluster.task_memory_bytes / (16 * kMiB)),
                                           1, cluster.thread_count)) {}

  void add_job(const JobSpec& job) {
    JobEstimate& estimate = result_.estimates[job.index];
    try {
      PlannedSeries series = choose_method(job, parse_order_job(job, dataset_.schema));
      estimate_job(series, estimate);
      estimate.result_bytes =
          job.fields.at(job.kind == "ranks" ? "values" : "percentiles").size() *
          estimate_row_text_bytes(std::array<Column, 3>{{{"value", series.type}, {"less"}, {"equal"}}});
      if (estimate.planned_rounds > job.round_budget) {
        estimate.refusal_reason = describe_round_refusal(job, estimate.planned_rounds);
      } else if (const size_t scan_count = count_scans(series); scan_count == 0) {
        estimate.refusal_reason = describe_memory_refusal(job, series);
      } else if (scan_count == 1) {
        add_series(std::move(series));
      } else {
        add_divided_job(job, std::move(series), scan_count);
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      estimate.invalid_reason = error.what();
    }
  }

  PlanningResult finish_plans() {
    std::vector<PlannedSeries> group;
    Demand group_demand;
    for (PlannedSeries& series : series_ | std::views::values) {
      if (has_large_report(series)) {
        add_plan({std::move(series)});
        continue;
      }
      const Demand demand = get_demand(series, get_bucket_weight(series));
      if (!group.empty() &&
          (group[0].bounds.size() != series.bounds.size() || !group[0].incremental_job != !series.incremental_job ||
           get_capacity(series) / (group_demand + demand) < 1)) {
        add_plan(std::exchange(group, {}));
        group_demand = {};
      }
      group_demand = group_demand + demand;
      group.push_back(std::move(series));
    }
    if (!group.empty()) add_plan(std::move(group));
    return std::move(result_);
  }

 private:
  PlannedSeries choose_method(const JobSpec& job, OrderJob parsed) const {
    PlannedSeries series{.where = job.where,
                         .first_word = static_cast<uint32_t>(dataset_.schema.get_first_word(parsed.column)),
                         .type = dataset_.schema.columns[parsed.column].type,
                         .bounds = get_column_bounds(dataset_, parsed.column),
                         .percentiles = parsed.percentiles};
    const WordBounds last_bounds = series.bounds.back();
    const uint64_t record_count = dataset_.record_count;
    const bool is_narrow = last_bounds.maximum - last_bounds.minimum < std::min(kMaxNarrowValueCount, record_count) &&
                           std::all_of(
                               series.bounds.begin(), series.bounds.end() - 1,
                               [](WordBounds bounds) { return bounds.minimum == bounds.maximum; });
    // With two workers, any load is within twice the mean.
    const bool fits_one_worker = record_count * series.get_row_bytes() <= cluster_.memory_cap_bytes;
    if (!parsed.values.empty()) {
      series.layout = build_rank_layout({&parsed, 1});
    } else if (is_narrow) {
      divide_narrow_range(series);
    } else if ((fits_one_worker && record_count <= kMaxSmallRecordCount) ||
               (job.round_budget == 1 && (fits_one_worker || cluster_.worker_count <= 2))) {
      series.method = kGather;
      series.layout = {{}, {1}};
    } else {
      series.method = job.round_budget >= 3 ? kBracket : kRoute;
    }
    series.jobs.push_back(std::move(parsed));
    return job.is_incremental ? try_keep_series(job, series).value_or(series) : series;
  }

  std::optional<PlannedSeries> try_keep_series(const JobSpec& job, PlannedSeries series) const {
    if (series.is_sampled() && series.percentiles.size() > kMaxKeptPercentileCount) return std::nullopt;
    if (series.is_sampled() && series.first_word == find_time_word(dataset_.schema)) {
      // Folded events are just below the watermark. No first boundary is ever lower than one with records before it.
      const Word minimum = std::max(series.bounds[0].minimum, dataset_.watermark.value_or(1) - 1);
      const Word first_hour = minimum - (minimum - encode_i64(0) % kHourMilliseconds) % kHourMilliseconds;
      const Word hour_count = (std::max(series.bounds[0].maximum, minimum) - first_hour) / kHourMilliseconds + 1;
      // The bounds of the first and last hour and day must not wrap around.
      constexpr Word kMargin = 48 * kHourMilliseconds;
      if (hour_count <= kMaxHourCount && minimum >= kMargin &&
          std::max(series.bounds[0].maximum, minimum) <= ~kMargin) {
        series.method = kHours;
        for (Word hour = 0; hour <= hour_count; ++hour)
          series.layout.boundaries.push_back(first_hour + hour * kHourMilliseconds);
        series.layout.is_spooled.resize(series.layout.boundaries.size() + 1);
      }
    }
    if (series.method == kRoute || count_scans(series) != 1 || has_large_report(series)) return std::nullopt;
    series.incremental_job = std::make_shared<const JobSpec>(job);
    return series;
  }

  static BucketLayout build_rank_layout(std::span<const OrderJob> jobs) {
    std::set<std::vector<Word>> boundaries;
    for (const auto& [begin, end] : jobs | std::views::transform(&OrderJob::values) | std::views::join) {
      if (begin) boundaries.insert(*begin);
      if (end) boundaries.insert(*end);
    }
    return {boundaries | std::views::join | std::ranges::to<std::vector>(),
            std::vector<uint8_t>(boundaries.size() + 1)};
  }

  // Uses enough buckets that every worker's counters of one bucket fit a reducer's load bound.
  void divide_narrow_range(PlannedSeries& series) const {
    const auto [minimum, maximum] = series.bounds.back();
    const uint64_t producer_count = uint64_t{cluster_.worker_count} * thread_count_;
    series.method = kNarrow;
    series.counter_count =
        std::clamp<uint64_t>(cluster_.memory_cap_bytes / (2 * sizeof(Word)) / producer_count, 64, kMaxNarrowValueCount);
    series.counter_count = std::min<uint64_t>(series.counter_count, maximum - minimum + 1);
    series.layout.is_spooled.assign((maximum - minimum) / series.counter_count + 1, 1);
    for (size_t bucket = 1; bucket < series.layout.is_spooled.size(); ++bucket) {
      for (const WordBounds& bounds : series.bounds) series.layout.boundaries.push_back(bounds.minimum);
      series.layout.boundaries.back() += bucket * series.counter_count;
    }
  }

  // Jobs with one column, filter and method become one series.
  void add_series(PlannedSeries series) {
    const bool is_kept = series.incremental_job != nullptr;
    const std::tuple key(series.bounds.size(), is_kept, series.where, series.first_word, series.method,
                         is_kept ? hash_job_fields(dataset_.schema, *series.incremental_job) : 0);
    const auto [first, end] = series_.equal_range(key);
    const auto get_size = [](const PlannedSeries& member) {
      return (member.percentiles.size() + (member.method == kCounters ? member.layout.is_spooled.size() : 0)) *
             member.bounds.size();
    };
    const bool is_shared = first != end && get_size(std::prev(end)->second) + get_size(series) <= kMaxSharedWordCount;
    PlannedSeries& target = is_shared ? std::prev(end)->second : series_.emplace(key, series)->second;
    if (is_shared) {
      target.jobs.push_back(series.jobs[0]);
      if (target.method == kCounters) target.layout = build_rank_layout(target.jobs);
      std::ranges::copy(series.percentiles, std::back_inserter(target.percentiles));
    }
    std::ranges::sort(target.percentiles, is_percentile_below);
    target.percentiles.erase(std::ranges::unique(target.percentiles, std::not_fn(is_percentile_below)).begin(),
                             target.percentiles.end());
  }

  // Returns the number of scans among which the job's values must be divided, or 0 if it does not fit the workers.
  size_t count_scans(const PlannedSeries& series) const {
    const size_t match_bytes = get_match_bytes(series.percentiles.size(), series.bounds.size());
    if (get_report_memory_bytes(match_bytes) > kMaxReportShare * cluster_.task_memory_bytes) return 0;
    if (get_capacity(series) / get_demand(series, 0) >= 1) return 1;
    if (series.method != kCounters) return 0;
    const Demand spare = get_capacity(series) + get_demand({.where = series.where, .bounds = series.bounds}, 0) * -1;
    Demand bucket_demand = get_bucket_demand(series.bounds.size());
    bucket_demand.memory_bytes = get_bucket_memory_bytes(series.bounds.size());  // It has no buffer.
    const double values_per_scan = std::floor((spare / bucket_demand - 1) / 2);
    if (values_per_scan < 1) return 0;
    const size_t scan_count = divide_rounding_up(series.jobs[0].values.size(), static_cast<size_t>(values_per_scan));
    return scan_count <= get_max_scan_output_count(cluster_.task_memory_bytes) ? std::max<size_t>(scan_count, 2) : 0;
  }

  std::string describe_memory_refusal(const JobSpec& job, PlannedSeries series) const {
    const std::string reason = format_text("the job's filter and values do not fit workers of {}",
                                           format_byte_size(cluster_.memory_cap_bytes));
    // A larger cap can enable more scan threads, each with its own buckets, and another method.
    for (uint64_t cap_mib = cluster_.memory_cap_bytes / kMiB + 1; cap_mib * kMiB <= kMaxSuggestedCapBytes;
         cap_mib += cap_mib / 16) {
      const ClusterProfile cluster = replace_memory_cap(cluster_, cap_mib * kMiB);
      const OrderPlanner planner(dataset_, cluster);
      if (series.method != kCounters) series = planner.choose_method(job, std::move(series.jobs[0]));
      if (planner.count_scans(series) > 0) return format_text("{}; a memory cap of {} MiB would do", reason, cap_mib);
    }
    return reason + "; use a shorter filter";
  }

  void add_divided_job(const JobSpec& job, PlannedSeries series, size_t scan_count) {
    JobEstimate& estimate = result_.estimates[job.index];
    estimate.explanation += format_text(" The values are divided among {} scans.", scan_count);
    estimate.scanned_bytes = kPassColumnShare * dataset_.stored_bytes * scan_count;
    estimate.cpu_seconds *= scan_count;
    // Encoded values can be far larger than their text, so only a running plan has them.
    series.jobs = {{.index = job.index}};
    series.layout = {};
    const OrderPlan empty_plan{.schema = dataset_.schema,
                               .record_count = dataset_.record_count,
                               .cluster = cluster_,
                               .thread_count = thread_count_,
                               .has_divided_job = true};
    const auto run_plan = [job, series, scan_count, empty_plan](PlanContext& context) {
      OrderPlan plan = empty_plan;
      std::vector<ValueRange> values = parse_order_job(job, plan.schema).values;
      for (const auto slice : values | std::views::chunk(divide_rounding_up(values.size(), scan_count))) {
        PlannedSeries& member = plan.series.emplace_back(series);
        member.jobs[0].values.assign_range(slice | std::views::as_rvalue);
        member.layout = build_rank_layout(member.jobs);
      }
      run_order_plan(plan, context);
    };
    result_.plans.push_back({{job.index}, run_plan});
  }

  // Balances the cost of sorting the sample against that of spooling the brackets, which shrink with its square root.
  uint64_t get_sample_size(const PlannedSeries& series) const {
    return std::min({dataset_.record_count / kSampleInterval + 1,
                     uint64_t{1} << std::min(2 * std::bit_width(dataset_.record_count) / 3, 25),
                     cluster_.memory_cap_bytes / (2 * sizeof(Word) * series.bounds.size())});
  }

  // Returns the number of buckets that a sampled series should have at least.
  double get_bucket_weight(const PlannedSeries& series) const {
    if (series.method == kRoute) return 12.0 * cluster_.worker_count;
    return series.method == kBracket ? 2.0 * kBucketsPerPercentile * (series.percentiles.size() + 1) : 0;
  }

  static Demand get_bucket_demand(size_t word_count) {
    return {
        static_cast<double>(get_bucket_memory_bytes(word_count) + kMinBufferRowCount * (word_count + 1) * sizeof(Word)),
        static_cast<double>(sizeof(BucketCount) + word_count * sizeof(Word))};
  }

  double get_filter_bytes(const std::string& where) const {
    return get_scan_driver_thread_bytes(dataset_.schema, {&where, 1}) -
           get_scan_driver_thread_bytes(dataset_.schema, {});
  }

  static double get_report_demand(const PlannedSeries& series) {
    return 2.0 * series.percentiles.size() * series.bounds.size() * sizeof(Word);
  }

  // Such a series has its own plan, whose last round reports the values, and only its reducers' memory limits them.
  bool has_large_report(const PlannedSeries& series) const {
    return get_report_demand(series) > get_capacity(series).parameter_bytes / 2;
  }

  Demand get_demand(const PlannedSeries& series, double sampled_bucket_count) const {
    const double word_count = series.bounds.size();
    const double bucket_count = series.layout.is_spooled.size();
    double parameter_bytes = 64 + series.where.size() + word_count * sizeof(WordBounds);
    for (const Decimal& percentile : series.percentiles) parameter_bytes += 24 + percentile.digits.size();
    if (!has_large_report(series)) parameter_bytes += get_report_demand(series);
    return Demand{
               kSeriesMemoryBytes + get_filter_bytes(series.where) + bucket_count * series.counter_count * sizeof(Word),
               parameter_bytes} +
           get_bucket_demand(series.bounds.size()) * (bucket_count + sampled_bucket_count + series.is_sampled());
  }

  double get_thread_bytes(const PlannedSeries& series) const {
    return get_scan_thread_memory_bytes(dataset_.schema, {}, series.bounds.size());
  }

  // A scan takes at most half of the task memory, so that other plans can run beside it.
  Demand get_capacity(const PlannedSeries& series) const {
    return {std::min(0.5 * cluster_.task_memory_bytes / thread_count_, 256.0 * kMiB) - get_thread_bytes(series),
            0.75 * cluster_.max_parameter_bytes};
  }

  void add_plan(std::vector<PlannedSeries> group) {
    const size_t word_count = group[0].bounds.size();
    Demand spare = get_capacity(group[0]);
    OrderPlan plan{dataset_.schema, dataset_.record_count, cluster_, {}, get_sample_size(group[0]), thread_count_};
    double bucket_memory_bytes = spare.memory_bytes;
    double total_weight = 0;
    std::vector<JobIndex> jobs;
    for (const PlannedSeries& series : group) {
      spare = spare + get_demand(series, 0) * -1;
      bucket_memory_bytes -= get_filter_bytes(series.where);
      total_weight += get_bucket_weight(series);
      for (const OrderJob& job : series.jobs) jobs.push_back(job.index);
    }
    plan.bucket_memory_bytes = static_cast<uint64_t>(bucket_memory_bytes);
    // Gathering this many records costs little beside the scan.
    const double bucket_record_count = std::min<double>(uint64_t{1} << (5 * std::bit_width(dataset_.record_count) / 8),
                                                        cluster_.memory_cap_bytes / (4.0 * sizeof(Word) * word_count));
    for (PlannedSeries& series : group) {
      if (!series.is_sampled()) continue;
      const Demand share = spare * (get_bucket_weight(series) / total_weight);
      const double bucket_count = std::clamp<double>(share / get_bucket_demand(word_count), 1, kMaxBucketCount);
      const double buffer_count = share.memory_bytes / (kPreferredBufferRowCount * (word_count + 1) * sizeof(Word));
      const double spooled_count = series.method == kRoute ? 4.0 * cluster_.worker_count : buffer_count;
      series.policy = {
          .max_bucket_count = static_cast<uint32_t>(bucket_count),
          .max_spooled_count = static_cast<uint32_t>(std::max(1.0, std::min(spooled_count, bucket_count / 4))),
          .min_spooled_size = static_cast<uint64_t>(bucket_record_count * plan.sample_size / dataset_.record_count) + 1,
          .spools_every_bucket = series.method == kRoute,
          .is_kept = series.incremental_job != nullptr};
    }
    plan.series = std::move(group);
    std::ranges::sort(jobs);
    for (const JobIndex job : jobs) {
      result_.estimates[job].scanned_bytes = kPassColumnShare * dataset_.stored_bytes / jobs.size();
    }
    result_.plans.push_back({jobs, [plan = std::move(plan)](PlanContext& context) {
                               plan.series[0].incremental_job ? run_incremental_order_plan(plan, context)
                                                              : run_order_plan(plan, context);
                             }});
  }

  void estimate_job(const PlannedSeries& series, JobEstimate& estimate) const {
    const MethodDescription& method = kMethods[static_cast<size_t>(series.method)];
    const auto record_count = static_cast<double>(dataset_.record_count);
    const double column_bytes = record_count * series.get_row_bytes();
    const double bucket_count = series.layout.is_spooled.size() + get_bucket_weight(series);
    const double counter_bytes = static_cast<double>(cluster_.worker_count) * bucket_count * sizeof(BucketCount);
    double spooled_bytes = series.method == kCounters ? 0 : column_bytes;
    if (series.method == kHours) spooled_bytes *= std::min(1.0, series.percentiles.size() / bucket_count);
    double gathered_bytes = spooled_bytes;
    if (series.method == kNarrow) {
      spooled_bytes = gathered_bytes = std::min(column_bytes, counter_bytes * thread_count_ * series.counter_count / 2);
    } else if (series.method == kBracket) {
      // A bracket holds 6 / sqrt(sample size) of the records, more as retractions cancel more of them.
      const double gross_ratio = record_count / std::max(record_count - 2.0 * dataset_.retraction_count, 1.0);
      spooled_bytes *= std::min(1.0, 6 * series.percentiles.size() * gross_ratio / std::sqrt(get_sample_size(series)));
      gathered_bytes = spooled_bytes * std::min(1.0, gross_ratio / 4);
    }
    const double gathered_share = gathered_bytes / std::max(column_bytes, 1.0);
    estimate.plan_name = method.name;
    estimate.explanation = method.explanation;
    estimate.planned_rounds = method.round_count;
    estimate.full_shuffle_count = series.method != kNarrow && gathered_share > 0.5 ? 1 : 0;
    estimate.memory_bytes = static_cast<uint64_t>(
        thread_count_ * (get_thread_bytes(series) + std::min(get_capacity(series).memory_bytes,
                                                             get_demand(series, 0).memory_bytes + spooled_bytes)));
    if (has_large_report(series)) {
      const size_t word_count = series.bounds.size();
      estimate.memory_bytes = std::max(
          estimate.memory_bytes, get_reducer_memory_bytes(word_count) + kMaxBucketCount * sizeof(BucketCount) +
                                     cluster_.task_memory_bytes / 3 +
                                     get_report_memory_bytes(get_match_bytes(series.percentiles.size(), word_count)));
    }
    estimate.sample_bytes =
        series.is_sampled() ? static_cast<uint64_t>(get_sample_size(series) * series.get_row_bytes()) : 0;
    estimate.network_bytes = estimate.sample_bytes + counter_bytes + gathered_bytes;
    estimate.disk_bytes = spooled_bytes + gathered_bytes;
    estimate.temporary_bytes = spooled_bytes;
    estimate.cpu_seconds =
        record_count * series.bounds.size() *
        (method.seconds_per_word + (series.method == kBracket ? cpu_cost::kValueSort * gathered_share : 0));
  }

  const DatasetProfile& dataset_;
  const ClusterProfile& cluster_;
  uint32_t thread_count_;
  std::multimap<std::tuple<size_t, bool, std::string, uint32_t, OrderMethod, uint64_t>, PlannedSeries> series_;
  PlanningResult result_;
};

}  // namespace

PlanningResult plan_order_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                               const ClusterProfile& cluster) {
  OrderPlanner planner(dataset, cluster);
  for (const JobSpec& job : jobs) planner.add_job(job);
  return planner.finish_plans();
}

TaskFunctionTable list_order_task_functions() {
  return {{"order.scan", create_series_scan},
          {"order.choose_buckets", choose_bucket_layouts},
          {"order.select", select_percentiles},
          {"order.select_kept", select_kept_percentiles}};
}

}  // namespace tercet
