#pragma once

#include "sort/row_layout.h"

namespace tercet {

inline constexpr size_t kMaxRangeCount = size_t{1} << 16;

// A node of a SplitterTree divides the values of one row word into intervals.
struct SplitterNode {
  static constexpr size_t kKeyCount = 16;
  // A link's low 16 bits hold a node's index, with the index of its row word above them, or else a range.
  static constexpr int kWordShift = 16;
  static constexpr uint32_t kRangeFlag = uint32_t{1} << 31;
  // With kRangeFlag: the range is only a lower bound, and whole rows must be compared.
  static constexpr uint32_t kAmbiguousFlag = uint32_t{1} << 30;

  using Keys = std::array<Word, kKeyCount>;  // Ascending. Each is the first value of an interval.
  using Links = std::array<uint32_t, kKeyCount + 1>;
};

// Finds the ranges of rows, through a trie over their words whose levels are weight-balanced search trees. A row thus
// costs a few vector comparisons, however long the prefix that it shares with the splitters. Thread-safe.
class SplitterTree {
 public:
  // Throws kCorrupt unless `encoded_splitters` holds the splitters of `range_count` ranges.
  SplitterTree(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count);
  static size_t get_memory_bytes(size_t stride, size_t range_count);

  size_t get_range_count() const { return range_count_; }
  const Word* get_splitter(size_t index) const { return splitters_.data() + index * stride_; }
  // `row_count` must be at most kMaxBlockRowCount.
  void classify_rows(const Word* rows, size_t row_count, uint16_t* ranges) const;

 private:
  class Builder;

  size_t stride_;
  size_t range_count_;
  Array<Word> splitters_;
  Array<SplitterNode::Keys> keys_;  // By node; the root is node 0.
  Array<SplitterNode::Links> links_;
  Array<uint16_t> last_ranges_;  // By the range of an ambiguous link: the upper bound.
};

}  // namespace tercet
