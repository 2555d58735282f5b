// F2: one narrow CountSketch row whose heavy buckets are netted exactly, or, if the keys are too even for that to
// meet epsilon, wide rows: a few that agree, or else the median of more. Every branch depends only on the query and the
// multiset of records. An incremental job prefers the narrow row's own estimate, which partial netting can certify.
#include <ranges>

#include "base/units.h"
#include "jobs/sketches/algorithm.h"
#include "jobs/sketches/round_builder.h"
#include "sketch/f2_estimator.h"

namespace tercet::statistics {
namespace {

// The heavy buckets also hold their share of all other keys, which are netted too.
constexpr uint32_t kBucketsPerHeavyBucket = 8;
// From this record count on, that share must be smaller, so the row is wider.
constexpr uint64_t kMinWideRowRecordCount = uint64_t{1} << 34;
constexpr uint32_t kWideRowBucketsPerHeavyBucket = 128;
constexpr uint32_t kWideRowFactor = 4;
constexpr uint64_t kMaxMedianScanCount = 256;
// A netted key takes about as much traffic as this many counters of Fast-AMS.
constexpr double kCountersPerNettedKey = 8;
// This many keys fit a producer's table under the least memory cap. Netting more could be a full shuffle.
constexpr double kMaxNettedKeyCount = 65'000;
// Covers the error of the estimate from the empty buckets.
constexpr double kKeyCountMargin = 1.1;
// An incremental job with a larger sketch takes the usual plan, which can avoid it.
constexpr uint64_t kMaxLinearCounterCount = uint64_t{1} << 25;
// An incremental job leaves the rest of epsilon to the heavy buckets that old summaries lack.
constexpr double kLightErrorShare = 0.5;
// Its summaries net at least this many buckets, which become heavy when a dominant key expires.
constexpr size_t kMinKeptBucketCount = 64;
constexpr double kMaxNettedDomainSize = 1 << 16;

SquareSum add_square_sums(std::span<const Report> reports) {
  SquareSum sum;
  for (const Report& report : reports) sum.add_sum(report.square_sum);
  return sum;
}

// Returns the buckets that a new summary nets, ascending. They include the heaviest light class, since some of its
// buckets become heavy each night.
std::vector<uint32_t> list_kept_buckets(std::vector<RankedBucket> buckets, size_t heavy_count) {
  std::ranges::sort(buckets, std::greater(), &RankedBucket::bits);
  size_t count = heavy_count;
  while (count < buckets.size() && buckets[count].get_class() == buckets[heavy_count].get_class()) ++count;
  std::vector<uint32_t> indexes(std::from_range, buckets | std::views::take(std::max(count, kMinKeptBucketCount)) |
                                                     std::views::transform(&RankedBucket::get_index));
  std::ranges::sort(indexes);
  return indexes;
}

// Returns a lower bound on the netted gross weight of each of `buckets` that a summary lacks.
std::map<uint32_t, Uint128> list_incomplete_buckets(std::span<const uint32_t> buckets,
                                                    std::span<const Report> reports) {
  std::map<uint32_t, Uint128> weights;
  for (const auto [index, bucket] : std::views::enumerate(buckets)) {
    if (reports[0].is_bucket_incomplete.at(index) == 0) continue;
    const size_t weight_index = weights.size();
    Uint128& weight = weights[bucket];
    for (const Report& report : reports)
      weight += report.gross_weights.empty() ? 0 : report.gross_weights.at(weight_index);
  }
  return weights;
}

std::vector<SquareSum> list_row_sums(std::span<const Report> reports, SketchShape shape) {
  std::vector<SquareSum> row_sums;
  for (const auto row : std::views::chunk(reports, reports.size() / shape.row_count)) {
    row_sums.push_back(add_square_sums(row));
  }
  return row_sums;
}

class F2Algorithm final : public Algorithm {
 public:
  using Algorithm::Algorithm;

