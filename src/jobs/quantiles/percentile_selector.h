// Finds a series' percentiles from its bucket counts and from the values of some buckets.
#pragma once

#include "jobs/quantiles/series.h"

namespace tercet {

struct CandidateBuckets {
  std::vector<uint32_t> buckets;         // Their values are needed. Ascending.
  std::vector<PercentileMatch> matches;  // Those that the counts alone decide, without a series_index.
};

CandidateBuckets list_candidate_buckets(std::span<const Decimal> percentiles, const BucketLayout& layout,
                                        std::span<const BucketCount> counts, size_t word_count);

class PercentileSelector {
 public:
  // Appends to `matches`. `series` has its counts. Both must outlive the selector.
  PercentileSelector(uint32_t series_index, const ReducedSeries& series, std::vector<PercentileMatch>& matches);

  // Skips to `bucket`, which must not precede the current one.
  void start_buckets(uint32_t bucket);
  // Adds the next distinct value, with its wrapping net count.
  void add_value(std::span<const Word> value, uint64_t count) {
    const uint32_t first_rank = next_rank_;
    skip_ranks(net_count_ += static_cast<int64_t>(count));
    if (first_rank < next_rank_) matches_.push_back({series_index_, first_rank, next_rank_, {std::from_range, value}});
  }
  // Checks that the added values are all those of the buckets up to `end_bucket`.
  void finish_buckets(uint32_t end_bucket);

 private:
  void skip_ranks(int64_t net_count) {
    while (next_rank_ < ranks_.size() && ranks_[next_rank_] <= net_count) ++next_rank_;
  }

  uint32_t series_index_;
  std::span<const BucketCount> counts_;
  std::vector<PercentileMatch>& matches_;
  std::vector<int64_t> ranks_;
  uint32_t next_rank_ = 0;  // The first that is not reached yet.
  uint32_t bucket_ = 0;
  int64_t bucket_prefix_ = 0;  // The net count before bucket_.
  int64_t net_count_ = 0;
};

}  // namespace tercet
