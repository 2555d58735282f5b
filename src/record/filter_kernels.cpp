#include "record/filter_kernels.h"

#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "record/filter_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "record/bitmap-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<Word, 8> kWords;
constexpr hn::CappedTag<uint16_t, 32> kShorts;
constexpr hn::CappedTag<uint8_t, 64> kBytes;

// Flipping the top bit turns the unsigned order into the signed one, the only one that AVX2 compares.
template <class Lane>
constexpr Lane flip_top_bit(Lane value) {
  return value ^ hwy::SignMask<Lane>();
}

// Returns the bits of the rows of `group` whose value is at most `maximum`. `load_flipped(row)` returns a vector of
// values with their top bits flipped.
template <class Tag>
HWY_INLINE uint64_t collect_bits_at_most(Tag tag, size_t group, hn::TFromD<Tag> maximum, auto load_flipped) {
  constexpr hn::RebindToSigned<Tag> kSigned;
  const auto limit = hn::BitCast(kSigned, hn::Set(tag, flip_top_bit(maximum)));
  const auto is_above = [&](size_t row) HWY_ATTR { return hn::Gt(hn::BitCast(kSigned, load_flipped(row)), limit); };
  if constexpr (HWY_TARGET > HWY_AVX3 && sizeof(maximum) == 2) {
    // Only masks of bytes convert to bits in one instruction.
    constexpr hn::Repartition<int8_t, Tag> kNarrow;
    return ~collect_group_bits(kNarrow, group, [&](size_t row) HWY_ATTR {
      return hn::OrderedDemote2MasksTo(kNarrow, kSigned, is_above(row), is_above(row + hn::Lanes(tag)));
    });
  }
  return ~collect_group_bits(kSigned, group, is_above);
}

template <class Tag, class Lane>
HWY_INLINE void match_range(Tag tag, const Lane* values, size_t group_count, Lane first, Lane last, uint64_t* bitmap) {
  const auto base = hn::Set(tag, flip_top_bit(first));
  for (size_t group = 0; group < group_count; ++group) {
    bitmap[group] |= collect_bits_at_most(
        tag, group, last - first, [&](size_t row) HWY_ATTR { return hn::Sub(hn::LoadU(tag, values + row), base); });
  }
}

void match_word_range(const Word* words, size_t group_count, Word first, Word last, uint64_t* bitmap) {
  match_range(kWords, words, group_count, first, last, bitmap);
}

void match_masked_words(const Word* words, size_t group_count, Word mask, Word value, uint64_t* bitmap) {
  for (size_t group = 0; group < group_count; ++group) {
    bitmap[group] = collect_group_bits(kWords, group, [&](size_t row) HWY_ATTR {
      return hn::Eq(hn::And(hn::Load(kWords, words + row), hn::Set(kWords, mask)), hn::Set(kWords, value));
    });
  }
}

void match_word_table(const Word* words, size_t group_count, Word base, const uint64_t* table, uint64_t* bitmap) {
  [[maybe_unused]] const auto table_vector = hn::LoadU(kWords, table);
  for (size_t group = 0; group < group_count; ++group) {
    bitmap[group] = collect_group_bits(kWords, group, [&](size_t row) HWY_ATTR {
      const auto bit = hn::Min(hn::Sub(hn::Load(kWords, words + row), hn::Set(kWords, base)),
                               hn::Set(kWords, kMatchTableBitCount - 1));
      const auto index = hn::ShiftRight<6>(bit);
      const auto entry =
          hn::Lanes(kWords) == kMatchTableWordCount
              ? hn::TableLookupLanes(table_vector, hn::IndicesFromVec(kWords, index))
              : hn::GatherIndex(kWords, table, hn::BitCast(hn::RebindToSigned<decltype(kWords)>(), index));
      return hn::TestBit(hn::Shr(entry, hn::And(bit, hn::Set(kWords, 63))), hn::Set(kWords, 1));
    });
  }
}

