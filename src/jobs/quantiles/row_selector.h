#pragma once

#include <functional>
#include <optional>

#include "record/block.h"

namespace tercet {

// Rows of one series.
struct SeriesRows {
  std::vector<const Word*> values;  // One array per word.
  const uint64_t* weights = nullptr;
  size_t row_count = 0;
};

// Presents the selected rows of a block's column, as codes (see histogram_kernels.h) or as words. Consecutive
// selections of one column share its encoding.
class RowSelector {
 public:
  // `scratch` has one more word than the columns, and must outlive the selector.
  RowSelector(MemoryBudget& budget, Block& scratch, size_t word_count, size_t sign_word);
  static size_t get_memory_bytes();

  void start_block(BlockView& block);
  // `bitmap` has `row_count` bits set, and must stay valid until the next call.
  void select_rows(size_t first_word, std::span<const uint64_t> bitmap, size_t row_count);

  // Of the column's first word in the whole block.
  WordBounds get_bounds() const { return block_->get_bounds(first_word_); }
  // Returns the codes of a column of one word. They are valid until the next call.
  std::span<const uint32_t> get_codes(Word base);
  // Replaces those `codes` with the ones that have an offset of at least `first`, which number `row_count`.
  std::span<const uint32_t> keep_codes_from(std::span<const uint32_t> codes, Word first, size_t row_count);

  // Divides the selected rows by `thresholds`, ascending values of the column's word count. For each range, in
  // descending order, selects its rows and calls `visit(range, weight)`. Range 0 is below the first threshold. Leaves
  // no row selected.
  void visit_ranges(std::span<const Word> thresholds, const std::function<void(size_t range, uint64_t weight)>& visit);

  // The results of these methods are valid until the next call of any of them.
  const SeriesRows& gather_rows();
  // Returns the rows of `codes` with an offset in [first, last], which number `row_count`.
  const SeriesRows& decode_range(std::span<const uint32_t> codes, Word first, Word last, size_t row_count);

 private:
  Block& scratch_;
  size_t sign_word_;
  Array<uint32_t> block_codes_;
  Array<uint32_t> selected_codes_;
  Array<uint32_t> range_codes_;
  Array<uint16_t> row_indexes_;
  SeriesRows rows_;
  BlockView* block_ = nullptr;
  Word code_base_ = 0;
  std::optional<size_t> encoded_word_;  // The one in block_codes_.
  size_t first_word_ = 0;
  std::span<const uint64_t> bitmap_;
  size_t row_count_ = 0;
};

}  // namespace tercet
