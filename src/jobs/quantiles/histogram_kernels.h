// Vector kernels for histograms with few buckets.
#pragma once

#include "record/schema.h"

namespace tercet {

// A sum of weights counts insertions in its low half and retractions in its high half.
inline constexpr uint64_t kInsertionWeight = 1;
inline constexpr uint64_t kRetractionWeight = uint64_t{1} << 32;

// Converts sign words to weights. The arrays may be the same.
void convert_signs_to_weights(const Word* signs, size_t row_count, uint64_t* weights);

// A code is a row in 32 bits: its value's offset from a base, at most kMaxCodeOffset, and then its sign word.
inline constexpr Word kMaxCodeOffset = (Word{1} << 31) - 1;

// Stores the code of each row. `base` is at most every value.
void encode_rows(const Word* values, const Word* signs, size_t row_count, Word base, uint32_t* codes);
// The inverse, for offsets below kMaxCodeOffset.
void decode_rows(const uint32_t* codes, size_t row_count, Word base, Word* values, uint64_t* weights);

// sum_*_weights set `sums[i]` to the weight of the rows that are at least `thresholds[i]`, an offset for codes.
// The arrays are readable up to a multiple of 64 rows.
void sum_value_weights(const Word* values, const uint64_t* weights, size_t row_count, std::span<const Word> thresholds,
                       uint64_t* sums);
void sum_code_weights(const uint32_t* codes, size_t row_count, std::span<const Word> thresholds, uint64_t* sums);

// Copies the codes with an offset in [first, last], in order. May write kArrayPaddingBytes past `row_count`
// codes of `output`, and unspecified codes after the selected ones. The arrays may be the same.
void select_code_range(const uint32_t* codes, size_t row_count, Word first, Word last, uint32_t* output);

}  // namespace tercet