  JobEstimate estimate_job() const override {
    const uint64_t record_count = get_resources().record_count;
    if (do_keys_fit_cache()) return describe_few_keys_plan();
    if (should_net_all_keys(record_count) && !can_split()) {
      return {.plan_name = "exact",
              .explanation = "The dataset is smaller than the sketch, so every key is netted.",
              .planned_rounds = 1,
              .full_shuffle_count = has_small_input() ? 0U : 1U};
    }
    const double sketch_bytes =
        1.0 * CounterTable::get_counter_bytes(get_query().weight_bit_count) * shape_.get_counter_count();
    const double excess = sketch_bytes / kMaxMedianScanCount / get_resources().get_max_table_bytes(get_query());
    if (!should_net_all_keys(record_count) && shape_.bucket_count > kMaxRowBucketCount) {
      return {.refusal_reason = format_text("epsilon={} needs sketch rows of {} buckets, above the limit of {}",
                                            get_query().epsilon, shape_.bucket_count, kMaxRowBucketCount)};
    }
    if (!should_net_all_keys(record_count) && excess > 1) {
      return {.refusal_reason =
                  format_text("epsilon={} needs a sketch of {}, which takes over {} scans; a memory cap of {} would do",
                              get_query().epsilon, format_byte_size(sketch_bytes), kMaxMedianScanCount,
                              format_byte_size(std::ceil(excess) * get_resources().cluster.memory_cap_bytes))};
    }
    const std::string median =
        format_text("the median of {} rows of {} buckets", shape_.row_count, shape_.bucket_count);
    if (starts_with_agreement()) {
      return {.plan_name = "agreeing-rows",
              .explanation = format_text("Compares {} rows of {} buckets. If they do not certify epsilon, takes {}.",
                                         agreement_shape_.row_count, agreement_shape_.bucket_count, median),
              .planned_rounds = 2};
    }
    if (!can_split()) return {.plan_name = "fast-ams", .explanation = "Takes " + median + ".", .planned_rounds = 1};
    return {
        .plan_name = "split-count-sketch",
        .explanation = format_text("Sums one row of {} buckets and nets its heavy buckets exactly. If that does not "
                                   "certify epsilon, takes {} rows that agree, or {}.",
                                   bucket_count_, agreement_shape_.row_count, median),
        .planned_rounds = 3,
        .full_shuffle_count = can_shuffle_fully() ? 1U : 0U,
        // On skewed keys, about 50 buckets are heavy. An entry has 20 bytes.
        .network_bytes = 20.0 * record_count * 50 / bucket_count_};
  }

  Step build_first_step() override {
    if (do_keys_fit_cache()) return build_exact_step();
    if (starts_with_agreement()) return build_row_step(State::kComparingRows, agreement_shape_);
    if (!can_split()) return build_final_step();
    state_ = State::kSummarizing;
    Step step =
        build_counter_step("sketch", get_query(), get_resources(), {CounterKind::kCountSketch, 1, bucket_count_},
                           {.kind = ReductionKind::kSummarizeBuckets, .max_list_size = get_max_heavy_count()});
    const size_t weight_bit_count = std::bit_width(get_resources().record_count) + get_query().weight_bit_count;
    for (const Reduction& reduction : step.reductions) {
      const auto& range = std::get<CounterRange>(reduction.input);
      step.max_report_bytes +=
          bound_summary_bytes(range.end_bucket - range.first_bucket, weight_bit_count, get_max_heavy_count());
    }
    return step;
  }

  Outcome process_reports(std::span<const Report> reports) override {
    if (state_ == State::kSummarizing) return split_row(reports);
    if (state_ == State::kNettingHeavyBuckets) return finish_split(reports);
    if (state_ == State::kNettingAllKeys) {
      return format_result(make_exact_estimate(convert_square_sum(add_square_sums(reports))), reports);
    }
    if (state_ == State::kSummingRows) {
      return format_result(estimate_from_median(list_row_sums(reports, shape_), get_query().epsilon), reports);
    }
    const auto estimate = estimate_from_agreement(list_row_sums(reports, agreement_shape_),
                                                  agreement_shape_.row_epsilon, get_query().epsilon);
    return estimate ? Outcome(format_result(*estimate, reports)) : build_final_step();
  }

 private:
  enum class State : uint8_t { kSummarizing, kNettingHeavyBuckets, kComparingRows, kNettingAllKeys, kSummingRows };

