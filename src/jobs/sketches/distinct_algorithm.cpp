// Distinct counts: a pilot sample chooses a sampling rate, and the keys that hash below it are netted exactly. Every
// branch depends only on the query and the multiset of records.
#include "jobs/sketches/algorithm.h"
#include "sketch/distinct_estimator.h"

namespace tercet::statistics {
namespace {

constexpr uint32_t kMaxRoundCount = 3;
constexpr uint32_t kPilotKeyCount = 1024;
// Each producer of an incremental job selects a pilot for each day. See journal/design/summary-costs.md.
constexpr uint32_t kIncrementalPilotKeyCount = 256;
// A summary's rate exceeds the one that is needed now by this factor, which covers the noise of later pilots.
constexpr double kKeptRateMargin = 1.25;
// A rate above the first value slows the scan, so it is at most the second times the needed one. A time range that
// needs more has few keys, and so probably few days to scan.
constexpr double kMaxFreeRate = 1.0 / 1024;
constexpr double kMaxKeptRateFactor = 1.5;

class DistinctAlgorithm final : public Algorithm {
 public:
  using Algorithm::Algorithm;

  JobEstimate estimate_job() const override {
    if (do_keys_fit_cache_) return describe_few_keys_plan();
    if (round_count_ == 1) {
      return {.plan_name = "exact",
              .explanation = has_small_input() ? "The dataset is small, so every key is netted."
                                               : "One round leaves no room for a pilot sample, so every key is netted.",
              .planned_rounds = 1,
              .full_shuffle_count = has_small_input() ? 0U : 1U};
    }
    // A sampled key is sent by up to every producer, and by about 8 if keys are skewed.
    const double entry_count = max_sample_size_ * std::min<double>(get_resources().producer_count, 8);
    return {.plan_name = "key-sample",
            .explanation =
                format_text("A pilot of {} keys sets the rate of a sample with up to {} live keys. The sample is a "
                            "full shuffle only if it includes much of the dataset.",
                            pilot_key_count_, max_sample_size_),
            .planned_rounds = round_count_,
            .full_shuffle_count = 1,
            .network_bytes = 10 * std::min<double>(entry_count, get_resources().record_count)};
  }

  Step build_first_step() override {
    selected_count_ = static_cast<double>(get_resources().record_count);
    if (round_count_ == 1) return build_sample_step(UINT64_MAX, std::min(selected_count_, get_query().max_key_count));
    ++round_;
    return build_netting_step("pilot", get_query(), get_resources(),
                              {.layout = {.is_wide = true}, .pilot_key_count = pilot_key_count_},
                              {selected_count_, 1.0 * pilot_key_count_},
                              {.kind = ReductionKind::kCountPilotKeys, .max_list_size = pilot_key_count_});
  }

  Outcome process_reports(std::span<const Report> reports) override {
    const bool is_pilot = round_ == 1 && round_count_ > 1;
    KeySample sample{.max_hash = is_pilot ? reports[0].sample.max_hash : max_hash_};
    for (const Report& report : reports) {
      sample.key_count += report.sample.key_count;
      sample.live_key_count += report.sample.live_key_count;
    }
    if (is_pilot) selected_count_ = static_cast<double>(reports[0].totals.record_count);
    const double required_count =
        compute_required_key_count(get_sampling_rate(sample.max_hash), get_query().epsilon, sample_delta_);
    if (sample.is_complete() || (!is_pilot && sample.live_key_count >= required_count)) {
      return format_estimate(estimate_distinct_count(sample, get_query().epsilon), get_query().delta, reports,
                             [](const Uint256& value) { return value.convert_to<uint64_t>(); });
    }
    if (round_ == round_count_) {
      return Failure{
          format_text("the last sample has {} live keys but epsilon={} needs {}; run again with another seed",
                      sample.live_key_count, get_query().epsilon, std::ceil(required_count))};
    }
    return build_sample_step(choose_max_hash(sample, get_query().epsilon, sample_delta_, round_ + 1 == round_count_),
                             sample.key_count / get_sampling_rate(sample.max_hash));
  }

