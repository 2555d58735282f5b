// Per-target building blocks of the codec and of the Parquet encoders: loops over word arrays, and bit packing.
// Packed values follow each other from the least significant bit of the first byte, as in Parquet.
#if defined(TERCET_RECORD_VECTOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TERCET_RECORD_VECTOR_INL_H
#undef TERCET_RECORD_VECTOR_INL_H
#else
#define TERCET_RECORD_VECTOR_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstring>

#include "record/bitmap-inl.h"
#include "record/block.h"

// With a sanitizer, unrolled loops take minutes to compile.
#ifdef TERCET_SANITIZED
#define TERCET_UNROLL(factor)
#else
#define TERCET_UNROLL(factor) HWY_UNROLL(factor)
#endif

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<Word, 8>;
using WordVector = hn::Vec<WordTag>;
using WordMask = hn::Mask<WordTag>;
inline constexpr WordTag kWordTag;
inline constexpr hn::Repartition<uint8_t, WordTag> kByteTag;
inline constexpr size_t kLaneCount = hn::MaxLanes(kWordTag);
// A wider value could straddle nine bytes, so it is stored in 64 bits.
inline constexpr size_t kMaxPackedWidth = 56;

// Returns the number of bits in which values up to `maximum` are packed.
inline size_t get_packed_width(Word maximum) {
  const size_t width = std::bit_width(maximum);
  return width > kMaxPackedWidth ? 64 : width;
}

inline size_t get_packed_size(size_t count, size_t width) { return (count * width + 7) / 8; }

// Calls `visit(vector, index, is_valid)` for each vector of `values`. Lanes past `count` repeat the last value.
template <class Visit>
HWY_INLINE void visit_vectors(const Word* values, size_t count, Visit&& visit) {
  size_t index = 0;
  TERCET_UNROLL(4)
  for (; index + kLaneCount <= count; index += kLaneCount) {
    visit(hn::LoadU(kWordTag, values + index), index, hn::SetMask(kWordTag, true));
  }
  if (index < count) {
    visit(hn::LoadNOr(hn::Set(kWordTag, values[count - 1]), kWordTag, values + index, count - index), index,
          hn::FirstN(kWordTag, count - index));
  }
}

// Returns each lane's predecessor in the sequence `previous`, `current`.
HWY_INLINE WordVector get_predecessors(WordVector previous, WordVector current) {
  const auto indexes = hn::IndicesFromVec(kWordTag, hn::Iota(kWordTag, kLaneCount - 1));
  return hn::TwoTablesLookupLanes(kWordTag, previous, current, indexes);
}

// Stores the bits of the vector at `index`. Calls must have ascending indexes.
HWY_INLINE void store_mask(WordMask mask, size_t index, uint8_t* bitmap) {
  const uint64_t bits = hn::BitsFromMask(kWordTag, mask);
  const size_t shift = kLaneCount == 8 ? 0 : index % 8;
  bitmap[index / 8] = static_cast<uint8_t>((shift == 0 ? 0 : bitmap[index / 8]) | bits << shift);
}

// Stores the selected lanes contiguously and returns their number. Overwrites a whole vector.
HWY_INLINE size_t store_selected(WordVector values, WordMask mask, Word* output) {
  hn::StoreU(compress_lanes(values, mask), kWordTag, output);
  return hn::CountTrue(kWordTag, mask);
}

// For each byte of eight packed values: the bytes, of the shifted lanes, that hold its first and its last bit.
inline constexpr auto kPackIndexes = [] {
  std::array<std::array<uint8_t, 128>, kMaxPackedWidth + 1> table{};
  for (size_t width = 8; width <= kMaxPackedWidth; ++width) {
    for (size_t byte = 0; byte < width; ++byte) {
      for (size_t end = 0; end < 2; ++end) {
        const size_t lane = (8 * byte + 7 * end) / width;
        table[width][64 * end + byte] = static_cast<uint8_t>(8 * lane + byte - lane * width / 8);
      }
    }
  }
  return table;
}();

