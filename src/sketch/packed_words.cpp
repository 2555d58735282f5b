#include "sketch/packed_words.h"

#include <algorithm>

#include "record/filter_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sketch/packed_words.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

constexpr hn::Repartition<uint32_t, WordTag> kHalfTag;
using HalfVector = hn::Vec<decltype(kHalfTag)>;

uint32_t find_common_high_half(const Word* words) {
  constexpr size_t kSampleSize = 12;
  std::array<uint32_t, kSampleSize> halves{};
  std::ranges::transform(std::span(words, kSampleSize), halves.begin(), [](Word word) { return word >> 32; });
  return std::ranges::max(halves, {}, [&](uint32_t half) { return std::ranges::count(halves, half); });
}

PackedWords pack_words(const Word* words, size_t group_count, uint8_t*& output) {
  PackedWords packed{.common_high_half = find_common_high_half(words)};
  auto* const exceptions = reinterpret_cast<uint64_t*>(output);
  auto* const low_halves = reinterpret_cast<uint32_t*>(exceptions + group_count);
  alignas(64) std::array<uint32_t, kMaxBlockRowCount> high_halves;
  HalfVector common_low_bits = hn::Zero(kHalfTag);
  uint64_t exception_bits = 0;
  for (size_t group = 0; group < group_count; ++group) {
    exception_bits |= exceptions[group] = collect_group_bits(kHalfTag, group, [&](size_t row) HWY_ATTR {
      const HalfVector first = hn::BitCast(kHalfTag, hn::LoadU(kWordTag, words + row));
      const HalfVector second = hn::BitCast(kHalfTag, hn::LoadU(kWordTag, words + row + kLaneCount));
      const HalfVector low = hn::ConcatEven(kHalfTag, second, first);
      const HalfVector high = hn::ConcatOdd(kHalfTag, second, first);
      const auto is_exception = hn::Ne(high, hn::Set(kHalfTag, packed.common_high_half));
      hn::StoreU(low, kHalfTag, low_halves + row);
      hn::Store(high, kHalfTag, &high_halves[row]);
      common_low_bits = hn::Or(common_low_bits, hn::IfThenZeroElse(is_exception, low));
      return is_exception;
    });
  }
  packed.low_halves = low_halves;
  uint32_t* end = low_halves + 64 * group_count;
  if (exception_bits != 0) {
    packed.exceptions = exceptions;
    packed.has_sparse_low_halves = hn::AllBits0(kHalfTag, common_low_bits);
    if (packed.has_sparse_low_halves)
      end = low_halves + compress_values(low_halves, exceptions, group_count, low_halves);
    packed.high_halves = end;
    end += compress_values(high_halves.data(), exceptions, group_count, end);
  }
  output = reinterpret_cast<uint8_t*>(end);
  return packed;
}

// For each byte, the number of set bits below each of its bits.
[[maybe_unused]] alignas(64) constexpr auto kBitRanks = [] {
  std::array<std::array<uint8_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t bit = 0; bit < 8; ++bit) table[byte][bit] = std::popcount(byte % (size_t{1} << bit));
  }
  return table;
}();

// Returns `others`, with consecutive `values` in the lanes of `bits`.
HWY_INLINE HalfVector expand_values(const uint32_t* values, uint64_t bits, HalfVector others) {
  const auto mask = convert_bits_to_mask(kHalfTag, bits);
  const HalfVector vector = hn::LoadU(kHalfTag, values);
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_mask_expand_epi32(others.raw, mask.raw, vector.raw)};
#elif HWY_TARGET == HWY_AVX2
  const auto ranks = hn::PromoteTo(kHalfTag, hn::Load(hn::Full64<uint8_t>(), kBitRanks[bits].data()));
  return hn::IfThenElse(mask, hn::TableLookupLanes(vector, hn::IndicesFromVec(kHalfTag, ranks)), others);
#else
  return hn::IfThenElse(mask, hn::Expand(vector, mask), others);
#endif
}

void unpack_words(const PackedWords& packed, size_t group_count, Word* words) {
  auto [common_high_half, exceptions, high_halves, low_halves, has_sparse_low_halves] = packed;
  const HalfVector common_high = hn::Set(kHalfTag, common_high_half);
  const auto store_words = [&](HalfVector low, HalfVector high) HWY_ATTR {
    hn::StoreU(hn::BitCast(kWordTag, hn::InterleaveWholeLower(kHalfTag, low, high)), kWordTag, words);
    hn::StoreU(hn::BitCast(kWordTag, hn::InterleaveWholeUpper(kHalfTag, low, high)), kWordTag, words + kLaneCount);
    words += 2 * kLaneCount;
  };
  if (exceptions == nullptr) {
    for (size_t row = 0; row < 64 * group_count; row += 2 * kLaneCount)
      store_words(hn::LoadU(kHalfTag, low_halves + row), common_high);
    return;
  }
  for (const uint64_t group_bits : std::span(exceptions, group_count)) {
    TERCET_UNROLL(8) for (size_t offset = 0; offset < 64; offset += 2 * kLaneCount) {
      const uint64_t bits = group_bits >> offset & ((uint64_t{1} << 2 * kLaneCount) - 1);
      store_words(
          has_sparse_low_halves ? expand_values(low_halves, bits, hn::Zero(kHalfTag)) : hn::LoadU(kHalfTag, low_halves),
          expand_values(high_halves, bits, common_high));
      high_halves += std::popcount(bits);
      low_halves += has_sparse_low_halves ? std::popcount(bits) : 2 * kLaneCount;
    }
  }
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

PackedWords pack_words(const Word* words, size_t group_count, uint8_t*& output) {
  HWY_EXPORT_T(PackWords, pack_words);
  return HWY_DYNAMIC_DISPATCH_T(PackWords)(words, group_count, output);
}

void unpack_words(const PackedWords& packed, size_t group_count, Word* words) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(unpack_words)(packed, group_count, words);
}

}  // namespace tercet
#endif
