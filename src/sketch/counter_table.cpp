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

}  // namespace

CounterTable::CounterTable(MemoryBudget& budget, CounterRange range, TableArena* arena)
    : budget_(&budget), range_(range), counters_(budget, arena, range.get_counter_count() + 1) {}

// Listing the updates first leaves a loop so short that many of its cache misses overlap.
void CounterTable::add_records(const uint32_t* codes, WeightHalves weights, size_t row_count,
                               std::span<const uint64_t> bitmap) {
  const CounterMapping mapping{range_.kind == CounterKind::kCountSketch, range_.row_bucket_count,
                               static_cast<uint32_t>(range_.first_bucket * range_.get_counters_per_bucket()),
                               static_cast<uint32_t>(range_.get_counter_count())};
  // The odd distance between the lists avoids cache set conflicts.
  alignas(64) std::array<uint32_t, kMaxBlockRowCount + 4 * kArrayPaddingBytes + 16> indexes;
  alignas(64) decltype(indexes) selected_values;
  size_t count = row_count;
  const auto select_values = [&](const uint32_t* values, uint32_t* output) {
    if (bitmap.empty()) return values;
    count = compress_values(values, bitmap.data(), bitmap.size(), output);
    return static_cast<const uint32_t*>(output);
  };
  codes = select_values(codes, indexes.data());
  map_codes(mapping, codes, count, indexes.data());
  uint32_t* const counters = counters_.data();
  if (counters_.size_bytes() > kMaxUnprefetchedBytes) {
#pragma GCC unroll 8
    for (size_t update = 0; update < count; ++update) prefetch_to_second_level(counters + indexes[update]);
  }
  if (weights.low == nullptr) {
    // kMaxRecordCount unit weights cannot overflow a counter.
#pragma GCC unroll 8
    for (size_t update = 0; update < count; ++update) ++counters[indexes[update]];
    return;
  }
  const uint32_t* addends = select_values(weights.low, selected_values.data());
#pragma GCC unroll 8
  for (size_t update = 0; update < count; ++update) {
    uint32_t& counter = counters[indexes[update]];
    if (__builtin_add_overflow(counter, addends[update], &counter)) [[unlikely]] {
      add_carry(indexes[update], 1);
    }
  }
  if (weights.high == nullptr) return;
  addends = select_values(weights.high, selected_values.data());
  for (size_t update = 0; update < count; ++update) {
    if (addends[update] != 0) add_carry(indexes[update], addends[update]);
  }
}

[[gnu::noinline]] void CounterTable::add_carry(size_t index, uint32_t carry) {
  if (carries_.size() == 0) carries_ = Array<uint64_t>(*budget_, counters_.size());
  carries_[index] += carry;
}

Uint128 CounterTable::get_counter(size_t index) const {
  return carries_.size() == 0 ? counters_[index] : Uint128{carries_[index]} << 32 | counters_[index];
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
      for (size_t index = group; index < std::min(group + kGroupSize, slice_end); ++index) {
        mask |= uint64_t{get_counter(index) != 0} << (index - group);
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

void merge_counter_partial(ByteSpan partial, std::span<Uint128> counters) {
  while (!partial.empty()) {
    const Uint128 group = read_varint(partial);
    uint64_t mask = 0;
    if (partial.size() >= sizeof(mask)) std::memcpy(&mask, partial.data(), sizeof(mask));
    if (mask == 0 || group > counters.size() || group + std::bit_width(mask) > counters.size()) {
      throw_error(ErrorCode::kCorrupt, "sketch partial does not fit a slice of {} counters", counters.size());
    }
    partial = partial.subspan(sizeof(mask));
    for (; mask != 0; mask &= mask - 1) counters[group + std::countr_zero(mask)] += read_varint(partial);
  }
}

}  // namespace tercet