// Packs `values[i] - base` in `width` bits each, a result of get_packed_width. Returns the end of the output, and may
// overwrite 64 bytes past it.
HWY_INLINE uint8_t* pack_values(const Word* values, size_t count, Word base, size_t width, uint8_t* output) {
  uint8_t* const end = output + get_packed_size(count, width);
  const WordVector bases = hn::Set(kWordTag, base);
  if (width == 0) return end;
  if (width == 64) {
    visit_vectors(values, count, [&](WordVector vector, size_t index, WordMask) HWY_ATTR {
      hn::StoreU(hn::BitCast(kByteTag, hn::Sub(vector, bases)), kByteTag, output + index * sizeof(Word));
    });
    return end;
  }
#if HWY_MAX_BYTES >= 64
  const WordVector offsets = hn::Mul(hn::Iota(kWordTag, 0), hn::Set(kWordTag, width));
  if (width < 8) {
    visit_vectors(values, count, [&](WordVector vector, size_t, WordMask is_valid) HWY_ATTR {
      const Word bits = hn::ReduceSum(kWordTag, hn::Shl(hn::IfThenElseZero(is_valid, hn::Sub(vector, bases)), offsets));
      std::memcpy(output, &bits, sizeof(bits));
      output += width;
    });
    return end;
  }
  const WordVector shifts = hn::And(offsets, hn::Set(kWordTag, 7));
  const auto first_indexes = hn::SetTableIndices(kByteTag, kPackIndexes[width].data());
  const auto last_indexes = hn::SetTableIndices(kByteTag, kPackIndexes[width].data() + 64);
  visit_vectors(values, count, [&](WordVector vector, size_t, WordMask is_valid) HWY_ATTR {
    const auto bytes = hn::BitCast(kByteTag, hn::Shl(hn::IfThenElseZero(is_valid, hn::Sub(vector, bases)), shifts));
    hn::StoreU(hn::Or(hn::TableLookupLanes(bytes, first_indexes), hn::TableLookupLanes(bytes, last_indexes)), kByteTag,
               output);
    output += width;
  });
#else
  Word bits = 0;
  size_t bit_count = 0;
  for (size_t index = 0; index < count; ++index) {
    bits |= (values[index] - base) << bit_count;
    bit_count += width;
    std::memcpy(output, &bits, sizeof(bits));
    output += bit_count / 8;
    bits >>= bit_count & ~size_t{7};
    bit_count %= 8;
  }
#endif
  return end;
}

// The inverse of pack_values. May read 64 bytes past the input and write 56 bytes past the output.
HWY_INLINE void unpack_values(const uint8_t* input, size_t count, Word base, size_t width, Word* output) {
  const WordVector bases = hn::Set(kWordTag, base);
  if (width == 0 || width == 64) {
    TERCET_UNROLL(4)
    for (size_t index = 0; index < count; index += kLaneCount) {
      const auto bytes = width == 0 ? hn::Zero(kByteTag) : hn::LoadU(kByteTag, input + index * sizeof(Word));
      hn::StoreU(hn::Add(hn::BitCast(kWordTag, bytes), bases), kWordTag, output + index);
    }
    return;
  }
  const WordVector value_mask = hn::Set(kWordTag, (Word{1} << width) - 1);
  // Eight values take a whole number of bytes, so each vector of such a group has one permutation.
  for (size_t first = 0; first < 8; first += kLaneCount) {
    const WordVector offsets =
        hn::Add(hn::Mul(hn::Iota(kWordTag, 0), hn::Set(kWordTag, width)), hn::Set(kWordTag, first * width % 8));
    const WordVector byte_indexes = hn::Add(hn::Mul(hn::ShiftRight<3>(offsets), hn::Set(kWordTag, 0x0101010101010101)),
                                            hn::Set(kWordTag, 0x0706050403020100));
    const auto indexes = hn::IndicesFromVec(kByteTag, hn::BitCast(kByteTag, byte_indexes));
    const WordVector shifts = hn::And(offsets, hn::Set(kWordTag, 7));
    const uint8_t* position = input + first * width / 8;
    TERCET_UNROLL(4)
    for (size_t index = first; index < count; index += 8, position += width) {
      const WordVector lanes = hn::BitCast(kWordTag, hn::TableLookupLanes(hn::LoadU(kByteTag, position), indexes));
      hn::StoreU(hn::Add(hn::And(hn::Shr(lanes, shifts), value_mask), bases), kWordTag, output + index);
    }
  }
}

HWY_INLINE WordBounds find_bounds(const Word* values, size_t count) {
  if (count == 0) return {0, 0};
  WordVector minimums = hn::Set(kWordTag, values[0]);
  WordVector maximums = minimums;
  visit_vectors(values, count, [&](WordVector vector, size_t, WordMask) HWY_ATTR {
    minimums = hn::Min(minimums, vector);
    maximums = hn::Max(maximums, vector);
  });
  return {hn::ReduceMin(kWordTag, minimums), hn::ReduceMax(kWordTag, maximums)};
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
