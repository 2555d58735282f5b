#pragma once

#include "record/block.h"
#include "sketch/counter_partial.h"
#include "sketch/kernels.h"
#include "sketch/table_arena.h"
#include "sketch/update_log.h"

namespace tercet {

enum class CounterKind : uint8_t {
  // One counter per bucket: its inserted weight. See SampledCountMin.
  kCountMin,
  // Two counters per bucket. A hash bit and the record's sign choose one, so their difference is the bucket of a
  // CountSketch and their sum is its gross weight.
  kCountSketch,
  // One signed counter per bucket: that difference alone.
  kSignedCountSketch,
};

// Buckets are chosen by 30 bits, which makes collisions in a row of this size 1.6% more likely.
inline constexpr uint32_t kMaxRowBucketCount = 1U << 28;

// The buckets [first_bucket, end_bucket) of one sketch row.
struct CounterRange {
  CounterKind kind = CounterKind::kCountMin;
  uint32_t row_bucket_count = 0;
  uint32_t first_bucket = 0;
  uint32_t end_bucket = 0;

  size_t get_counters_per_bucket() const { return kind == CounterKind::kCountSketch ? 2 : 1; }
  size_t get_counter_count() const { return size_t{end_bucket - first_bucket} * get_counters_per_bucket(); }
};

CounterMapping get_counter_mapping(CounterRange range);

// Returns what a record with `code`, as in HashArrays, adds to its signed counter.
constexpr Int128 apply_code_sign(uint32_t code, Int128 weight) {
  return ((code ^ code >> 1) & 1) != 0 ? -weight : weight;
}

// A mapper's part of a CountSketch row. Counters have 32 bits, to stay in cache; their carries are in a second array.
class CounterTable {
 public:
  // Weights are below 2^`weight_bit_count`, which is 0 for unit weights.
  CounterTable(TableArena& arena, UpdateLog& log, CounterRange range, size_t weight_bit_count);
  CounterTable(CounterTable&&) = delete;
  static size_t get_counter_bytes(size_t weight_bit_count);
  // All of it comes from the arena.
  static size_t get_memory_bytes(CounterRange range, size_t weight_bit_count);

  // If so, the table must be drained before the next block, or its carries could overflow.
  bool is_full() const { return record_count_ + kMaxBlockRowCount >= max_record_count_; }
  // Adds `rows` of a block of `row_count` rows. `codes` are those of HashArrays.
  void add_records(const uint32_t* codes, WeightHalves weights, size_t row_count, RowSet rows);
  // Sends each slice of `slice_bucket_count` buckets to its own partition, numbered from 0, and resets the table.
  void drain_table(size_t slice_bucket_count, const PartialSink& sink);

 private:
  void add_signed_weight(size_t index, Int128 weight);
  void add_carry(size_t index, int64_t carry);
  int64_t get_carry(size_t index) const;
  // Returns a signed counter in zigzag form.
  Uint128 get_counter(size_t index) const;
  void encode_run(size_t begin, size_t end, CounterEncoder& encoder) const;

  CounterRange range_;
  size_t carry_bytes_;
  uint64_t max_record_count_;
  uint64_t record_count_ = 0;
  bool is_drained_ = false;       // If so, the counters are cleared before their next use.
  std::span<uint32_t> counters_;  // The extra last counter receives the records outside the range.
  std::span<uint8_t> carries_;    // Signed and little-endian, with `carry_bytes_` per counter.
  UpdateLog& log_;
  size_t table_index_;
};

// Adds a partial from drain_table to the counters of its slice; signed ones are in two's complement. May read
// kArrayPaddingBytes past `partial`. Throws kCorrupt.
void merge_counter_partial(CounterKind kind, ByteSpan partial, std::span<Uint128> counters);

}  // namespace tercet
