#pragma once

#include "planning/plan.h"
#include "record/value.h"

namespace tercet {

// Returns bounds that hold for each word of a column: the summary's, or without one the type's.
inline std::vector<WordBounds> get_column_bounds(const DatasetProfile& dataset, size_t column) {
  const std::vector<uint8_t> bit_counts = dataset.schema.list_word_bit_counts();
  std::vector<WordBounds> bounds;
  for (const uint32_t word : dataset.schema.list_words(column)) {
    bounds.push_back(dataset.summary.bounds.empty() ? WordBounds{0, ~Word{0} >> (64 - bit_counts[word])}
                                                    : dataset.summary.bounds[word]);
  }
  return bounds;
}

struct IntegerBounds {
  Word zero_word = 0;  // The encoding of 0 in the column's type.
  Word max_magnitude = 0;
  bool may_be_negative = false;
};

// Returns nothing unless the column has a signed or unsigned integer type.
inline std::optional<IntegerBounds> find_integer_bounds(const DatasetProfile& dataset, size_t column) {
  const ColumnType type = dataset.schema.columns[column].type;
  const Word zero_word = type.kind == TypeKind::kI32 ? encode_i32(0) : type.kind == TypeKind::kI64 ? encode_i64(0) : 0;
  if (!type.is_unsigned() && zero_word == 0) return std::nullopt;
  const WordBounds bounds = get_column_bounds(dataset, column)[0];
  return IntegerBounds{
      zero_word,
      std::max(std::max(bounds.maximum, zero_word) - zero_word, zero_word - std::min(bounds.minimum, zero_word)),
      bounds.minimum < zero_word};
}

}  // namespace tercet
