#include <gtest/gtest.h>

#include <random>

#include "sketch/f2_estimator.h"

namespace tercet {
namespace {

constexpr uint32_t kBucketCount = 256;  // Narrow, so that heavy keys often collide.
constexpr double kEpsilon = 0.1;

struct KeyWeights {
  uint32_t counter_index = 0;
  Int128 netted_weight = 0;
  Int128 other_weight = 0;
};

std::optional<Estimate> certify_keys(const BucketSummary& summary, const BucketSplit& split,
                                     std::span<const KeyWeights> keys, bool nets_all_records) {
  SquareSum heavy_sum;
  SquareSum exact_sum;
  std::map<uint32_t, Uint128> gross_weights;
  for (const KeyWeights& key : keys) {
    if (!std::ranges::contains(split.heavy_buckets, key.counter_index / 2)) continue;
    const bool is_complete = nets_all_records || key.counter_index / 2 % 3 == 0;
    heavy_sum.add_square(key.netted_weight + (is_complete ? key.other_weight : 0));
    exact_sum.add_square(key.netted_weight + key.other_weight);
    if (!is_complete) gross_weights[key.counter_index / 2] += key.netted_weight;
  }
  const Uint256 error = bound_missing_error(summary, gross_weights);
  EXPECT_LE(convert_square_sum(heavy_sum), convert_square_sum(exact_sum) + error);
  EXPECT_LE(convert_square_sum(exact_sum), convert_square_sum(heavy_sum) + error);
  return certify_row_estimate(split, convert_square_sum(heavy_sum), error, kEpsilon);
}

TEST(PartialNettingTest, BoundsTheMissingWeightClosely) {
  std::mt19937_64 generator(1);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const Uint128 weight = 1 + ((Uint128{generator()} << 64 | generator()) >> (20 + iteration % 108));
    // The complete bucket 1 is often in the class of bucket 0.
    const std::vector<Uint128> counters = {weight, 0, weight + weight / 16, 0};
    const uint32_t first_bucket = kMaxSummaryBucketCount - 2;
    const Uint256 error = bound_missing_error(summarize_buckets(counters, first_bucket, 2), {{first_bucket, 0}});
    const Uint256 square = Uint256(weight) * Uint256(weight);
    EXPECT_GE(error, square);
    EXPECT_LE(error, square + square / 60);
  }
}

TEST(PartialNettingTest, CertifiesOnlyWhatCompleteNettingDoes) {
  std::mt19937_64 generator(1);
  std::map<std::pair<bool, bool>, int> outcome_counts;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::vector<KeyWeights> keys;
    std::vector<Uint128> counters(size_t{2} * kBucketCount);
    SquareSum exact_sum;
    const auto other_divisor = static_cast<int64_t>(2 + generator() % 100) * (iteration % 2 == 0 ? 1 : -1);
    for (int64_t rank = 3; rank < 100; ++rank) {
      const int64_t weight = 100'000'000 / (rank * rank);
      const KeyWeights& key = keys.emplace_back(generator() % counters.size(), weight, weight / other_divisor);
      counters[key.counter_index] += weight;
      counters[key.counter_index ^ (other_divisor < 0 ? 1 : 0)] += std::abs(weight / other_divisor);
      exact_sum.add_square(key.netted_weight + key.other_weight);
    }
    const BucketSummary summary = summarize_buckets(counters, 0, kBucketCount);
    const BucketSplit split = split_buckets(summary, kBucketCount, kEpsilon / 2, 1e-6).value();
    const std::optional<Estimate> estimate = certify_keys(summary, split, keys, true);
    ++outcome_counts[{certify_keys(summary, split, keys, false).has_value(), estimate.has_value()}];
    if (!estimate) continue;
    ASSERT_LE(estimate->lower_bound, convert_square_sum(exact_sum));
    ASSERT_GE(estimate->upper_bound, convert_square_sum(exact_sum));
  }
  EXPECT_EQ((outcome_counts[{true, false}]), 0);
  EXPECT_GT((outcome_counts[{true, true}]), 500);
  EXPECT_GT((outcome_counts[{false, true}]), 100);
  EXPECT_GT((outcome_counts[{false, false}]), 10);
}

}  // namespace
}  // namespace tercet
