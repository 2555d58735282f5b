// Estimators of the second frequency moment. docs/internals/error-bounds.md derives their bounds.
#pragma once

#include <optional>

#include "sketch/bounds.h"
#include "sketch/bucket_summary.h"

namespace tercet {

Uint256 convert_square_sum(const SquareSum& sum);

struct SketchShape {
  uint32_t row_count = 0;
  uint64_t bucket_count = 0;  // Per row.

  uint64_t get_counter_count() const { return row_count * bucket_count; }
};

// Returns a shape of Fast-AMS whose median misses by more than `epsilon` with probability at most `delta`.
SketchShape choose_median_shape(double epsilon, double delta);
Estimate estimate_from_median(std::span<const SquareSum> row_sums, double epsilon);

// Fewer rows than the median needs: with probability 1 - `delta`, at least one is within a factor 1 ± `row_epsilon`.
struct AgreementShape : SketchShape {
  double row_epsilon = 0;
};

// Returns a shape whose rows, on even keys, are close enough to certify `epsilon` in about 199 of 200 cases.
AgreementShape choose_agreement_shape(double epsilon, double delta);
// Returns nullopt if the rows differ too much to certify `epsilon`.
std::optional<Estimate> estimate_from_agreement(std::span<const SquareSum> row_sums, double row_epsilon,
                                                double epsilon);

// Returns the width of the single row of the split estimator: a power of two, at most kMaxSummaryBucketCount.
uint32_t choose_split_bucket_count(double epsilon);

// Estimates the number of keys in a row of `bucket_count` buckets from the `used_count` that are not empty (linear
// counting). Returns infinity if too few are empty.
double estimate_row_key_count(size_t used_count, size_t bucket_count);

// A division of a row's buckets by gross weight. The light ones are estimated from their counters, and the keys of the
// heavy ones are netted exactly.
struct BucketSplit {
  std::vector<uint32_t> heavy_buckets;
  Uint256 light_estimate;
  double light_error = 0;  // The light estimate is within this distance with probability 1 - delta.
  Uint256 row_estimate;    // The sum of the squares of all counters.
};

// Returns the split with the fewest heavy buckets that is expected to meet `epsilon`, or nullopt if it has more than
// `max_heavy_count`, which is the value that `summary` was built with.
std::optional<BucketSplit> split_buckets(const BucketSummary& summary, size_t max_heavy_count, double epsilon,
                                         double delta);
// `heavy_sum` is the exact F2 of the keys in the heavy buckets. Returns nullopt if `epsilon` is not certified.
std::optional<Estimate> estimate_from_split(const BucketSplit& split, const SquareSum& heavy_sum, double epsilon);
// Bounds the change of F2 by the records that were not netted. `netted_weights` maps each top bucket with such records
// to at most the gross weight of its other records.
Uint256 bound_missing_error(const BucketSummary& summary, const std::map<uint32_t, Uint128>& netted_weights);
// Returns the row's own estimate if the split certifies `epsilon` for it. `heavy_sum` is the F2 of some records of the
// heavy buckets, and the others change it by at most `missing_error`. If some records suffice, so do all.
std::optional<Estimate> certify_row_estimate(const BucketSplit& split, const Uint256& heavy_sum,
                                             const Uint256& missing_error, double epsilon);

}  // namespace tercet
