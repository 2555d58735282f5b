// A Count-Min row of inserted weight, estimated by threshold sampling (Duffield, Lund and Thorup): with a threshold t,
// a record of weight w adds max(w, t) with probability min(1, w / t). docs/internals/error-bounds.md derives the bound.
#pragma once

#include "record/filter.h"
#include "sketch/counter_table.h"

namespace tercet {

// The threshold is 2^exponent: the greatest within these limits that is at most 1 / `sample_size` of the inserted
// weight that the row has been offered.
struct SamplingPolicy {
  // With a sample of this many records per 1 / phi, the margin of bound_sampled_weight is at most 56%.
  static constexpr double kRecordsPerHeavyKey = 384;
  // No counter saturates while the exponent is below `max_exponent`.
  static constexpr uint32_t kMaxSampleSize = 384'000'000;

  uint32_t sample_size = 1;
  uint8_t min_exponent = 0;
  uint8_t max_exponent = 100;
};

// Returns a value that the counter of a key with an inserted weight of at least `weight` reaches, except with
// probability 1e-24, if no producer's threshold exceeded 2^`exponent`. It can be negative.
Int128 bound_sampled_weight(Int128 weight, uint8_t exponent);

class SampledCountMin {
 public:
  // `bucket_count` is a power of two, at least 2.
  SampledCountMin(TableArena& arena, UpdateLog& log, uint32_t bucket_count, SamplingPolicy policy);
  SampledCountMin(SampledCountMin&&) = delete;
  static size_t get_memory_bytes(size_t bucket_count) {
    return TableArena::get_aligned_size(bucket_count * sizeof(uint32_t));
  }

  // Offers `rows`, whose insertions weigh `inserted_weight`. Returns the sampled ones, which it stores in `sample`.
  // `rarities` are those of compute_rarities.
  RowSet sample_rows(RowSet rows, Uint128 inserted_weight, const uint8_t* rarities, RowBitmap& sample);
  // Adds the rows of the last sample. `codes` are those of HashArrays.
  void add_records(const uint32_t* codes, WeightHalves weights, Rows rows);
  // Sends each slice of `slice_bucket_count` buckets to its own partition, numbered from 0, and resets the counters.
  void drain_table(size_t slice_bucket_count, const PartialSink& sink);
  uint8_t get_exponent() const { return exponent_; }

 private:
  SamplingPolicy policy_;
  uint8_t exponent_;
  Uint128 inserted_weight_ = 0;
  std::span<uint32_t> counters_;  // In quarters of the threshold, rounded up. They saturate.
  UpdateLog& log_;
  size_t table_index_;
};

// Adds a partial from SampledCountMin to the counters of its slice. Otherwise like merge_counter_partial.
void merge_sampled_partial(ByteSpan partial, std::span<Uint128> counters);

}  // namespace tercet
