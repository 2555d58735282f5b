#pragma once

#include <algorithm>
#include <bit>

#include "base/memory.h"
#include "record/schema.h"

namespace tercet {

inline constexpr size_t kMaxBlockRowCount = 4096;

// Returns the row capacity of a block: a power of two from 128 up, such that its words take at most 512 KiB.
constexpr size_t get_block_capacity(size_t word_count) {
  return std::clamp<size_t>(std::bit_floor(512 * kKiB / sizeof(Word) / word_count), 128, kMaxBlockRowCount);
}

struct WordBounds {
  Word minimum = 0;
  Word maximum = ~Word{0};
};

// Read access to a block of records, stored as one array per word.
class BlockView {
 public:
  virtual ~BlockView() = default;
  virtual size_t get_row_count() const = 0;
  // Returns word `word` of every row. The array is 64-byte aligned and readable up to the block's capacity. A stored
  // block reads, verifies and decodes a word on first access.
  virtual const Word* get_words(size_t word) = 0;
  // Returns bounds that hold for every row, without decoding. They need not be tight.
  virtual WordBounds get_bounds(size_t /*word*/) const { return {}; }
  // Returns false only if no row has `value` in `word`, without decoding.
  virtual bool may_contain_value(size_t /*word*/, Word /*value*/) const { return true; }
};

// A block that owns its words.
class Block final : public BlockView {
 public:
  Block(MemoryBudget& budget, size_t word_count)
      : word_count_(word_count), capacity_(get_block_capacity(word_count)), words_(budget, word_count * get_stride()) {}

  size_t get_row_count() const override { return row_count_; }
  const Word* get_words(size_t word) override { return get_mutable_words(word); }
  Word* get_mutable_words(size_t word) { return words_.data() + word * get_stride(); }
  void set_row_count(size_t row_count) { row_count_ = row_count; }
  size_t get_word_count() const { return word_count_; }
  size_t get_capacity() const { return capacity_; }
  // Returns the distance between consecutive words of a row. The extra cache line avoids cache set conflicts.
  size_t get_stride() const { return capacity_ + 8; }

 private:
  size_t word_count_;
  size_t capacity_;
  size_t row_count_ = 0;
  Array<Word> words_;
};

}  // namespace tercet
