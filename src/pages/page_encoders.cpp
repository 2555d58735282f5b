#include "pages/page_encoders.h"

#include "record/value.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pages/page_encoders.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {

// Narrows the candidate rows word by word.
size_t select_extreme_row(ColumnWords words, size_t row_count, bool is_greatest) {
  const WordVector inversion = hn::Set(kWordTag, is_greatest ? ~Word{0} : 0);
  std::array<uint8_t, kMaxBlockRowCount / kLaneCount> candidates;  // The lanes of each vector.
  candidates.fill((1 << kLaneCount) - 1);
  for (const Word* values : words) {
    WordVector minimums = hn::Set(kWordTag, ~Word{0});
    visit_vectors(values, row_count, [&](WordVector vector, size_t row, WordMask is_valid) HWY_ATTR {
      const WordMask is_candidate = hn::And(is_valid, hn::LoadMaskBits(kWordTag, &candidates[row / kLaneCount]));
      minimums = hn::MaskedMinOr(minimums, is_candidate, minimums, hn::Xor(vector, inversion));
    });
    const WordVector extreme = hn::Xor(hn::MinOfLanes(kWordTag, minimums), inversion);
    size_t candidate_count = 0;
    visit_vectors(values, row_count, [&](WordVector vector, size_t row, WordMask is_valid) HWY_ATTR {
      uint8_t& bits = candidates[row / kLaneCount];
      bits &= hn::BitsFromMask(kWordTag, hn::And(is_valid, hn::Eq(vector, extreme)));
      candidate_count += std::popcount(bits);
    });
    if (candidate_count == 1) break;
  }
  const auto* first = std::ranges::find_if(candidates, [](uint8_t bits) { return bits != 0; });
  return (first - candidates.begin()) * kLaneCount + std::countr_zero(*first);
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {
namespace {

HWY_EXPORT(select_extreme_row);

// Writes the first `size` bytes of a value that has `capacity` bytes.
inline uint8_t* write_value_bytes(const Word* const* words, size_t row, size_t capacity, size_t size, uint8_t* output) {
  const size_t full_word_count = std::min(capacity, size + 7) / 8;
  for (size_t word = 0; word < full_word_count; ++word) {
    const Word bytes = std::byteswap(words[word][row]);
    std::memcpy(output + 8 * word, &bytes, sizeof(bytes));
  }
  if (size > 8 * full_word_count) {
    const Word bytes = std::byteswap(words[full_word_count][row] << (64 - capacity % 8 * 8));
    std::memcpy(output + 8 * full_word_count, &bytes, sizeof(bytes));
  }
  return output + size;
}

}  // namespace

size_t find_extreme_row(ColumnWords words, size_t row_count, bool is_greatest) {
  return HWY_DYNAMIC_DISPATCH(select_extreme_row)(words, row_count, is_greatest);
}

uint8_t* interleave_bytes(std::span<const size_t> column_sizes, ColumnWords words, size_t row_count, uint8_t* output) {
  for (size_t row = 0; row < row_count; ++row) {
    const Word* const* column_words = words.data();
    for (const size_t size : column_sizes) {
      output = write_value_bytes(column_words, row, size, size, output);
      column_words += (size + 7) / 8;
    }
  }
  return output;
}

uint8_t* encode_plain_integers(std::span<const Word> words, Word sign_bit, size_t bit_count, uint8_t* output) {
  for (const Word word : words) {
    const Word value = word ^ sign_bit;
    std::memcpy(output, &value, sizeof(value));
    output += bit_count / 8;
  }
  return output;
}

uint8_t* encode_plain_page(ColumnType type, ColumnWords words, size_t row_count, uint8_t* output) {
  if (type.kind == TypeKind::kF64) {
    for (size_t row = 0; row < row_count; ++row, output += sizeof(double)) {
      const double value = decode_f64(words[0][row]);
      std::memcpy(output, &value, sizeof(value));
    }
    return output;
  }
  if (type.kind == TypeKind::kDecimal128) {
    uint8_t* const end =
        encode_plain_page({.kind = TypeKind::kBytes, .length = sizeof(Int128)}, words, row_count, output);
    for (; output != end; output += sizeof(Int128)) *output ^= 0x80;  // The sign bit.
    return end;
  }
  if (type.kind != TypeKind::kString) {
    return interleave_bytes(std::array<size_t, 1>{type.kind == TypeKind::kIp ? 16 : type.length}, words, row_count,
                            output);
  }
  for (size_t row = 0; row < row_count; ++row) {
    const uint32_t size = std::min<Word>(words.back()[row], type.length);
    std::memcpy(output, &size, sizeof(size));
    output = write_value_bytes(words.data(), row, type.length, size, output + sizeof(size));
  }
  return output;
}

}  // namespace tercet
#endif
