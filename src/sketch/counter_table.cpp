#include "sketch/counter_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "record/block.h"
#include "record/filter_kernels.h"
#include "sketch/kernels.h"
#include "sketch/key_runs.h"

namespace tercet {
namespace {

// The size avoids cache set conflicts between adjacent lists.
template <class T>
using RowList = std::array<T, kMaxBlockRowCount + 17 * kArrayPaddingBytes / sizeof(T)>;

// Carries have room for at least 2^26 records of the greatest weight.
constexpr size_t kMinRecordCountExponent = 26;
constexpr size_t kMagnitudeBitCount = 30;  // Of a counter, less its sign and the rounding of a signed carry.
// Listing rows is faster than compressing whole arrays if they are at most one in this many.
constexpr size_t kMinListedRowInterval = 16;

size_t get_carry_bytes(size_t weight_bit_count) {
  return divide_rounding_up(
      std::max(weight_bit_count + kMinRecordCountExponent, kMagnitudeBitCount) - kMagnitudeBitCount, 8);
}

// A carry is read as a whole word.
size_t get_carry_array_bytes(CounterRange range, size_t weight_bit_count) {
  return (range.get_counter_count() + 1) * get_carry_bytes(weight_bit_count) + sizeof(Word);
}

}  // namespace

CounterMapping get_counter_mapping(CounterRange range) {
  return {range.kind == CounterKind::kCountSketch, range.row_bucket_count,
          static_cast<uint32_t>(range.first_bucket * range.get_counters_per_bucket()),
          static_cast<uint32_t>(range.get_counter_count())};
}

CounterTable::CounterTable(TableArena& arena, UpdateLog& log, CounterRange range, size_t weight_bit_count)
    : range_(range),
      carry_bytes_(get_carry_bytes(weight_bit_count)),
      max_record_count_(uint64_t{1} << (kMagnitudeBitCount + 8 * carry_bytes_ - weight_bit_count)),
      counters_(arena.allocate_array<uint32_t>(range.get_counter_count() + 1)),
      carries_(arena.allocate_array<uint8_t>(get_carry_array_bytes(range, weight_bit_count))),
      log_(log) {
  const bool is_signed = range.kind == CounterKind::kSignedCountSketch;
  const auto handle_overflow = [this, is_signed](size_t index, uint32_t amount) {
    if (is_signed) return add_signed_weight(index, static_cast<int32_t>(amount));
    counters_[index] += amount;
    add_carry(index, 1);
  };
  const bool is_whole_row = range.end_bucket - range.first_bucket == range.row_bucket_count;
  table_index_ = log.register_table({.counters = counters_.first(range.get_counter_count() + (is_whole_row ? 0 : 1)),
                                     .is_signed = is_signed,
                                     .handle_overflow = handle_overflow});
}

size_t CounterTable::get_counter_bytes(size_t weight_bit_count) {
  return sizeof(uint32_t) + get_carry_bytes(weight_bit_count);
}

size_t CounterTable::get_memory_bytes(CounterRange range, size_t weight_bit_count) {
  return TableArena::get_aligned_size((range.get_counter_count() + 1) * sizeof(uint32_t)) +
         TableArena::get_aligned_size(get_carry_array_bytes(range, weight_bit_count));
}

void CounterTable::add_records(const uint32_t* codes, WeightHalves weights, size_t row_count, RowSet rows) {
  if (std::exchange(is_drained_, false)) {
    std::ranges::fill(counters_, 0);
    std::ranges::fill(carries_, 0);
  }
  const size_t count = rows.count;
  record_count_ += count;
  alignas(64) std::array<RowList<uint32_t>, 3> selections;
  if (count < row_count) {
    const bool is_listed = count * kMinListedRowInterval <= row_count;
    alignas(64) std::array<uint16_t, kMaxBlockRowCount / kMinListedRowInterval + kArrayPaddingBytes> listed_rows;
    if (is_listed) list_unordered_rows(rows.bitmap, listed_rows.data());
    for (size_t index = 0; const uint32_t** array : {&codes, &weights.low, &weights.high}) {
      if (*array == nullptr) continue;
      uint32_t* const selection = selections[index++].data();
      const uint32_t* const values = std::exchange(*array, selection);
      if (is_listed) {
#pragma GCC unroll 4
        for (size_t update = 0; update < count; ++update) selection[update] = values[listed_rows[update]];
      } else {
        compress_values(values, rows.bitmap.data(), rows.bitmap.size(), selection);
      }
    }
  }
  alignas(64) RowList<uint32_t> indexes;
  map_codes(get_counter_mapping(range_), codes, count, indexes.data());
  CounterUpdates updates{.indexes = {indexes.data(), count}};
  alignas(64) RowList<int32_t> signed_amounts;
  if (range_.kind == CounterKind::kCountSketch) {
    updates.amounts = weights.low;
    updates.shares_amounts = count == row_count;
    for (size_t update = 0; weights.high != nullptr && update < count; ++update) {
      if (weights.high[update] != 0) add_carry(indexes[update], weights.high[update]);
    }
  } else if (weights.high == nullptr && apply_code_signs(codes, weights.low, count, signed_amounts.data())) {
    updates.amounts = reinterpret_cast<const uint32_t*>(signed_amounts.data());
  } else {
    for (size_t update = 0; update < count; ++update) {
      add_signed_weight(indexes[update], apply_code_sign(codes[update], weights.get_weight(update)));
    }
    return;
  }
  if (should_combine_runs(count, [&](size_t update) { return indexes[update]; })) {
    auto* const sums = reinterpret_cast<uint32_t*>(signed_amounts.data());
    const size_t run_count = combine_update_runs(indexes.data(), updates.amounts,
                                                 range_.kind == CounterKind::kSignedCountSketch, count, sums);
    updates = {.indexes = {indexes.data(), run_count}, .amounts = sums};
  }
  log_.add_updates(table_index_, updates);
}

// Both the counter and its carry are signed, so the carry changes only if the counter overflows.
void CounterTable::add_signed_weight(size_t index, Int128 weight) {
  const Int128 sum = static_cast<int32_t>(counters_[index]) + weight;
  counters_[index] = static_cast<uint32_t>(sum);
  if (const Int128 carry = (sum - static_cast<int32_t>(sum)) >> 32; carry != 0)
    add_carry(index, static_cast<int64_t>(carry));
}

[[gnu::noinline]] void CounterTable::add_carry(size_t index, int64_t carry) {
  carry += get_carry(index);
  std::memcpy(&carries_[index * carry_bytes_], &carry, carry_bytes_);
}

inline int64_t CounterTable::get_carry(size_t index) const {
  if (carry_bytes_ == 0) return 0;
  const size_t shift = 64 - 8 * carry_bytes_;
  return static_cast<int64_t>(load_word(&carries_[index * carry_bytes_]) << shift) >> shift;
}

inline Uint128 CounterTable::get_counter(size_t index) const {
  const Int128 carry = Int128{get_carry(index)} << 32;
  if (range_.kind != CounterKind::kSignedCountSketch) return carry | counters_[index];
  return encode_zigzag(carry + static_cast<int32_t>(counters_[index]));
}

void CounterTable::encode_run(size_t begin, size_t end, CounterEncoder& encoder) const {
  static constexpr std::array<uint8_t, kDenseRunSize * sizeof(Word)> kZeros{};
  const size_t size = end - begin;
  const bool has_carries = std::memcmp(&carries_[begin * carry_bytes_], kZeros.data(), size * carry_bytes_) != 0;
  const size_t nonzero_count = count_nonzero_counters(&counters_[begin], size);
  if (nonzero_count == 0 && !has_carries) return;
  if (nonzero_count * kMaxDenseInterval > size) {
    alignas(64) DenseRun words;
    widen_counters(&counters_[begin], size, range_.kind == CounterKind::kSignedCountSketch, words.data());
    Uint128 all_bits = 0;
    for (size_t index = begin; has_carries && index < end; ++index) {
      if (get_carry(index) == 0) continue;
      words[index - begin] = static_cast<Word>(get_counter(index));
      all_bits |= get_counter(index);
    }
    if (all_bits <= INT64_MAX) return encoder.add_dense_run(begin, {words.data(), size});
  }
  for (size_t index = begin; index < end; ++index) {
    if (counters_[index] != 0 || (has_carries && get_carry(index) != 0)) encoder.add_counter(index, get_counter(index));
  }
}

void CounterTable::drain_table(size_t slice_bucket_count, const PartialSink& sink) {
  if (std::exchange(record_count_, 0) == 0) return;
  log_.apply_updates(table_index_);
  const size_t counter_count = range_.get_counter_count();
  const size_t slice_size = slice_bucket_count * range_.get_counters_per_bucket();
  CounterEncoder encoder(slice_size, sink);
  for (size_t slice_begin = 0; slice_begin < counter_count; slice_begin += slice_size) {
    const size_t slice_end = std::min(slice_begin + slice_size, counter_count);
    for (size_t begin = slice_begin; begin < slice_end; begin += kDenseRunSize)
      encode_run(begin, std::min(begin + kDenseRunSize, slice_end), encoder);
    encoder.send_partials();
  }
  is_drained_ = true;
}

void merge_counter_partial(CounterKind kind, ByteSpan partial, std::span<Uint128> counters) {
  add_counter_partial(partial, kind == CounterKind::kSignedCountSketch, counters);
}

}  // namespace tercet