// Returns the low bits of `words[row] - base`, for as many rows as `tag` has lanes.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_offsets(Tag tag, const Word* words, Word base) {
  if constexpr (sizeof(hn::TFromD<Tag>) == sizeof(Word)) {
    return hn::Sub(hn::Load(tag, words), hn::Set(tag, base));
  } else {
    constexpr hn::RepartitionToWide<Tag> kWide;
    return hn::OrderedTruncate2To(tag, load_offsets(kWide, words, base),
                                  load_offsets(kWide, words + hn::Lanes(kWide), base));
  }
}

template <class Offset>
HWY_INLINE void store_offsets(const Word* words, size_t group_count, Word base, Offset* offsets) {
  constexpr hn::Repartition<Offset, decltype(kWords)> kOffsets;
  for (size_t row = 0; row < 64 * group_count; row += hn::Lanes(kOffsets)) {
    hn::StoreU(load_offsets(kOffsets, words + row, base), kOffsets, offsets + row);
  }
}

void store_short_offsets(const Word* words, size_t group_count, Word base, uint16_t* offsets) {
  store_offsets(words, group_count, base, offsets);
}

void store_byte_offsets(const Word* words, size_t group_count, Word base, uint8_t* offsets) {
  store_offsets(words, group_count, base, offsets);
}

void match_byte_table(const uint8_t* offsets, size_t group_count, const uint64_t* table, uint64_t* bitmap) {
  const auto low_table = hn::BitCast(kBytes, hn::LoadDup128(kWords, table));
  const auto high_table = hn::BitCast(kBytes, hn::LoadDup128(kWords, table + 2));
  const auto single_bits = hn::BitCast(kBytes, hn::Set(kWords, 0x8040201008040201));
  for (size_t group = 0; group < group_count; ++group) {
    bitmap[group] = collect_group_bits(kBytes, group, [&](size_t row) HWY_ATTR {
      const auto values = hn::LoadU(kBytes, offsets + row);
      const auto index = hn::And(hn::ShiftRight<3>(values), hn::Set(kBytes, 15));
      const auto entry =
          hn::IfThenElse(hn::TestBit(values, hn::Set(kBytes, 128)), hn::TableLookupBytes(high_table, index),
                         hn::TableLookupBytes(low_table, index));
      return hn::TestBit(entry, hn::TableLookupBytes(single_bits, hn::And(values, hn::Set(kBytes, 7))));
    });
  }
}

void match_short_range(const uint16_t* offsets, size_t group_count, uint16_t first, uint16_t last, uint64_t* bitmap) {
  match_range(kShorts, offsets, group_count, first, last, bitmap);
}

void match_rows_at_most(const uint16_t* values, uint16_t mask, uint16_t maximum, std::span<const uint64_t> bitmap,
                        uint64_t* matches) {
  for (size_t group = 0; group < bitmap.size(); ++group) {
    matches[group] = bitmap[group] & collect_bits_at_most(kShorts, group, maximum, [&](size_t row) HWY_ATTR {
                       return hn::Xor(hn::And(hn::LoadU(kShorts, values + row), hn::Set(kShorts, mask)),
                                      hn::Set(kShorts, flip_top_bit<uint16_t>(0)));
                     });
  }
}

void match_less_words(const Word* left, const Word* right, size_t group_count, uint64_t* bitmap) {
  for (size_t group = 0; group < group_count; ++group) {
    const auto collect_less_bits = [&](const Word* first, const Word* second) HWY_ATTR {
      return collect_group_bits(kWords, group, [&](size_t row) HWY_ATTR {
        return hn::Lt(hn::Load(kWords, first + row), hn::Load(kWords, second + row));
      });
    };
    bitmap[group] = (bitmap[group] & ~collect_less_bits(right, left)) | collect_less_bits(left, right);
  }
}

