// The fields and results of `ranks` and `percentiles` jobs.
#pragma once

#include "jobs/quantiles/series.h"
#include "planning/job.h"

namespace tercet {

inline constexpr size_t kMaxOrderValueCount = 10000;  // Values or percentiles per job.
// What a percentile needs at least for spooled buckets around it and larger ones that approach them.
inline constexpr size_t kBucketsPerPercentile = 16;

struct OrderJob {
  JobIndex index = 0;
  size_t column = 0;
  std::vector<ValueRange> values;    // Of a ranks job.
  std::vector<Decimal> percentiles;  // Of a percentiles job.
};

// Throws kInvalidInput naming the field.
OrderJob parse_order_job(const JobSpec& job, const Schema& schema);

// Returns max(1, ceil(percentile * count / 100)) exactly.
uint64_t compute_percentile_rank(const Decimal& percentile, uint64_t count);
// Returns the rank of each percentile, or nothing unless the net count of `counts` is positive.
std::vector<int64_t> compute_percentile_ranks(std::span<const Decimal> percentiles,
                                              std::span<const BucketCount> counts);
bool is_percentile_below(const Decimal& left, const Decimal& right);

int64_t sum_net_counts(std::span<const BucketCount> counts);

}  // namespace tercet
