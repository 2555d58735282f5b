#include "jobs/quantiles/percentile_selector.h"

#include "jobs/quantiles/order_job.h"

namespace tercet {

CandidateBuckets list_candidate_buckets(std::span<const Decimal> percentiles, const BucketLayout& layout,
                                        std::span<const BucketCount> counts, size_t word_count) {
  const std::vector<int64_t> ranks = compute_percentile_ranks(percentiles, counts);
  CandidateBuckets candidates;
  int64_t prefix = 0;
  uint32_t next_rank = 0;  // The first that no earlier bucket's end has reached.
  for (uint32_t bucket = 0; bucket < counts.size() && next_rank < ranks.size(); ++bucket) {
    const bool can_reach = prefix + static_cast<int64_t>(counts[bucket].insertion_count) >= ranks[next_rank];
    prefix += counts[bucket].get_net_count();
    if (!can_reach) continue;
    const uint32_t first_rank = next_rank;
    while (next_rank < ranks.size() && ranks[next_rank] <= prefix) ++next_rank;
    std::vector<Word> value = layout.get_first_value(bucket, word_count);
    if (bucket + 1 < counts.size() && compute_successor(value) == layout.get_first_value(bucket + 1, word_count)) {
      candidates.matches.push_back({0, first_rank, next_rank, std::move(value)});
    } else {
      candidates.buckets.push_back(bucket);
    }
  }
  return candidates;
}

PercentileSelector::PercentileSelector(uint32_t series_index, const ReducedSeries& series,
                                       std::vector<PercentileMatch>& matches)
    : series_index_(series_index),
      counts_(series.counts),
      matches_(matches),
      ranks_(compute_percentile_ranks(series.percentiles, series.counts)) {}

void PercentileSelector::start_buckets(uint32_t bucket) {
  for (; bucket_ < bucket; ++bucket_) skip_ranks(bucket_prefix_ += counts_[bucket_].get_net_count());
  net_count_ = bucket_prefix_;
}

void PercentileSelector::finish_buckets(uint32_t end_bucket) {
  const int64_t expected_count = sum_net_counts(counts_.subspan(bucket_, end_bucket - bucket_));
  check_invariant(net_count_ - bucket_prefix_ == expected_count, "buckets [{}, {}) hold net_count={}, but counted {}",
                  bucket_, end_bucket, net_count_ - bucket_prefix_, expected_count);
}

}  // namespace tercet
