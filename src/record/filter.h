#pragma once

#include <array>
#include <memory>

#include "record/block.h"

namespace tercet {

inline constexpr size_t kMaxFilterBytes = 128 * kKiB;
inline constexpr size_t kMaxExpandedFilterBytes = 8 * kMiB;  // With the address sets of filter_lookups.h.
inline constexpr size_t kMaxFilterDepth = 64;
inline constexpr size_t kMaxFilterPredicateCount = 1024;

// One bit per row of a block, least significant first.
using RowBitmap = std::array<uint64_t, kMaxBlockRowCount / 64>;

// Throws kInvalidInput, with the position and cause, unless `where` is valid for `schema`.
void validate_filter(const Schema& schema, std::string_view where);

// Evaluates many `where` expressions over one block at a time, each distinct subexpression at most once and only
// on demand. A comparison that the block's bounds decide decodes nothing. An empty expression selects every row.
// Not thread-safe.
class FilterSet {
 public:
  FilterSet(MemoryBudget& budget, const Schema& schema, std::span<const std::string> expressions);
  // Shares the parsed expressions and lookup tables of `other`, which another thread may be using.
  FilterSet(MemoryBudget& budget, const FilterSet& other);
  FilterSet(FilterSet&&) noexcept;
  ~FilterSet();
  // Returns what the constructor charges to its budget.
  static size_t get_memory_bytes(const Schema& schema, std::span<const std::string> expressions);

  // Returns the pairs (word, value) for which start_block may call may_contain_value: those of tests for equality.
  std::vector<std::pair<uint32_t, Word>> list_tested_values() const;

  // Discards the previous block's results. `block` must stay valid until the next call.
  void start_block(BlockView& block);
  // Returns false if the block's bounds show that the filter selects no row. Decodes nothing.
  bool can_select_rows(size_t filter_index) const;
  // Sets `is_needed[word]` to 1 for each word that the filter may decode in this block. Decodes nothing.
  void mark_needed_words(size_t filter_index, std::span<uint8_t> is_needed);
  // Returns one bit per row, least significant first. Bits past the row count are 0. Valid until start_block.
  std::span<const uint64_t> get_bitmap(size_t filter_index);
  // Returns the number of selected rows.
  size_t count_rows(size_t filter_index);
  // Returns the ascending indexes of the selected rows, padded for vector reads. Valid until the next call of
  // select_rows or start_block.
  std::span<const uint16_t> select_rows(size_t filter_index);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Copies `words[rows[i]]` to `output[i]`. May write kArrayPaddingBytes past the end. `output` may equal
// `words` if `rows` ascend.
void gather_words(const Word* words, std::span<const uint16_t> rows, Word* output);

}  // namespace tercet
