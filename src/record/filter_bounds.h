// Derives from a filter the values of one word that it can select, for pruning by time and for the expiry check.
#pragma once

#include "record/block.h"

namespace tercet {

// For fixed values of the other words, a filter selects some ranges of the word's values. This describes those ranges
// for all values of the other words together. Each member can have more values than any row needs, but never fewer.
struct SelectedRanges {
  // Ascending. A value can be selected if an odd number of them are at or below it.
  std::vector<Word> boundaries{0};
  // The first value of each range that has a lower bound, and the last of each that has an upper bound. Unordered.
  std::vector<Word> first_values;
  std::vector<Word> last_values;
  bool has_column_comparison = false;  // The word is compared with another one. That adds no bound.

  // If no value can be selected, `minimum` exceeds `maximum`.
  WordBounds get_bounds() const;
};

// Throws kInvalidInput unless `where` is valid for `schema`. A bound on `end_time` counts as a first or last value
// of `start_time`, whose boundaries it limits as far as `word_bounds`, those of the dataset if known, allow.
// `word` may be kEndTimeWord.
SelectedRanges compute_selected_ranges(const Schema& schema, std::string_view where, size_t word,
                                       std::span<const WordBounds> word_bounds = {});
// Describes the conjunction of two filters.
SelectedRanges intersect_ranges(SelectedRanges left, const SelectedRanges& right);

}  // namespace tercet
