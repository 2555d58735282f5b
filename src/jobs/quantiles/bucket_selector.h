#pragma once

#include "jobs/quantiles/series.h"

namespace tercet {

// Chooses a series' buckets from its sorted sample.
//
// A bucket can hold a percentile only if the net count before it plus its insertions reaches the percentile's rank.
// Where the sample leaves that possible, buckets are small and spooled. Elsewhere each is as large as it can be while
// the sample rules it out. A poor sample costs a second scan or an uneven load, and never changes a result.
class BucketSelector {
 public:
  // `total` counts the whole sample. `percentiles` are ascending.
  BucketSelector(const BucketPolicy& policy, std::span<const Decimal> percentiles, BucketCount total);

  // Adds the next distinct value of the sample.
  void add_value(std::span<const Word> value, BucketCount count);
  BucketLayout finish_layout();
  uint64_t get_spooled_row_count() const { return spooled_row_count_; }

 private:
  // The cumulative net counts of the sample between which a percentile lies with high probability.
  struct Bracket {
    double low = 0;
    double high = 0;
  };

  void start_bucket(std::span<const Word> first_value, bool is_spooled);

  BucketPolicy policy_;
  std::vector<Bracket> open_brackets_;  // Descending by `low`.
  double spooled_size_ = 0;
  double dominant_size_ = 0;
  double max_counted_size_ = 0;
  uint64_t spooled_row_count_ = 0;
  double retraction_variance_ = 0;  // What each retraction in a bucket adds to the variance of its distance to a rank.
  BucketLayout layout_;
  double net_count_ = 0;      // Of the values added so far.
  BucketCount bucket_count_;  // Of the last bucket.
};

}  // namespace tercet
