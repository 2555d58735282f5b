#include "sketch/f2_estimator.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

constexpr uint32_t kMaxRowCount = 127;
constexpr uint64_t kMaxWidthFactor = uint64_t{1} << 20;
constexpr size_t kMinEmptyBucketCount = 8;
// On even keys, half the relative range of a few rows seldom exceeds this over the square root of their bucket count.
constexpr double kAgreementMargin = 3.4;
// A wider row leaves the cache, which costs more than another row.
constexpr uint64_t kMaxAgreementWidthFactor = 100;

// Unlike std::pow, gives the same result with every math library.
double compute_power(double base, uint32_t exponent) {
  double power = 1;
  for (uint32_t index = 0; index < exponent; ++index) power *= base;
  return power;
}

// Returns the probability that most of `row_count` rows miss, if each does with `row_probability` < 1/2.
double compute_majority_probability(uint32_t row_count, double row_probability) {
  double term = compute_power(1 - row_probability, row_count);
  double sum = 0;
  for (uint32_t miss_count = 1; miss_count <= row_count; ++miss_count) {
    term *= row_probability / (1 - row_probability) * (row_count - miss_count + 1) / miss_count;
    if (2 * miss_count > row_count) sum += term;
  }
  return sum;
}

// Returns the least c for which `get_miss_probability(2 / c)` is at most `delta`; 2^20 if there is none below it. A row
// of c / epsilon^2 buckets misses with probability at most 2 / c.
uint64_t find_width_factor(double delta, auto get_miss_probability) {
  const auto factors = std::views::iota(uint64_t{5}, kMaxWidthFactor);
  return *std::ranges::partition_point(factors,
                                       [&](uint64_t factor) { return get_miss_probability(2.0 / factor) > delta; });
}

// Buckets have unequal shares of the 2^30 codes, which raises the collision probability by up to share^2 / 4.
uint64_t round_up_bucket_count(double bucket_count) {
  const double share = std::min(1.0, std::ldexp(bucket_count, -30));
  return static_cast<uint64_t>(std::ceil(bucket_count * (1 + share * share / 2)));
}

}  // namespace

Uint256 convert_square_sum(const SquareSum& sum) { return Uint256(sum.high) << 128 | Uint256(sum.low); }

SketchShape choose_median_shape(double epsilon, double delta) {
  // The size falls and then rises with the row count. Updates cost one access per row, so fewer rows are worth
  // up to twice the least size.
  std::vector<SketchShape> shapes;
  uint64_t least_size = UINT64_MAX;
  for (uint32_t row_count = 1; row_count <= kMaxRowCount; row_count += 2) {
    const auto get_miss_probability = [&](double probability) {
      return compute_majority_probability(row_count, probability);
    };
    shapes.push_back({row_count, find_width_factor(delta, get_miss_probability)});
    if (shapes.back().bucket_count < 16) break;
    least_size = std::min(least_size, row_count * shapes.back().bucket_count);
  }
  SketchShape shape = *std::ranges::find_if(
      shapes, [&](const SketchShape& other) { return other.get_counter_count() / 2 <= least_size; });
  shape.bucket_count = round_up_bucket_count(shape.bucket_count / (epsilon * epsilon));
  return shape;
}

Estimate estimate_from_median(std::span<const SquareSum> row_sums, double epsilon) {
  auto values = row_sums | std::views::transform(convert_square_sum) | std::ranges::to<std::vector>();
  std::ranges::sort(values);
  return make_relative_estimate(values[values.size() / 2], epsilon);
}

AgreementShape choose_agreement_shape(double epsilon, double delta) {
  for (uint32_t row_count = 2;; ++row_count) {
    const uint64_t factor =
        find_width_factor(delta, [&](double probability) { return compute_power(probability, row_count); });
    if (factor > kMaxAgreementWidthFactor) continue;
    const double root = std::sqrt(static_cast<double>(factor));
    const double row_epsilon = epsilon * root / (root + kAgreementMargin);
    return {{row_count, round_up_bucket_count(factor / (row_epsilon * row_epsilon))}, row_epsilon};
  }
}

std::optional<Estimate> estimate_from_agreement(std::span<const SquareSum> row_sums, double row_epsilon,
                                                double epsilon) {
  const auto values = row_sums | std::views::transform(convert_square_sum) | std::ranges::to<std::vector>();
  const auto [least, greatest] = std::ranges::minmax(values);
  // The true value is an integer between these, whichever row is accurate.
  const Uint256 lower_bound = std::min(least, Uint256(std::ceil(least.convert_to<double>() / (1 + row_epsilon))));
  const Uint256 upper_bound =
      std::max(greatest, Uint256(std::floor(greatest.convert_to<double>() / (1 - row_epsilon))));
  // Any value between these is within `epsilon` of both bounds.
  const Uint256 first = std::max(lower_bound, Uint256(std::ceil(upper_bound.convert_to<double>() * (1 - epsilon))));
  const Uint256 last = std::min(upper_bound, Uint256(std::floor(lower_bound.convert_to<double>() * (1 + epsilon))));
  if (first > last) return std::nullopt;
  const Uint256 mean = std::ranges::fold_left(values, Uint256(), std::plus()) / values.size();
  return Estimate{std::clamp(mean, first, last), lower_bound, upper_bound};
}

