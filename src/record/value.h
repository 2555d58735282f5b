// Conversion between a single value's words and its native, text or JSON form.
#pragma once

#include <bit>

#include "record/schema.h"

namespace tercet {

inline constexpr Word kTopBit = Word{1} << 63;

constexpr Word encode_i32(int32_t value) { return static_cast<uint32_t>(value) ^ 0x80000000U; }
constexpr int32_t decode_i32(Word word) { return static_cast<int32_t>(word ^ 0x80000000U); }
// Also for timestamps.
constexpr Word encode_i64(int64_t value) { return static_cast<Word>(value) ^ kTopBit; }
constexpr int64_t decode_i64(Word word) { return static_cast<int64_t>(word ^ kTopBit); }
constexpr std::array<Word, 2> encode_decimal128(Int128 value) {
  return {encode_i64(static_cast<int64_t>(value >> 64)), static_cast<Word>(value)};
}

constexpr Word encode_f64(double value) {
  if (value != value) return 0xFFF8000000000000;  // NOLINT(misc-redundant-expression): true for NaN.
  const Word bits = value == 0 ? 0 : std::bit_cast<Word>(value);
  return (bits & kTopBit) != 0 ? ~bits : bits | kTopBit;
}
constexpr double decode_f64(Word word) { return std::bit_cast<double>((word & kTopBit) != 0 ? word ^ kTopBit : ~word); }

// Writes the words of a bytes(N) or string(N) value, `stride` words apart. Returns false if `bytes` has the wrong
// length or, for a string, is not UTF-8.
bool encode_bytes(ColumnType type, std::string_view bytes, Word* words, size_t stride = 1);
// Appends the raw bytes of a bytes(N) or string(N) value.
void append_value_bytes(ColumnType type, std::span<const Word> words, std::string& output);

// Writes the `type.get_word_count()` words of `text`: a decimal number, an ISO 8601 time (UTC unless it has an
// offset) or Unix milliseconds, an address, hexadecimal digits for bytes(N), or UTF-8. Throws kInvalidInput naming the
// text and type.
void parse_value(ColumnType type, std::string_view text, std::span<Word> words);
// Like parse_value, for words that are `stride` apart, returning false instead of throwing.
bool try_parse_value(ColumnType type, std::string_view text, Word* words, size_t stride = 1);
// Like parse_value, for a JSON number or string.
void parse_json_value(ColumnType type, const Json& value, std::span<Word> words);
// Returns the accepted values for an error message, such as "an integer from 0 to 255".
std::string describe_type_values(ColumnType type);

// Appends the text that parse_value accepts.
void append_value_text(ColumnType type, std::span<const Word> words, std::string& output);
// Like append_value_text, for a kind other than bytes and string. `output` has room for kMaxScalarTextSize characters.
// Returns the end.
inline constexpr size_t kMaxScalarTextSize = 40;
char* write_scalar_text(TypeKind kind, const Word* words, char* output);
// Returns a JSON number for integers and finite f64 values, and otherwise the value's text.
Json format_json_value(ColumnType type, std::span<const Word> words);

}  // namespace tercet
