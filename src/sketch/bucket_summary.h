// A summary of a CountSketch row by gross bucket weight. Merging the summaries of slices gives the same classes and
// heavy buckets however the row is sliced.
#pragma once

#include <bit>
#include <map>

#include "sketch/square_sum.h"

namespace tercet {

inline constexpr size_t kMaxSummaryBucketCount = size_t{1} << 17;

// The buckets whose gross weights lie in one quarter of a power of two.
struct WeightClass {
  uint32_t bucket_count = 0;
  uint64_t mantissa_power_sum = 0;  // Of the fourth powers of the gross weights' top 8 bits, rounded up.
  SquareSum square_sum;             // Of the signed counters.
  SquareSum gross_square_sum;
};

// From the top: the class, the next bits of the gross weight, and the bucket's index.
struct RankedBucket {
  static constexpr size_t kFractionBitCount = 5;
  static constexpr size_t kIndexBitCount = std::countr_zero(kMaxSummaryBucketCount);
  uint32_t bits = 0;

  uint32_t get_class() const { return bits >> (kFractionBitCount + kIndexBitCount); }
  uint32_t get_index() const { return bits & ((1U << kIndexBitCount) - 1); }
};

struct BucketSummary {
  std::map<uint16_t, WeightClass> classes;  // By ascending weight; without empty buckets.
  std::vector<RankedBucket> top_buckets;

  void merge_summary(const BucketSummary& other);
};

// Summarizes the kCountSketch `counters` of the buckets from `first_bucket` on. `top_buckets` lists the buckets of as
// many of the heaviest classes as have `max_heavy_count` buckets or fewer.
BucketSummary summarize_buckets(std::span<const Uint128> counters, uint32_t first_bucket, size_t max_heavy_count);

// Bounds the encoded elements of a summary of `bucket_count` buckets with gross weights below 2^`weight_bit_count`.
size_t bound_summary_bytes(size_t bucket_count, size_t weight_bit_count, size_t max_heavy_count);

// Returns the sum of the squares of kSignedCountSketch `counters`.
SquareSum sum_bucket_squares(std::span<const Uint128> counters);

// Upper bounds on one gross weight of a class, and on the sum of the fourth powers of all.
double bound_gross_weight(uint16_t class_index);
double bound_fourth_power_sum(uint16_t class_index, const WeightClass& weight_class);
// Exceeds the bucket's gross weight by at most 1/128 of it.
double bound_bucket_weight(RankedBucket bucket);

}  // namespace tercet