  // The split may fail in round 2, so it needs a third.
  bool can_split() const { return get_query().job.round_budget >= 3 && !has_small_input() && !is_linear_; }
  bool starts_with_agreement() const { return is_linear_ && get_query().job.round_budget >= 2; }
  // If so, round 1 would find at most get_max_heavy_count() used buckets, so skipping it changes no result.
  bool do_keys_fit_cache() const {
    return is_linear_ ? has_at_most_keys(kMaxNettedDomainSize) : can_split() && has_at_most_keys(get_max_heavy_count());
  }
  bool needs_wide_row() const { return get_resources().record_count >= kMinWideRowRecordCount; }
  bool should_net_all_keys(uint64_t record_count) const {
    return !is_linear_ && record_count <= std::max(kMaxSmallRecordCount, 2 * shape_.get_counter_count());
  }
  bool can_shuffle_fully() const {
    const uint64_t max_netted_record_count =
        std::max<uint64_t>(2 * shape_.get_counter_count(), agreement_shape_.get_counter_count());
    const double max_entry_count = std::max<double>(std::max(kMaxSmallRecordCount, max_netted_record_count),
                                                    kMaxNettedKeyCount * get_resources().producer_count);
    return max_entry_count >= kMinFullShuffleShare * get_resources().record_count;
  }
  uint32_t get_max_heavy_count() const {
    return bucket_count_ / (needs_wide_row() ? kWideRowBucketsPerHeavyBucket : kBucketsPerHeavyBucket);
  }

  double estimate_key_count() const {
    return std::min({static_cast<double>(selected_count_), key_count_, get_query().max_key_count});
  }

  Step build_square_step(std::string name, std::vector<BucketFilter> filters, NettingLoad load) const {
    Step step = build_netting_step(std::move(name), get_query(), get_resources(),
                                   {.layout = {.is_wide = true}, .bucket_filters = std::move(filters)}, load,
                                   {.kind = ReductionKind::kSumKeySquares});
    if (get_resources().is_incremental) step.select_slice_keys = [](double, const SliceSample*, SliceKeys&) {};
    return step;
  }

  Step build_exact_step() {
    state_ = State::kNettingAllKeys;
    Step step = build_square_step(
        "net", {}, {.record_count = static_cast<double>(selected_count_), .key_count = estimate_key_count()});
    step.is_full_shuffle &= !do_keys_fit_cache();
    return step;
  }

  Step build_row_step(State state, SketchShape shape) {
    state_ = state;
    return build_counter_step(
        "sketch", get_query(), get_resources(),
        {CounterKind::kSignedCountSketch, shape.row_count, static_cast<uint32_t>(shape.bucket_count)},
        {.kind = ReductionKind::kSumBucketSquares});
  }

  bool has_fewer_keys_than(SketchShape shape) const {
    return key_count_ <= std::min(shape.get_counter_count() / kCountersPerNettedKey, kMaxNettedKeyCount);
  }

  Step build_final_step() {
    return should_net_all_keys(selected_count_) || has_fewer_keys_than(shape_)
               ? build_exact_step()
               : build_row_step(State::kSummingRows, shape_);
  }

  // Round 2 if the row cannot be split. The planner has checked the limits of a sketch only for a large dataset.
  Step build_even_key_step() {
    if (should_net_all_keys(get_resources().record_count) || agreement_shape_.bucket_count > kMaxRowBucketCount)
      return build_final_step();
    if (selected_count_ <= std::max(kMaxSmallRecordCount, agreement_shape_.get_counter_count()) ||
        has_fewer_keys_than(agreement_shape_))
      return build_exact_step();
    return build_row_step(State::kComparingRows, agreement_shape_);
  }

  Outcome split_row(std::span<const Report> reports) {
    BucketSummary summary;
    for (const Report& report : reports) summary.merge_summary(report.bucket_summary);
    selected_count_ = reports[0].totals.record_count;
    size_t used_count = 0;
    for (const WeightClass& weight_class : summary.classes | std::views::values)
      used_count += weight_class.bucket_count;
    if (used_count == 0) return format_result(make_exact_estimate(0), {});
    key_count_ = kKeyCountMargin * estimate_row_key_count(used_count, bucket_count_);
    if (used_count <= get_max_heavy_count()) return build_exact_step();
    const bool is_incremental = get_resources().is_incremental;
    if (is_incremental)
      split_ = split_buckets(summary, get_max_heavy_count(), kLightErrorShare * get_query().epsilon, estimator_delta_);
    if (!split_) split_ = split_buckets(summary, get_max_heavy_count(), get_query().epsilon, estimator_delta_);
    if (!split_) return build_even_key_step();
    if (split_->heavy_buckets.empty() && !is_incremental) return finish_split({});
    state_ = State::kNettingHeavyBuckets;
    std::ranges::sort(split_->heavy_buckets);
    if (is_incremental) {
      kept_buckets_ = list_kept_buckets(summary.top_buckets, split_->heavy_buckets.size());
      row_summary_ = std::move(summary);
    }
    return build_heavy_bucket_step(/*is_repetition=*/false);
  }

