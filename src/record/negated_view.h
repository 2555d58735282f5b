#pragma once

#include "record/block.h"

namespace tercet {

// The records of `block`, whose sign is the last of `word_count` words, with the opposite signs.
class NegatedView final : public BlockView {
 public:
  NegatedView(BlockView& block, size_t word_count) : block_(block), sign_word_(word_count - 1) {
    const Word* signs = block.get_words(sign_word_);
    std::transform(signs, signs + block.get_row_count(), signs_.begin(), [](Word sign) { return sign ^ 1; });
  }

  size_t get_row_count() const override { return block_.get_row_count(); }
  const Word* get_words(size_t word) override { return word == sign_word_ ? signs_.data() : block_.get_words(word); }

 private:
  BlockView& block_;
  size_t sign_word_;
  alignas(64) std::array<Word, kMaxBlockRowCount> signs_{};
};

}  // namespace tercet