 private:
  // `key_count` is the number of keys in the selected records, live or not.
  Step build_sample_step(uint64_t max_hash, double key_count) {
    ++round_;
    max_hash_ = max_hash;
    const double rate = get_sampling_rate(max_hash);
    // An exact count needs both halves of the hash. The bound of a sample allows for collisions in one.
    const bool is_growing = get_resources().is_incremental && get_resources().record_count <= kMaxGrowingRecordCount;
    const NettingSpec netting{.layout = {.is_wide = max_hash == UINT64_MAX || is_growing}, .max_hash = max_hash};
    // Round 2 uses the other half of the pilot's hash function, and round 3 another function.
    Step step =
        build_netting_step("net", get_query(), get_resources(), netting, {rate * selected_count_, rate * key_count},
                           {.kind = ReductionKind::kCountKeys}, round_ == kMaxRoundCount ? 1 : 0);
    step.is_full_shuffle |= max_hash == UINT64_MAX && !has_small_input() &&
                            (round_count_ == 1 || key_count > std::max(4.0 * max_sample_size_, selected_count_ / 16));
    step.is_full_shuffle &= !do_keys_fit_cache_;
    if (get_resources().is_incremental)
      step.select_slice_keys = std::bind_front(&DistinctAlgorithm::widen_sample, this);
    return step;
  }

  // A sample that suffices for the slice alone also does for any time range that contains it, unless keys are
  // retracted.
  void widen_sample(double /*record_count*/, const SliceSample* pilot, SliceKeys& keys) const {
    const double step_rate = get_sampling_rate(keys.max_hash);
    double rate = kKeptRateMargin * step_rate;
    if (pilot != nullptr) {
      // A slice whose keys all cancel would otherwise be netted in full.
      KeySample sample = pilot->keys;
      sample.live_key_count = std::max(sample.live_key_count, sample.key_count / 4);
      rate = std::max(
          rate, get_sampling_rate(choose_max_hash(sample, get_query().epsilon, sample_delta_, round_ == round_count_)));
    }
    if (get_resources().record_count > kMaxGrowingRecordCount)
      rate = std::min(rate, std::max(kMaxFreeRate, kMaxKeptRateFactor * step_rate));
    keys.max_hash = rate >= 1 ? UINT64_MAX : static_cast<uint64_t>(std::ldexp(rate, 64));
    rate = get_sampling_rate(keys.max_hash);
    keys.load = pilot != nullptr
                    ? NettingLoad{rate * pilot->record_count,
                                  rate * pilot->keys.key_count / get_sampling_rate(pilot->keys.max_hash)}
                    : NettingLoad{rate / step_rate * keys.load.record_count, rate / step_rate * keys.load.key_count};
  }

  // Each of the two samples may miss with probability delta / 2.
  const double sample_delta_ = get_query().delta / 2;
  // If so, the pilot would lead to the exact count, so skipping it changes no result.
  const bool do_keys_fit_cache_ =
      has_at_most_keys(std::min(kMaxCachedKeyCount, get_max_unsampled_key_count(get_query().epsilon, sample_delta_)));
  const uint32_t round_count_ =
      has_small_input() || do_keys_fit_cache_ ? 1 : std::min(get_query().job.round_budget, kMaxRoundCount);
  const double max_sample_size_ = std::ceil(compute_required_key_count(0, get_query().epsilon, sample_delta_));
  const uint32_t pilot_key_count_ = get_resources().is_incremental ? kIncrementalPilotKeyCount : kPilotKeyCount;
  uint32_t round_ = 0;
  uint64_t max_hash_ = UINT64_MAX;
  double selected_count_ = 0;
};

}  // namespace

std::unique_ptr<Algorithm> create_distinct_algorithm(const Query& query, const Resources& resources) {
  return std::make_unique<DistinctAlgorithm>(query, resources);
}

}  // namespace tercet::statistics
