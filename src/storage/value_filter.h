// A *value filter* is a Bloom filter of the triples (word, value, scope) of some frames, where the *scope* is the first
// row of a block or piece. The word and value select a page, so one read answers a lookup for every scope.
#pragma once

#include "record/block.h"

namespace tercet::segment_format {

// The high word of every IPv4 address has this value, so it is neither inserted nor looked up.
inline constexpr Word kUnfilteredValue = 0;

struct FilterScope {
  uint64_t first_row = 0;
  bool is_block = false;
};

class ValueFilterBuilder {
 public:
  // `capacity` is the number of triples.
  ValueFilterBuilder(MemoryBudget& budget, size_t capacity);
  static size_t get_memory_bytes(size_t capacity);

  size_t get_free_count() const { return hashes_.size() - count_; }
  bool is_half_full() const { return 2 * count_ > hashes_.size(); }
  // `values` has at most get_free_count elements.
  void add_values(size_t word, std::span<const Word> values, FilterScope scope);
  // Returns the content of the filter's pages, and starts the next filter.
  Bytes finish_filter();

 private:
  Array<uint64_t> hashes_;
  size_t count_ = 0;
  Array<uint64_t> recent_hashes_;  // A direct-mapped cache, which drops most repetitions.
};

size_t find_filter_page(size_t word, Word value, size_t page_count);
// `page` is the content of the page that find_filter_page selects.
bool may_page_contain_value(ByteSpan page, size_t word, Word value, FilterScope scope);

}  // namespace tercet::segment_format
