// Per-target building blocks of kernels on row bitmaps. A group is the 64 rows of one element of a bitmap.
#if defined(TERCET_RECORD_BITMAP_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TERCET_RECORD_BITMAP_INL_H
#undef TERCET_RECORD_BITMAP_INL_H
#else
#define TERCET_RECORD_BITMAP_INL_H
#endif

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Returns the bits of `get_mask(row)` for the rows of `group`.
template <class Tag, class GetMask>
HWY_INLINE uint64_t collect_group_bits(Tag tag, size_t group, GetMask get_mask) {
  uint64_t bits = 0;
#pragma GCC unroll 16
  for (size_t offset = 0; offset < 64; offset += hn::Lanes(tag)) {
    bits |= hn::BitsFromMask(tag, get_mask(group * 64 + offset)) << offset;
  }
  return bits;
}

// Returns the mask of the lowest bits of `bits`.
template <class Tag>
HWY_INLINE hn::Mask<Tag> convert_bits_to_mask(Tag tag, uint64_t bits) {
  return hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&bits));
}

// Like hn::Compress. The zeroing instruction that Highway emits has a false dependency on its destination on AMD Zen,
// which serializes a loop; the merging one does not.
template <class Vector, class Mask>
HWY_INLINE Vector compress_lanes(Vector values, Mask mask) {
#if HWY_TARGET <= HWY_AVX3_DL
  constexpr size_t kLaneBytes = sizeof(hn::TFromV<Vector>);
  static_assert(sizeof(Vector) == 64 && kLaneBytes != 2);
  if constexpr (kLaneBytes == 1) return {_mm512_mask_compress_epi8(values.raw, mask.raw, values.raw)};
  if constexpr (kLaneBytes == 4) return {_mm512_mask_compress_epi32(values.raw, mask.raw, values.raw)};
  if constexpr (kLaneBytes == 8) return {_mm512_mask_compress_epi64(values.raw, mask.raw, values.raw)};
#else
  return hn::Compress(values, mask);
#endif
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
