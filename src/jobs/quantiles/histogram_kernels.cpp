#include "jobs/quantiles/histogram_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "jobs/quantiles/histogram_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "record/bitmap-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<Word, 8> kWords;
constexpr hn::Repartition<uint32_t, decltype(kWords)> kCodes;

HWY_INLINE hn::Vec<decltype(kWords)> get_weights(hn::Vec<decltype(kWords)> signs) {
  return hn::IfThenElse(hn::Eq(signs, hn::Zero(kWords)), hn::Set(kWords, kRetractionWeight),
                        hn::Set(kWords, kInsertionWeight));
}

void convert_signs_to_weights(const Word* signs, size_t row_count, uint64_t* weights) {
  for (size_t row = 0; row < row_count; row += hn::Lanes(kWords)) {
    hn::Store(get_weights(hn::Load(kWords, signs + row)), kWords, weights + row);
  }
}

void encode_rows(const Word* values, const Word* signs, size_t row_count, Word base, uint32_t* codes) {
  const auto encode_vector = [&](size_t row) HWY_ATTR {
    const auto offset =
        hn::Min(hn::Sub(hn::Load(kWords, values + row), hn::Set(kWords, base)), hn::Set(kWords, kMaxCodeOffset));
    return hn::Or(hn::Add(offset, offset), hn::Load(kWords, signs + row));
  };
  for (size_t row = 0; row < row_count; row += hn::Lanes(kCodes)) {
    hn::StoreU(hn::OrderedTruncate2To(kCodes, encode_vector(row), encode_vector(row + hn::Lanes(kWords))), kCodes,
               codes + row);
  }
}

void decode_rows(const uint32_t* codes, size_t row_count, Word base, Word* values, uint64_t* weights) {
  for (size_t row = 0; row < row_count; row += hn::Lanes(kWords)) {
    const auto code = hn::PromoteTo(kWords, hn::LoadU(hn::Rebind<uint32_t, decltype(kWords)>(), codes + row));
    hn::Store(hn::Add(hn::ShiftRight<1>(code), hn::Set(kWords, base)), kWords, values + row);
    hn::Store(get_weights(hn::And(code, hn::Set(kWords, 1))), kWords, weights + row);
  }
}

// Sums weights in the lanes of `Tag`. A weight has two halves, as in 64 bits.
template <class Tag, class LoadWeights>
struct WeightSummer {
  using Lane = hn::TFromD<Tag>;
  static constexpr Tag kTag{};
  static constexpr size_t kHalfBitCount = 4 * sizeof(Lane);

  const Lane* values;
  LoadWeights load_weights;
  size_t row_count;
  int threshold_shift;

  // Flipping the top bit turns the unsigned order into the signed one, the only one that AVX2 compares.
  static HWY_INLINE auto convert_to_signed(hn::Vec<Tag> vector) {
    return hn::BitCast(hn::RebindToSigned<Tag>(), hn::Xor(vector, hn::Set(kTag, hwy::SignMask<Lane>())));
  }

  // One pass over the rows, with the thresholds and sums in registers.
  template <size_t kThresholdCount>
  HWY_INLINE void sum_group(const Word* thresholds, uint64_t* sums) const {
    hn::Vec<hn::RebindToSigned<Tag>> limits[kThresholdCount];
    hn::Vec<Tag> totals[kThresholdCount];
#pragma GCC unroll 8
    for (size_t index = 0; index < kThresholdCount; ++index) {
      limits[index] = convert_to_signed(hn::Set(kTag, thresholds[index] << threshold_shift));
      totals[index] = hn::Zero(kTag);
    }
    const auto add_vector = [&](size_t row, hn::Vec<Tag> weights) HWY_ATTR __attribute__((always_inline)) {
      const auto value = convert_to_signed(hn::LoadU(kTag, values + row));
#pragma GCC unroll 8
      for (size_t index = 0; index < kThresholdCount; ++index) {
#if HWY_TARGET <= HWY_AVX3
        totals[index] =
            hn::MaskedAddOr(totals[index], hn::RebindMask(kTag, hn::Ge(value, limits[index])), totals[index], weights);
#else
        totals[index] =
            hn::Add(totals[index], hn::IfThenZeroElse(hn::RebindMask(kTag, hn::Lt(value, limits[index])), weights));
#endif
      }
    };
    size_t row = 0;
    for (; row + hn::Lanes(kTag) <= row_count; row += hn::Lanes(kTag)) add_vector(row, load_weights(row));
    if (row < row_count) add_vector(row, hn::IfThenElseZero(hn::FirstN(kTag, row_count - row), load_weights(row)));
#pragma GCC unroll 8
    for (size_t index = 0; index < kThresholdCount; ++index) {
      const uint64_t sum = hn::ReduceSum(kTag, totals[index]);
      sums[index] = (sum >> kHalfBitCount) * kRetractionWeight + sum % (uint64_t{1} << kHalfBitCount);
    }
  }