  NettingLoad estimate_bucket_load(size_t bucket_count) const {
    const double share = static_cast<double>(bucket_count) / bucket_count_;
    return {share * selected_count_, share * estimate_key_count(), static_cast<double>(bucket_count)};
  }

  Step build_heavy_bucket_step(bool is_repetition) const {
    const std::vector<uint32_t>& buckets = split_->heavy_buckets;
    Step step = build_square_step("net", {{bucket_count_, buckets}}, estimate_bucket_load(buckets.size()));
    if (!get_resources().is_incremental) return step;
    step.max_report_bytes = std::min(step.reductions.size() * buckets.size() * sizeof(Uint128),
                                     get_max_round_bytes(get_resources().cluster));
    step.is_repetition = is_repetition;
    step.accepts_missing_keys = !is_repetition;
    step.kept_filter_bytes = kept_buckets_.size() * sizeof(uint32_t);
    step.select_slice_keys = [this](double record_count, const SliceSample* /*pilot*/, SliceKeys& keys) {
      keys = {.bucket_filters = {{bucket_count_, kept_buckets_}}, .load = estimate_bucket_load(kept_buckets_.size())};
      keys.load.record_count *=
          std::min(1.0, record_count / (get_query().job.scanned_share * get_resources().record_count));
    };
    return step;
  }

  Outcome finish_split(std::span<const Report> reports) {
    if (get_resources().is_incremental) {
      std::map<uint32_t, Uint128> incomplete_buckets;
      if (!is_repeated_) incomplete_buckets = list_incomplete_buckets(split_->heavy_buckets, reports);
      const Uint256 missing_error = bound_missing_error(row_summary_, incomplete_buckets);
      if (const auto estimate = certify_row_estimate(*split_, convert_square_sum(add_square_sums(reports)),
                                                     missing_error, get_query().epsilon))
        return format_result(*estimate, reports);
      if (!incomplete_buckets.empty()) {
        is_repeated_ = true;
        return build_heavy_bucket_step(/*is_repetition=*/true);
      }
    }
    const auto estimate = estimate_from_split(*split_, add_square_sums(reports), get_query().epsilon);
    return estimate ? Outcome(format_result(*estimate, reports)) : build_final_step();
  }

  Json format_result(const Estimate& estimate, std::span<const Report> reports) const {
    return format_estimate(estimate, get_query().delta, reports, [](const Uint256& value) { return value.str(); });
  }

  // If so, the job's fields alone determine each step.
  const bool is_linear_ =
      get_resources().is_incremental &&
      (get_resources().record_count <= kMaxGrowingRecordCount || get_query().job.round_budget < 3) &&
      choose_median_shape(get_query().epsilon, get_query().delta).get_counter_count() <= kMaxLinearCounterCount;
  // Each estimator that the job can take may miss with this probability.
  const double estimator_delta_ = get_query().delta / (can_split() ? 3 : starts_with_agreement() ? 2 : 1);
  const SketchShape shape_ = choose_median_shape(get_query().epsilon, estimator_delta_);
  const AgreementShape agreement_shape_ = choose_agreement_shape(get_query().epsilon, estimator_delta_);
  const uint32_t bucket_count_ =
      choose_split_bucket_count(get_query().epsilon / (needs_wide_row() ? kWideRowFactor : 1));
  State state_ = State::kSummarizing;
  uint64_t selected_count_ = get_resources().record_count;
  double key_count_ = INFINITY;  // Estimated by round 1.
  std::optional<BucketSplit> split_;
  std::vector<uint32_t> kept_buckets_;  // Those that new summaries net. Ascending.
  BucketSummary row_summary_;
  bool is_repeated_ = false;
};

}  // namespace

std::unique_ptr<Algorithm> create_f2_algorithm(const Query& query, const Resources& resources) {
  return std::make_unique<F2Algorithm>(query, resources);
}

}  // namespace tercet::statistics
