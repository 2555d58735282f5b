// Encoders of one Parquet data page from word arrays. Each returns the end of its output, and may overwrite
// kArrayPaddingBytes past it.
#pragma once

#include "record/block.h"

namespace tercet {

// The arrays of one column's words.
using ColumnWords = std::span<const Word* const>;

// Writes `words[i] ^ sign_bit`, as integers of `bit_count` (32 or 64) bits, in DELTA_BINARY_PACKED. `words` is in a
// block's array, and lies within `bounds`. Raises `max_width` to the bits per value of the widest miniblock.
uint8_t* encode_delta_page(std::span<const Word> words, WordBounds bounds, Word sign_bit, size_t bit_count,
                           size_t& max_width, uint8_t* output);
// Writes the same integers in PLAIN.
uint8_t* encode_plain_integers(std::span<const Word> words, Word sign_bit, size_t bit_count, uint8_t* output);

// The distinct words of a column whose values are below 256.
struct ByteDictionary {
  std::vector<Word> entries;
  std::array<uint64_t, 4> has_value{};  // A bitmap.
  std::array<uint8_t, 256> indexes{};   // By value.

  void add_value(uint8_t value) {
    if ((has_value[value / 64] >> value % 64 & 1) != 0) return;
    has_value[value / 64] |= uint64_t{1} << value % 64;
    indexes[value] = entries.size();
    entries.push_back(value);
  }
};

// Writes `words`, a block's array, in RLE_DICTIONARY, and adds new ones to `dictionary`. If `is_aligned`, no index
// straddles two bytes, which suits a Huffman code.
uint8_t* encode_dictionary_page(std::span<const Word> words, ByteDictionary& dictionary, bool is_aligned,
                                uint8_t* output);
// Writes `indexes`, which are below `entry_count`, in RLE_DICTIONARY with one or two whole bytes each.
uint8_t* encode_index_page(std::span<const uint16_t> indexes, size_t entry_count, uint8_t* output);
// Reads `count` bit-packed values. Both arrays are padded.
void unpack_indexes(const uint8_t* input, size_t count, size_t width, Word* output);

// Writes the Snappy stream of the PLAIN encoding of an `ip` column. `scratch` takes 16 bytes per row, plus padding.
uint8_t* encode_address_page(ColumnWords words, size_t row_count, uint8_t* scratch, uint8_t* output);

// Writes a Zstandard frame instead, which omits only the prefix that an address shares with its predecessor. `scratch`
// takes twice as much.
uint8_t* encode_address_suffixes(ColumnWords words, size_t row_count, uint8_t* scratch, uint8_t* output);

// Writes the PLAIN encoding of an f64, ip, bytes(N), string(N) or decimal column.
uint8_t* encode_plain_page(ColumnType type, ColumnWords words, size_t row_count, uint8_t* output);

// Writes `column_sizes.size()` bytes(N) columns row by row.
uint8_t* interleave_bytes(std::span<const size_t> column_sizes, ColumnWords words, size_t row_count, uint8_t* output);

// Returns the index of a row with the least or the greatest value. `row_count` is positive.
size_t find_extreme_row(ColumnWords words, size_t row_count, bool is_greatest);

inline uint8_t* write_varint(uint64_t value, uint8_t* output) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<uint8_t>(value | 0x80);
  *output++ = static_cast<uint8_t>(value);
  return output;
}

inline uint8_t* write_zigzag_varint(int64_t value, uint8_t* output) {
  return write_varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63), output);
}

}  // namespace tercet
