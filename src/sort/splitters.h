// Splitters are ascending packed rows. Range r holds the rows that are at least splitter r - 1 and below splitter r.
#pragma once

#include "sort/external_sorter.h"
#include "sort/row_layout.h"

namespace tercet {

inline constexpr size_t kMaxRangeCount = size_t{1} << 16;

// Reads all `sample_count` records of `sample`, and returns the splitters that divide them evenly into `range_count`
// ranges, at most one per record. Each splitter keeps only the leading bits that separate it from the record before.
Array<Word> select_splitters(MemoryBudget& budget, const RowLayout& layout, ExternalSorter& sample,
                             uint64_t sample_count, size_t range_count);

// Returns, compressed, the splitters of `range_count` ranges that are unions of the ranges of `splitters`.
Bytes encode_splitters(MemoryBudget& budget, std::span<const Word> splitters, size_t stride, size_t range_count);

// Returns what select_splitters and encode_splitters together charge to their budget.
size_t get_splitter_selection_bytes(size_t stride, size_t range_count);

// Finds the ranges of rows. Thread-safe.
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
  // Classifies the rows at `indexes` by comparing whole rows.
  void classify_whole_rows(const Word* rows, std::span<const uint16_t> indexes, uint16_t* ranges) const;

  size_t stride_;
  size_t range_count_;
  Array<Word> splitters_;
  // The splitters' first windows, each reversed, as a complete binary tree in breadth-first order from node 1. The
  // left subtree has the larger ones.
  Array<Word> nodes_;
  // The leading words that decide the range of most rows, or 0 if searching them first would not pay.
  size_t prefix_word_count_ = 0;
  Array<Word> prefix_nodes_;  // The same tree, of the splitters' prefixes.
  // For each range: whether the splitter before it has a bit set after its prefix.
  Array<uint8_t> is_ambiguous_;
};

}  // namespace tercet
