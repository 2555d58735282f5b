#pragma once

#include "planning/plan.h"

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

}  // namespace tercet
