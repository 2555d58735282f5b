// Positions of literals among the values of a column type, for comparisons with literals that the type cannot hold.
#pragma once

#include "record/schema.h"

namespace tercet {

// A position in the order of a column: the words of the first value at or after it. nullopt is past every value.
using Boundary = std::optional<std::vector<Word>>;

// The values in [begin, end).
struct ValueRange {
  Boundary begin;
  Boundary end;
};

// Returns the number of `boundaries`, ascending values of `word_count` words each, that are at or below the value
// whose words `get_word(offset)` returns.
template <class GetWord>
size_t count_boundaries(std::span<const Word> boundaries, size_t word_count, GetWord get_word) {
  if (boundaries.empty()) return 0;
  const auto is_at_or_below = [&](size_t index) {
    const Word* boundary = &boundaries[index * word_count];
    size_t offset = 0;
    while (offset + 1 < word_count && boundary[offset] == get_word(offset)) ++offset;
    return boundary[offset] <= get_word(offset);
  };
  size_t first = 0;
  for (size_t length = boundaries.size() / word_count; length > 1; length -= length / 2) {
    first += is_at_or_below(first + length / 2) * (length / 2);
  }
  return first + is_at_or_below(first);
}

// A decimal number: `digits` * 10^`exponent`.
struct Decimal {
  bool is_negative = false;
  std::string digits;  // Without leading or trailing zeros; empty for 0.
  int64_t exponent = 0;
};

// Parses text such as "-12", "99.9" or "1e6" without rounding.
std::optional<Decimal> parse_decimal(std::string_view text);

// Returns whether `text` is not `value` printed with as many digits, so that the double has lost some of them.
bool is_rounded(std::string_view text, double value);

// Returns the boundary directly after `value`.
Boundary compute_successor(std::vector<Word> value);

// Returns the values that equal the literal `text`. If the type cannot hold the literal (70000 for u16, 1.5 for an
// integer, a string that is too long), the range is empty and lies where the literal would sort.
// Throws kInvalidInput if `text` is not a literal of that type.
ValueRange locate_literal(ColumnType type, std::string_view text);

// Like locate_literal, for a protocol name, a hexadecimal number or an IPv4 `exporter_id`. Returns nullopt for
// any other `text`.
std::optional<ValueRange> try_locate_code(const Column& column, std::string_view text);

// Returns the addresses of an ip or ipv4 column within a prefix such as "10.0.0.0/8", in the prefix's family only.
std::vector<ValueRange> locate_prefix(ColumnType type, std::string_view text);

}  // namespace tercet
