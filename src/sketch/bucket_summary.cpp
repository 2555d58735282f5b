#include "sketch/bucket_summary.h"

#include <bit>
#include <cmath>
#include <ranges>

namespace tercet {
namespace {

constexpr int kMantissaBitCount = 8;
constexpr int kClassesPerExponent = 4;
constexpr int kRanksPerExponent = kClassesPerExponent << RankedBucket::kFractionBitCount;
static_assert(kRanksPerExponent == 1 << (kMantissaBitCount - 1));
constexpr size_t kClassCount = 129 * kClassesPerExponent;

struct Magnitude {
  uint16_t rank;      // The class and the fraction of a RankedBucket.
  uint64_t mantissa;  // Rounded up.
};

Magnitude compute_magnitude(Uint128 weight) {
  if (weight == 0) return {};
  const int exponent = std::bit_width(weight);
  const Uint128 normalized = weight << (128 - exponent);
  const auto mantissa = static_cast<uint64_t>(normalized >> (128 - kMantissaBitCount));
  return {static_cast<uint16_t>(exponent * kRanksPerExponent + mantissa % kRanksPerExponent),
          mantissa + (normalized << kMantissaBitCount != 0 ? 1 : 0)};
}

Int128 get_signed_bucket(std::span<const Uint128> counters, size_t bucket) {
  return static_cast<Int128>(counters[2 * bucket] - counters[2 * bucket + 1]);
}

}  // namespace

void BucketSummary::merge_summary(const BucketSummary& other) {
  for (const auto& [index, source] : other.classes) {
    WeightClass& target = classes[index];
    target.bucket_count += source.bucket_count;
    target.mantissa_power_sum += source.mantissa_power_sum;
    target.square_sum.add_sum(source.square_sum);
    target.gross_square_sum.add_sum(source.gross_square_sum);
  }
  top_buckets.append_range(other.top_buckets);
}

BucketSummary summarize_buckets(std::span<const Uint128> counters, uint32_t first_bucket, size_t max_heavy_count) {
  std::vector<WeightClass> classes(kClassCount);
  std::vector<uint16_t> ranks(counters.size() / 2);
  for (size_t bucket = 0; bucket < ranks.size(); ++bucket) {
    const Uint128 gross_weight = counters[2 * bucket] + counters[2 * bucket + 1];
    const auto [rank, mantissa] = compute_magnitude(gross_weight);
    const size_t class_index = rank >> RankedBucket::kFractionBitCount;
    ranks[bucket] = rank;
    ++classes[class_index].bucket_count;
    classes[class_index].mantissa_power_sum += mantissa * mantissa * mantissa * mantissa;
    classes[class_index].square_sum.add_square(get_signed_bucket(counters, bucket));
    classes[class_index].gross_square_sum.add_square(static_cast<Int128>(gross_weight));
  }
  BucketSummary summary;
  size_t first_top_class = kClassCount;
  size_t heavy_count = 0;
  for (size_t index = kClassCount - 1; index > 0; --index) {
    if (classes[index].bucket_count > 0) summary.classes[index] = classes[index];
    heavy_count += classes[index].bucket_count;
    if (heavy_count <= max_heavy_count) first_top_class = index;
  }
  for (uint32_t bucket = 0; bucket < ranks.size(); ++bucket) {
    const uint32_t rank = ranks[bucket];
    if (rank >> RankedBucket::kFractionBitCount < first_top_class) continue;
    summary.top_buckets.push_back({rank << RankedBucket::kIndexBitCount | (first_bucket + bucket)});
  }
  return summary;
}

size_t bound_summary_bytes(size_t bucket_count, size_t weight_bit_count, size_t max_heavy_count) {
  return std::min(bucket_count, weight_bit_count * kClassesPerExponent) * (sizeof(uint16_t) + sizeof(WeightClass)) +
         std::min(bucket_count, max_heavy_count) * sizeof(RankedBucket);
}

SquareSum sum_bucket_squares(std::span<const Uint128> counters) {
  SquareSum sum;
  for (const Uint128 counter : counters) sum.add_square(static_cast<Int128>(counter));
  return sum;
}

double bound_gross_weight(uint16_t class_index) {
  return std::ldexp(5.0 + class_index % kClassesPerExponent, class_index / kClassesPerExponent - 3);
}

double bound_bucket_weight(RankedBucket bucket) {
  const auto rank = static_cast<int>(bucket.bits >> RankedBucket::kIndexBitCount);
  return std::ldexp(kRanksPerExponent + rank % kRanksPerExponent + 1, rank / kRanksPerExponent - kMantissaBitCount);
}

double bound_fourth_power_sum(uint16_t class_index, const WeightClass& weight_class) {
  return std::ldexp(static_cast<double>(weight_class.mantissa_power_sum),
                    4 * (class_index / kClassesPerExponent - kMantissaBitCount));
}

}  // namespace tercet
