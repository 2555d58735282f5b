// A dataset's *sort key* lists the columns by which the rows of each new segment are ordered. No result depends on it.
#pragma once

#include <compare>

#include "record/schema.h"

namespace tercet {

// Column indexes. Empty for no order.
using SortKey = std::vector<uint32_t>;

// Returns the 5-tuple if `schema` starts with the columns of `flow`, and otherwise no column.
SortKey get_default_sort_key(const Schema& schema);
// Throws kInvalidInput if one of `names` is unknown or repeated.
SortKey parse_sort_key(const Schema& schema, std::span<const std::string> names);
std::vector<std::string> list_sort_key_names(const Schema& schema, const SortKey& key);
std::vector<uint32_t> list_sort_key_words(const Schema& schema, const SortKey& key);

// Returns all words of a record in the order in which they are compared: `key_words`, then the others, ascending.
std::vector<uint32_t> list_order_words(std::span<const uint32_t> key_words, size_t word_count);
// Returns the `sort_key_id` of the segments that are ordered by `key_words`. It is 0 only for an empty key.
uint32_t hash_sort_key(std::span<const uint32_t> key_words);

// The rows between two prefixes of their words in the order of list_order_words. Both bounds are inclusive, so an
// empty one excludes nothing.
struct SortKeyRange {
  std::vector<Word> first;
  std::vector<Word> last;

  bool is_unbounded() const { return first.empty() && last.empty(); }
};

// Compares the first `word_count` words of a row, in its order, with those of `bound`, as far as both have words.
std::strong_ordering compare_with_bound(auto get_word, size_t word_count, std::span<const Word> bound) {
  for (size_t index = 0; index < std::min(word_count, bound.size()); ++index) {
    if (const Word word = get_word(index); word != bound[index]) return word <=> bound[index];
  }
  return std::strong_ordering::equal;
}

}  // namespace tercet
