#pragma once

#include <functional>

#include "record/block.h"

namespace tercet {

// Selects the rows whose word `time_word` is at least `watermark`. The default selects every row.
struct TimeFilter {
  uint32_t time_word = 0;
  Word watermark = 0;
  bool is_inverted = false;  // Selects the other rows.

  bool selects_time(Word time) const { return (time < watermark) == is_inverted; }
  bool selects_all_rows() const { return watermark == 0 && !is_inverted; }
};

// Returns the word of the first timestamp column, by which records expire. An added column does not count.
std::optional<uint32_t> find_time_word(const Schema& schema);

inline constexpr WordBounds kEmptyBounds{~Word{0}, 0};

constexpr WordBounds merge_bounds(WordBounds left, WordBounds right) {
  return {std::min(left.minimum, right.minimum), std::max(left.maximum, right.maximum)};
}

// Packs rows into full blocks, in their order.
class BlockPacker {
 public:
  BlockPacker(MemoryBudget& budget, size_t word_count, TimeFilter filter, std::function<void(BlockView&)> consume)
      : block_(budget, word_count), filter_(filter), consume_(std::move(consume)) {}

  // Appends the rows in [`begin`, `end`) that pass the filter, and returns their number.
  size_t append_rows(BlockView& source, size_t begin, size_t end);
  // The same for all rows, except that a full block is consumed at once, ahead of any buffered rows.
  size_t append_unordered(BlockView& source);
  // Appends the rows in [`begin`, `end`) whatever their times.
  void copy_rows(BlockView& source, size_t begin, size_t end);
  // Consumes the buffered rows as a short block.
  void flush_rows();

 private:
  Block block_;
  TimeFilter filter_;
  std::function<void(BlockView&)> consume_;
};

}  // namespace tercet
