#pragma once

#include "record/block.h"

namespace tercet {

// Finds the ranges of packed rows. Thread-safe.
//
// It is a trie over the rows' words. A node divides the values of one word into equal buckets, fitted to the splitters
// that its rows have yet to be compared with. Uniform keys take one step, and a tie costs one step per word.
class SplitterTree {
 public:
  // Throws kCorrupt unless `encoded_splitters` holds the splitters of `range_count` ranges.
  SplitterTree(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count);
  static size_t get_memory_bytes(size_t stride, size_t range_count);

  size_t get_range_count() const { return range_count_; }
  const Word* get_splitter(size_t index) const { return splitters_.data() + index * stride_; }
  // `row_count` must be at most kMaxBlockRowCount.
  void classify_rows(const Word* rows, size_t row_count, uint32_t* ranges) const;

 private:
  size_t stride_;
  size_t range_count_;
  Array<Word> splitters_;
  // The link to the root, then each node followed by its buckets' links. A link is a node's index here, or a range.
  Array<uint32_t> links_;
};

}  // namespace tercet
