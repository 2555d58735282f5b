#include "record/boundary_matcher.h"

#include "record/filter_kernels.h"
#include "record/literal.h"

namespace tercet {

RowBitmap match_at_least(BlockView& block, size_t first_word, std::span<const Word> boundary,
                         std::span<const uint64_t> rows) {
  RowBitmap result{};
  RowBitmap equal_rows{};
  std::ranges::copy(rows, equal_rows.begin());
  // Any value is at least trailing zeros.
  while (!boundary.empty() && boundary.back() == 0) boundary = boundary.first(boundary.size() - 1);
  for (size_t offset = 0; offset < boundary.size(); ++offset) {
    const auto [minimum, maximum] = block.get_bounds(first_word + offset);
    if (boundary[offset] > maximum) return result;
    if (boundary[offset] < minimum) break;
    if (minimum == maximum) continue;
    if (!compare_words(block.get_words(first_word + offset), rows.size(), boundary[offset], equal_rows.data(),
                       result.data())) {
      return result;
    }
  }
  for (size_t group = 0; group < result.size(); ++group) result[group] |= equal_rows[group];
  return result;
}

LargeSetMatcher::LargeSetMatcher(std::span<const Word> boundaries, size_t word_count)
    : boundaries_(boundaries),
      word_count_(word_count),
      cell_count_(get_memory_bytes(boundaries.size() / word_count)),
      least_word_(boundaries[0]) {
  while ((boundaries[boundaries.size() - word_count] - least_word_) >> shift_ >= cell_count_ - 2) ++shift_;
  cells_.reserve(cell_count_);
  Cell cell = kOutside;  // Of the values from the last boundary to the next one.
  for (size_t offset = 0; offset < boundaries.size(); offset += word_count) {
    const size_t index = get_cell_index(boundaries[offset]);
    cells_.resize(index + 1, cell);
    cell = cell == kOutside ? kInside : kOutside;
    const bool is_single_value = shift_ == 0 && word_count == 1;
    cells_[index] = is_single_value ? cell : kUndecided;
  }
  cells_.resize(cell_count_, cell);
}

void LargeSetMatcher::match_rows(BlockView& block, size_t first_word, RowBitmap& result) const {
  const Word* const words = block.get_words(first_word);
  for (size_t first_row = 0, row_count = block.get_row_count(); first_row < row_count; first_row += 64) {
    uint64_t bits = 0;
    for (size_t row = std::min(first_row + 64, row_count); row-- > first_row;) {
      uint64_t bit = cells_[get_cell_index(words[row])];
      if (bit == kUndecided) [[unlikely]] {
        bit = count_boundaries(
                  boundaries_, word_count_,
                  [&](size_t offset) { return offset == 0 ? words[row] : block.get_words(first_word + offset)[row]; }) %
              2;
      }
      bits = 2 * bits + bit;
    }
    result[first_row / 64] = bits;
  }
}

}  // namespace tercet