bool compare_words(const Word* words, size_t group_count, Word value, uint64_t* equal_rows, uint64_t* greater_rows) {
  const auto values = hn::Set(kWords, value);
  uint64_t any_equal_bits = 0;
  for (size_t group = 0; group < group_count; ++group) {
    greater_rows[group] |= equal_rows[group] & collect_group_bits(kWords, group, [&](size_t row) HWY_ATTR {
                             return hn::Gt(hn::Load(kWords, words + row), values);
                           });
    equal_rows[group] &= collect_group_bits(
        kWords, group, [&](size_t row) HWY_ATTR { return hn::Eq(hn::Load(kWords, words + row), values); });
    any_equal_bits |= equal_rows[group];
  }
  return any_equal_bits != 0;
}

void intersect_bitmaps(const uint64_t* left, const uint64_t* right, bool negates_right, size_t group_count,
                       uint64_t* output) {
  const auto inversion = hn::Set(kWords, negates_right ? ~uint64_t{0} : 0);
  for (size_t group = 0; group < group_count; group += hn::Lanes(kWords)) {
    hn::StoreU(hn::And(hn::LoadU(kWords, left + group), hn::Xor(hn::LoadU(kWords, right + group), inversion)), kWords,
               output + group);
  }
}

size_t count_set_bits(const uint64_t* bitmap, size_t group_count) {
  auto counts = hn::Zero(kWords);
  for (size_t group = 0; group < group_count; group += hn::Lanes(kWords)) {
    counts = hn::Add(counts, hn::PopulationCount(hn::LoadN(kWords, bitmap + group, group_count - group)));
  }
  return hn::ReduceSum(kWords, counts);
}

// The indexes of the set bits of each byte, followed by zeros.
[[maybe_unused]] alignas(64) constexpr auto kSetBitIndexes = [] {
  std::array<std::array<uint16_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t bit = 0, count = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte][count++] = bit;
    }
  }
  return table;
}();

size_t list_set_bits(const uint64_t* bitmap, size_t group_count, uint16_t* rows) {
  uint16_t* output = rows;
#if HWY_TARGET <= HWY_AVX3_DL
  // One instruction compresses the 64 offsets of a group, and most groups need only the first half of the result.
  auto first_row = hn::Zero(kShorts);
  for (size_t group = 0; group < group_count; ++group) {
    const uint64_t bits = bitmap[group];
    const auto offsets = compress_lanes(hn::Iota(kBytes, 0), convert_bits_to_mask(kBytes, bits));
    const int count = std::popcount(bits);
    hn::StoreU(hn::Or(hn::PromoteLowerTo(kShorts, offsets), first_row), kShorts, output);
    if (count > 32) hn::StoreU(hn::Or(hn::PromoteUpperTo(kShorts, offsets), first_row), kShorts, output + 32);
    output += count;
    first_row = hn::Add(first_row, hn::Set(kShorts, 64));
  }
#else
  // A table lookup per 8 rows is several times as fast as an emulated 16-bit compression.
  constexpr hn::Full128<uint16_t> kByteRows;
  for (size_t group = 0; group < group_count; ++group) {
    const uint64_t bits = bitmap[group];
    if (bits == 0) continue;
    auto first_row = hn::Set(kByteRows, 64 * group);
#pragma GCC unroll 8
    for (size_t offset = 0; offset < 64; offset += 8) {
      const auto byte = static_cast<uint8_t>(bits >> offset);
      hn::StoreU(hn::Add(hn::Load(kByteRows, kSetBitIndexes[byte].data()), first_row), kByteRows, output);
      output += std::popcount(byte);
      first_row = hn::Add(first_row, hn::Set(kByteRows, 8));
    }
  }
#endif
  return output - rows;
}

