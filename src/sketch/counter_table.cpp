#include "sketch/counter_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/prefetch.h"
#include "record/block.h"
#include "record/filter_kernels.h"
#include "sketch/kernels.h"

namespace tercet {
namespace {

// A partial is a sequence of groups: the index of the group's first counter in the slice (a varint), a 64-bit
// mask of its non-zero counters, and their values (varints).
constexpr size_t kGroupSize = 64;
constexpr size_t kMaxGroupBytes = sizeof(uint64_t) + (1 + kGroupSize) * kMaxVarintBytes;
// The updates of a block touch each cache line of a smaller table several times.
constexpr size_t kMaxUnprefetchedBytes = 40 * kKiB;

// The size avoids cache set conflicts between adjacent lists.
template <class T>
using RowList = std::array<T, kMaxBlockRowCount + 17 * kArrayPaddingBytes / sizeof(T)>;

}  // namespace

CounterTable::CounterTable(MemoryBudget& budget, CounterRange range, TableArena* arena)
    : budget_(&budget), range_(range), counters_(budget, arena, range.get_counter_count() + 1) {}

// Listing the updates first leaves loops so short that many of their cache misses overlap.
void CounterTable::add_records(const uint32_t* codes, WeightHalves weights, size_t row_count,
                               std::span<const uint64_t> bitmap) {
  const CounterMapping mapping{range_.kind == CounterKind::kCountSketch, range_.kind == CounterKind::kCountMin,
                               range_.row_bucket_count,
                               static_cast<uint32_t>(range_.first_bucket * range_.get_counters_per_bucket()),
                               static_cast<uint32_t>(range_.get_counter_count())};
  size_t count = row_count;
  alignas(64) std::array<RowList<uint32_t>, 3> selections;
  if (!bitmap.empty()) {
    for (size_t index = 0; const uint32_t** values : {&codes, &weights.low, &weights.high}) {
      if (*values == nullptr) continue;
      count = compress_values(*values, bitmap.data(), bitmap.size(), selections[index].data());
      *values = selections[index++].data();
    }
  }
  alignas(64) RowList<uint32_t> indexes;
  map_codes(mapping, codes, count, indexes.data());
  uint32_t* const counters = counters_.data();
  if (counters_.size_bytes() > kMaxUnprefetchedBytes) {
#pragma GCC unroll 8
    for (size_t update = 0; update < count; ++update) prefetch_to_second_level(counters + indexes[update]);
  }
  if (range_.kind == CounterKind::kSignedCountSketch) return add_signed_weights(indexes.data(), codes, weights, count);
  if (weights.low == nullptr) {
    // kMaxRecordCount unit weights cannot overflow a counter.
#pragma GCC unroll 8
    for (size_t update = 0; update < count; ++update) ++counters[indexes[update]];
    return;
  }
#pragma GCC unroll 8
  for (size_t update = 0; update < count; ++update) {
    uint32_t& counter = counters[indexes[update]];
    if (__builtin_add_overflow(counter, weights.low[update], &counter)) [[unlikely]] {
      add_carry(indexes[update], 1);
    }
  }
  for (size_t update = 0; weights.high != nullptr && update < count; ++update) {
    if (weights.high[update] != 0) add_carry(indexes[update], weights.high[update]);
  }
}

void CounterTable::add_signed_weights(const uint32_t* indexes, const uint32_t* codes, WeightHalves weights,
                                      size_t count) {
  alignas(64) RowList<int32_t> addends;
  if (weights.high != nullptr || !apply_code_signs(codes, weights.low, count, addends.data())) {
    for (size_t update = 0; update < count; ++update) {
      const Int128 weight = uint64_t{weights.high ? weights.high[update] : 0} << 32 | weights.low[update];
      add_signed_weight(indexes[update], ((codes[update] ^ codes[update] >> 1) & 1) != 0 ? -weight : weight);
    }
    return;
  }
  uint32_t* const counters = counters_.data();
#pragma GCC unroll 8
  for (size_t update = 0; update < count; ++update) {
    uint32_t& counter = counters[indexes[update]];
    if (int32_t sum = 0; __builtin_add_overflow(static_cast<int32_t>(counter), addends[update], &sum)) [[unlikely]] {
      add_signed_weight(indexes[update], addends[update]);
    } else {
      counter = sum;
    }
  }
}

// Both the counter and its carry are signed, so the carry changes only if the counter overflows.
void CounterTable::add_signed_weight(size_t index, Int128 weight) {
  const Int128 sum = static_cast<int32_t>(counters_[index]) + weight;
  counters_[index] = static_cast<uint32_t>(sum);
  if (const Int128 carry = (sum - static_cast<int32_t>(sum)) >> 32; carry != 0)
    add_carry(index, static_cast<uint64_t>(carry));
}

[[gnu::noinline]] void CounterTable::add_carry(size_t index, uint64_t carry) {
  if (carries_.size() == 0) carries_ = Array<uint64_t>(*budget_, counters_.size());
  carries_[index] += carry;
}

inline Uint128 CounterTable::get_counter(size_t index) const {
  const uint64_t carry = carries_.size() == 0 ? 0 : carries_[index];
  if (range_.kind != CounterKind::kSignedCountSketch) return Uint128{carry} << 32 | counters_[index];
  return encode_zigzag((Int128{static_cast<int64_t>(carry)} << 32) + static_cast<int32_t>(counters_[index]));
}

Int128 CounterTable::drain_table(size_t slice_bucket_count, const PartialSink& sink) {
  const size_t counter_count = range_.get_counter_count();
  const size_t slice_size = slice_bucket_count * range_.get_counters_per_bucket();
  Uint128 net_weight = -get_counter(counter_count);
  std::array<uint8_t, kMaxPartialBytes> buffer;
  for (size_t slice_begin = 0; slice_begin < counter_count; slice_begin += slice_size) {
    const size_t slice_end = std::min(slice_begin + slice_size, counter_count);
    uint8_t* output = buffer.data();
    for (size_t group = slice_begin; group < slice_end; group += kGroupSize) {
      uint64_t mask = 0;
      for (size_t index = std::min(group + kGroupSize, slice_end); index-- > group;) {
        mask = 2 * mask + ((counters_[index] | (carries_.size() == 0 ? 0 : carries_[index])) != 0);
      }
      if (mask != 0) {
        output = std::ranges::copy(view_bytes(std::span(&mask, 1)), write_varint(group - slice_begin, output)).out;
      }
      for (; mask != 0; mask &= mask - 1) {
        const Uint128 value = get_counter(group + std::countr_zero(mask));
        output = write_varint(value, output);
        net_weight += value;
      }
      const size_t size = output - buffer.data();
      if (size > 0 && (size + kMaxGroupBytes > buffer.size() || group + kGroupSize >= slice_end)) {
        sink(slice_begin / slice_size, {buffer.data(), size});
        output = buffer.data();
      }
    }
  }
  std::ranges::fill(counters_, 0);
  carries_ = {};
  return static_cast<Int128>(net_weight);
}

void merge_counter_partial(CounterKind kind, ByteSpan partial, std::span<Uint128> counters) {
  while (!partial.empty()) {
    const Uint128 group = read_varint(partial);
    uint64_t mask = 0;
    if (partial.size() >= sizeof(mask)) std::memcpy(&mask, partial.data(), sizeof(mask));
    if (mask == 0 || group > counters.size() || group + std::bit_width(mask) > counters.size()) {
      throw_error(ErrorCode::kCorrupt, "sketch partial does not fit a slice of {} counters", counters.size());
    }
    partial = partial.subspan(sizeof(mask));
    for (; mask != 0; mask &= mask - 1) {
      const Uint128 value = read_varint(partial);
      counters[group + std::countr_zero(mask)] +=
          kind == CounterKind::kSignedCountSketch ? static_cast<Uint128>(decode_zigzag(value)) : value;
    }
  }
}

}  // namespace tercet