  void sum_weights(std::span<const Word> thresholds, uint64_t* sums) const {
    size_t index = 0;
    for (; index + 8 <= thresholds.size(); index += 8) sum_group<8>(&thresholds[index], sums + index);
    for (; index + 4 <= thresholds.size(); index += 4) sum_group<4>(&thresholds[index], sums + index);
    for (; index + 2 <= thresholds.size(); index += 2) sum_group<2>(&thresholds[index], sums + index);
    for (; index < thresholds.size(); ++index) sum_group<1>(&thresholds[index], sums + index);
  }
};

void sum_value_weights(const Word* values, const uint64_t* weights, size_t row_count, std::span<const Word> thresholds,
                       uint64_t* sums) {
  const auto load_weights = [=](size_t row) HWY_ATTR { return hn::Load(kWords, weights + row); };
  WeightSummer<std::decay_t<decltype(kWords)>, decltype(load_weights)>{values, load_weights, row_count, 0}.sum_weights(
      thresholds, sums);
}

void sum_code_weights(const uint32_t* codes, size_t row_count, std::span<const Word> thresholds, uint64_t* sums) {
  const auto load_weights = [=](size_t row) HWY_ATTR {
    const auto one = hn::Set(kCodes, 1);
    return hn::IfThenElse(hn::TestBit(hn::LoadU(kCodes, codes + row), one), one, hn::Set(kCodes, 1 << 16));
  };
  WeightSummer<std::decay_t<decltype(kCodes)>, decltype(load_weights)>{codes, load_weights, row_count, 1}.sum_weights(
      thresholds, sums);
}

void select_code_range(const uint32_t* codes, size_t row_count, Word first, Word last, uint32_t* output) {
  const auto least_code = hn::Set(kCodes, 2 * first);
  const auto width = hn::Set(kCodes, 2 * (last - first) + 1);
#pragma GCC unroll 2
  for (size_t row = 0; row < row_count; row += hn::Lanes(kCodes)) {
    const auto code = hn::LoadU(kCodes, codes + row);
    const auto is_selected = hn::Le(hn::Sub(code, least_code), width);
    hn::StoreU(compress_lanes(code, is_selected), kCodes, output);
    output += hn::CountTrue(kCodes, is_selected);
  }
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

void convert_signs_to_weights(const Word* signs, size_t row_count, uint64_t* weights) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(convert_signs_to_weights)(signs, row_count, weights);
}

void encode_rows(const Word* values, const Word* signs, size_t row_count, Word base, uint32_t* codes) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(encode_rows)(values, signs, row_count, base, codes);
}

void decode_rows(const uint32_t* codes, size_t row_count, Word base, Word* values, uint64_t* weights) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(decode_rows)(codes, row_count, base, values, weights);
}

void sum_value_weights(const Word* values, const uint64_t* weights, size_t row_count, std::span<const Word> thresholds,
                       uint64_t* sums) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(sum_value_weights)(values, weights, row_count, thresholds, sums);
}

void sum_code_weights(const uint32_t* codes, size_t row_count, std::span<const Word> thresholds, uint64_t* sums) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(sum_code_weights)(codes, row_count, thresholds, sums);
}

void select_code_range(const uint32_t* codes, size_t row_count, Word first, Word last, uint32_t* output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(select_code_range)(codes, row_count, first, last, output);
}

}  // namespace tercet
#endif
