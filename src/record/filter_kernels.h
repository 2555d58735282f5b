// Vector kernels of FilterSet. A bitmap has `group_count` elements of 64 rows each.
#pragma once

#include "record/schema.h"

namespace tercet {

inline constexpr size_t kMatchTableWordCount = 8;
inline constexpr size_t kMatchTableBitCount = 64 * kMatchTableWordCount;

// Sets the bits of rows in [first, last], and keeps the other bits.
void match_word_range(const Word* words, size_t group_count, Word first, Word last, uint64_t* bitmap);
// Stores the bits of the rows with `(word & mask) == value`.
void match_masked_words(const Word* words, size_t group_count, Word mask, Word value, uint64_t* bitmap);
// Copies bit min(word - base, kMatchTableBitCount - 1) of `table` for each row.
void match_word_table(const Word* words, size_t group_count, Word base, const uint64_t* table, uint64_t* bitmap);
// Sets the bits of rows with left < right, clears those with left > right, and keeps the others.
void match_less_words(const Word* left, const Word* right, size_t group_count, uint64_t* bitmap);
// Of the rows in `equal_rows`, keeps those equal to `value`, and adds the greater ones to `greater_rows`. Returns
// whether any is equal.
bool compare_words(const Word* words, size_t group_count, Word value, uint64_t* equal_rows, uint64_t* greater_rows);
// Computes `left & right`, or `left & ~right`. Accesses the arrays up to a multiple of 8 elements; they may be the
// same.
void intersect_bitmaps(const uint64_t* left, const uint64_t* right, bool negates_right, size_t group_count,
                       uint64_t* output);
size_t count_set_bits(const uint64_t* bitmap, size_t group_count);
// Writes the indexes of the set bits and returns their count. May write kArrayPaddingBytes past them.
size_t list_set_bits(const uint64_t* bitmap, size_t group_count, uint16_t* rows);
// Copies the values of the set bits, and returns their count. May write kArrayPaddingBytes past them.
size_t compress_values(const uint32_t* values, const uint64_t* bitmap, size_t group_count, uint32_t* output);

// Stores the low 16 bits of `words[row] - base`.
void store_short_offsets(const Word* words, size_t group_count, Word base, uint16_t* offsets);
// Like match_word_range, at a quarter of the memory traffic.
void match_short_range(const uint16_t* offsets, size_t group_count, uint16_t first, uint16_t last, uint64_t* bitmap);
// Stores the bits of `bitmap` whose rows have `(values[row] & mask) <= maximum`.
void match_rows_at_most(const uint16_t* values, uint16_t mask, uint16_t maximum, std::span<const uint64_t> bitmap,
                        uint64_t* matches);
// Stores the low 8 bits of `words[row] - base`.
void store_byte_offsets(const Word* words, size_t group_count, Word base, uint8_t* offsets);
// Copies bit `offsets[row]` of the 256 bits of `table` for each row.
void match_byte_table(const uint8_t* offsets, size_t group_count, const uint64_t* table, uint64_t* bitmap);

}  // namespace tercet
