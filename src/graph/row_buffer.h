#pragma once

#include <functional>

#include "base/spill_file.h"
#include "record/block.h"

namespace tercet {

using BlockConsumer = std::function<void(BlockView&)>;
// Passes its rows to the consumer, and can be called again.
using RowSource = std::function<void(const BlockConsumer&)>;

// Collects rows into blocks. Each row is two word sequences and a last word.
class RowBuffer final : public BlockView {
 public:
  // `consume` receives each full block, and the last one from flush_rows.
  RowBuffer(MemoryBudget& budget, size_t word_count, size_t memory_bytes, std::function<void(RowBuffer&)> consume)
      : capacity_(
            std::clamp(memory_bytes / sizeof(Word) / word_count / 8 * 8, size_t{8}, get_block_capacity(word_count))),
        words_(budget, word_count * capacity_),
        consume_(std::move(consume)) {}
  static constexpr size_t get_min_memory_bytes(size_t word_count) { return 8 * word_count * sizeof(Word); }

  void append_row(std::span<const Word> first, std::span<const Word> second, Word last) {
    const size_t stride = capacity_;
    Word* output = words_.data() + row_count_;
#pragma GCC unroll 4
    for (const Word word : first) *std::exchange(output, output + stride) = word;
    for (const Word word : second) *std::exchange(output, output + stride) = word;
    *output = last;
    if (++row_count_ == stride) flush_rows();
  }
  void flush_rows() {
    if (row_count_ > 0) consume_(*this);
    row_count_ = 0;
  }

  size_t get_row_count() const override { return row_count_; }
  const Word* get_words(size_t word) override { return words_.data() + word * capacity_; }
  size_t get_capacity() const { return capacity_; }
  size_t get_word_count() const { return words_.size() / capacity_; }

 private:
  size_t capacity_;
  size_t row_count_ = 0;
  Array<Word> words_;
  std::function<void(RowBuffer&)> consume_;
};

// What the graph algorithms need of their task.
struct GraphContext {
  MemoryBudget& budget;
  size_t width = 1;  // Words per device.
  uint64_t seed = 0;
  std::function<File()> create_spill_file;
  std::function<void(uint64_t size)> record_spilled_bytes;
  std::function<void()> check_cancelled;

  size_t get_row_word_count() const { return 2 * width + 1; }
};

// A sequence of (device, device, word) rows, of which all but the last page are in a spill file.
class RowFile {
 public:
  static constexpr size_t get_page_bytes(size_t width) {
    return std::max(16 * kKiB, RowBuffer::get_min_memory_bytes(2 * width + 1));
  }

  explicit RowFile(const GraphContext& context);
  RowFile(RowFile&&) = delete;

  void append_row(const Word* first, const Word* second, Word last) {
    buffer_.append_row({first, context_.width}, {second, context_.width}, last);
  }
  uint64_t get_row_count() const { return page_count_ * buffer_.get_capacity() + buffer_.get_row_count(); }
  // Passes the rows to `consume` in order. Charges one more page to the budget meanwhile.
  void visit_blocks(const BlockConsumer& consume);

 private:
  size_t get_page_word_count() const { return buffer_.get_capacity() * context_.get_row_word_count(); }
  void write_page();

  const GraphContext& context_;
  RowBuffer buffer_;
  SpillFile file_;
  uint64_t page_count_ = 0;
};

}  // namespace tercet