uint32_t choose_split_bucket_count(double epsilon) {
  return std::bit_ceil(static_cast<uint32_t>(std::clamp<double>(400 / epsilon, 4096, kMaxSummaryBucketCount)));
}

double estimate_row_key_count(size_t used_count, size_t bucket_count) {
  const auto size = static_cast<double>(bucket_count);
  const auto empty_count = static_cast<double>(bucket_count - used_count);
  if (empty_count < kMinEmptyBucketCount) return INFINITY;
  // The first bound is the tighter one if most buckets are empty.
  return size * std::min(used_count / empty_count, bound_logarithm(size / empty_count));
}

std::optional<BucketSplit> split_buckets(const BucketSummary& summary, size_t max_heavy_count, double epsilon,
                                         double delta) {
  SquareSum row_sum;
  size_t heavy_count = 0;
  for (const auto& [index, weight_class] : summary.classes) {
    row_sum.add_sum(weight_class.square_sum);
    heavy_count += weight_class.bucket_count;
  }
  // The margin allows for the error of the row's own estimate, and for the lower bound in estimate_from_split.
  const double target_error = 0.9 * epsilon / (1 + epsilon) * convert_square_sum(row_sum).convert_to<double>();
  // A union bound over both tails of every possible split.
  const double exponent = bound_logarithm(2 * std::max<double>(1, summary.classes.size()) / delta);

  BucketSplit split;
  SquareSum light_sum;
  double fourth_power_sum = 0;
  uint32_t first_heavy_class = 0;
  for (const auto& [index, weight_class] : summary.classes) {
    fourth_power_sum += bound_fourth_power_sum(index, weight_class);
    const double largest_weight = bound_gross_weight(index);
    const double error =
        std::max(2 * std::sqrt(exponent * fourth_power_sum) + 2 * exponent * largest_weight * largest_weight,
                 std::sqrt(6 * exponent * fourth_power_sum));
    if (error > target_error) break;
    split.light_error = error;
    light_sum.add_sum(weight_class.square_sum);
    heavy_count -= weight_class.bucket_count;
    first_heavy_class = index + 1;
  }
  if (heavy_count > max_heavy_count) return std::nullopt;
  split.light_estimate = convert_square_sum(light_sum);
  split.row_estimate = convert_square_sum(row_sum);
  for (const RankedBucket bucket : summary.top_buckets) {
    if (bucket.get_class() >= first_heavy_class) split.heavy_buckets.push_back(bucket.get_index());
  }
  return split;
}

std::optional<Estimate> estimate_from_split(const BucketSplit& split, const SquareSum& heavy_sum, double epsilon) {
  const Uint256 value = split.light_estimate + convert_square_sum(heavy_sum);
  if (split.light_error > epsilon * (value.convert_to<double>() - split.light_error)) return std::nullopt;
  // The error is an integer.
  const Uint256 error(std::floor(split.light_error));
  return Estimate{
      .value = value, .lower_bound = value - error, .upper_bound = value + error, .is_exact = split.light_error == 0};
}

// If a bucket has the gross weight G, of which K is netted, the other records change its F2 by at most G^2 - K^2.
// The summary has only the sum of G^2 over each class, and a bound on each G.
Uint256 bound_missing_error(const BucketSummary& summary, const std::map<uint32_t, Uint128>& netted_weights) {
  std::map<uint16_t, std::pair<uint32_t, Uint256>> classes;  // The count of such buckets, and a bound on their G^2.
  for (const RankedBucket bucket : summary.top_buckets) {
    if (!netted_weights.contains(bucket.get_index())) continue;
    auto& [count, max_sum] = classes[bucket.get_class()];
    const Uint256 max_weight(std::floor(bound_bucket_weight(bucket)));
    ++count;
    max_sum += max_weight * max_weight;
  }
  Uint256 error;
  for (const auto& [index, entry] : classes) {
    const auto& [count, max_sum] = entry;
    const WeightClass& weight_class = summary.classes.at(index);
    const Uint256 min_weight(std::floor(bound_gross_weight(index - 1)));
    const Uint256 other_sum = min_weight * min_weight * (weight_class.bucket_count - count);
    error += std::min<Uint256>(max_sum, convert_square_sum(weight_class.gross_square_sum) - other_sum);
  }
  for (const Uint256 weight : netted_weights | std::views::values) {
    check_invariant(weight * weight <= error, "the summaries of the heavy buckets exceed their gross weights");
    error -= weight * weight;
  }
  return error;
}

std::optional<Estimate> certify_row_estimate(const BucketSplit& split, const Uint256& heavy_sum,
                                             const Uint256& missing_error, double epsilon) {
  const Uint256 value = split.light_estimate + heavy_sum;
  const Uint256 error = Uint256(std::floor(split.light_error)) + missing_error;
  const auto estimate = split.row_estimate.convert_to<double>();
  if (error > value || estimate > (1 + epsilon) * Uint256(value - error).convert_to<double>() ||
      estimate < (1 - epsilon) * Uint256(value + error).convert_to<double>())
    return std::nullopt;
  return make_relative_estimate(split.row_estimate, epsilon);
}

}  // namespace tercet
