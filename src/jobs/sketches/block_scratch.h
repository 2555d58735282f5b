#pragma once

#include <optional>

#include "record/filter.h"
#include "sketch/counter_table.h"

namespace tercet::statistics {

// Per-row arrays that one thread's groups share. A result is valid until its method's next call. Each form of a weight
// column is computed once per block, unless a pass has more than kWeightColumnCount such columns.
class BlockScratch {
 public:
  static constexpr size_t kWeightColumnCount = 3;

  BlockScratch(MemoryBudget& budget, size_t row_capacity);
  static size_t get_memory_bytes(size_t row_capacity) {
    return row_capacity * (2 * sizeof(uint16_t) + kWeightColumnCount * (2 * sizeof(uint32_t) + sizeof(int64_t)));
  }

  void start_block();
  WeightHalves split_weights(BlockView& block, uint32_t word);
  SignedWeights get_signed_weights(BlockView& block, size_t sign_word, std::optional<uint32_t> word);
  std::span<uint16_t> list_rows(std::span<const uint64_t> bitmap);

  Array<uint16_t> rejections;  // Of the current key.

 private:
  size_t row_capacity_;
  Array<uint16_t> rows_;
  Array<uint32_t> weight_halves_;
  Array<int64_t> products_;
  std::vector<std::pair<uint32_t, WeightHalves>> split_columns_;
  std::vector<std::pair<std::optional<uint32_t>, SignedWeights>> signed_columns_;
};

// A copy of a few rows of a block, so that keys are hashed only for those. A word is copied on first access.
class GatheredBlock final : public BlockView {
 public:
  // It holds at most one in this many rows of a block.
  static constexpr size_t kMinRowInterval = 4;

  GatheredBlock(MemoryBudget& budget, size_t word_count);
  static size_t get_memory_bytes(size_t word_count);

  // Selects the rows of `bitmap`. `source` must stay valid until the next call.
  void select_rows(BlockView& source, std::span<const uint64_t> bitmap);
  // Translates a bitmap of `row_count` of the selected rows to this block's. The result is valid until the next call.
  std::span<const uint64_t> translate_bitmap(std::span<const uint64_t> source_bitmap, size_t row_count);

  size_t get_row_count() const override { return row_count_; }
  const Word* get_words(size_t word) override;

  BlockScratch scratch;  // Of this block.

 private:
  size_t stride_;
  Array<Word> words_;
  Array<uint16_t> rows_;
  std::vector<bool> is_copied_;  // Per word.
  RowBitmap bitmap_{};
  BlockView* source_ = nullptr;
  size_t row_count_ = 0;
};

}  // namespace tercet::statistics