size_t compress_values(const uint32_t* values, const uint64_t* bitmap, size_t group_count, uint32_t* output) {
  constexpr hn::CappedTag<uint32_t, 16> kValues;
  uint32_t* end = output;
  for (size_t group = 0; group < group_count; ++group) {
    const uint64_t bits = bitmap[group];
#pragma GCC unroll 8
    for (size_t offset = 0; offset < 64; offset += hn::Lanes(kValues)) {
      const uint64_t vector_bits = bits >> offset & ((uint64_t{1} << hn::Lanes(kValues)) - 1);
      const auto vector = hn::LoadU(kValues, values + 64 * group + offset);
#if HWY_TARGET == HWY_AVX2
      // Highway would convert the bits to a mask and back.
      const auto indexes =
          hn::PromoteTo(kValues, hn::Load(hn::Full128<uint16_t>(), kSetBitIndexes[vector_bits].data()));
      hn::StoreU(hn::TableLookupLanes(vector, hn::IndicesFromVec(kValues, indexes)), kValues, end);
#else
      hn::StoreU(compress_lanes(vector, convert_bits_to_mask(kValues, vector_bits)), kValues, end);
#endif
      end += std::popcount(vector_bits);
    }
  }
  return end - output;
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

void match_masked_words(const Word* words, size_t group_count, Word mask, Word value, uint64_t* bitmap) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_masked_words)(words, group_count, mask, value, bitmap);
}

void match_word_range(const Word* words, size_t group_count, Word first, Word last, uint64_t* bitmap) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_word_range)(words, group_count, first, last, bitmap);
}

void match_word_table(const Word* words, size_t group_count, Word base, const uint64_t* table, uint64_t* bitmap) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_word_table)(words, group_count, base, table, bitmap);
}

void store_short_offsets(const Word* words, size_t group_count, Word base, uint16_t* offsets) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(store_short_offsets)(words, group_count, base, offsets);
}

void match_short_range(const uint16_t* offsets, size_t group_count, uint16_t first, uint16_t last, uint64_t* bitmap) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_short_range)(offsets, group_count, first, last, bitmap);
}

void match_rows_at_most(const uint16_t* values, uint16_t mask, uint16_t maximum, std::span<const uint64_t> bitmap,
                        uint64_t* matches) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_rows_at_most)(values, mask, maximum, bitmap, matches);
}

void match_less_words(const Word* left, const Word* right, size_t group_count, uint64_t* bitmap) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_less_words)(left, right, group_count, bitmap);
}

void store_byte_offsets(const Word* words, size_t group_count, Word base, uint8_t* offsets) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(store_byte_offsets)(words, group_count, base, offsets);
}

void match_byte_table(const uint8_t* offsets, size_t group_count, const uint64_t* table, uint64_t* bitmap) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(match_byte_table)(offsets, group_count, table, bitmap);
}

bool compare_words(const Word* words, size_t group_count, Word value, uint64_t* equal_rows, uint64_t* greater_rows) {
  HWY_EXPORT_T(CompareWords, compare_words);
  return HWY_DYNAMIC_DISPATCH_T(CompareWords)(words, group_count, value, equal_rows, greater_rows);
}

void intersect_bitmaps(const uint64_t* left, const uint64_t* right, bool negates_right, size_t group_count,
                       uint64_t* output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(intersect_bitmaps)(left, right, negates_right, group_count, output);
}

size_t count_set_bits(const uint64_t* bitmap, size_t group_count) {
  HWY_EXPORT_T(CountSetBits, count_set_bits);
  return HWY_DYNAMIC_DISPATCH_T(CountSetBits)(bitmap, group_count);
}

size_t list_set_bits(const uint64_t* bitmap, size_t group_count, uint16_t* rows) {
  HWY_EXPORT_T(ListSetBits, list_set_bits);
  return HWY_DYNAMIC_DISPATCH_T(ListSetBits)(bitmap, group_count, rows);
}

size_t compress_values(const uint32_t* values, const uint64_t* bitmap, size_t group_count, uint32_t* output) {
  HWY_EXPORT_T(CompressValues, compress_values);
  return HWY_DYNAMIC_DISPATCH_T(CompressValues)(values, bitmap, group_count, output);
}

}  // namespace tercet
#endif
