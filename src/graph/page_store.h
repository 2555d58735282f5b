#pragma once

#include "graph/row_buffer.h"

namespace tercet {

// Pages of equal size, each written once and read once. The first `memory_page_count` live pages are in memory, and
// the others in one spill file. Pages that were read are reused, so the file is about as large as the live pages.
class PageStore {
 public:
  static constexpr size_t kMaxFreePageCount = 4096;
  static constexpr size_t kFixedMemoryBytes = kMaxFreePageCount * sizeof(uint64_t);

  PageStore(const GraphContext& context, size_t page_word_count, size_t memory_page_count);

  // Returns the index of the stored page.
  uint64_t write_page(const Word* page);
  // Copies the page to `output` and frees it.
  void take_page(uint64_t page_index, Word* output);

 private:
  const GraphContext& context_;
  size_t page_word_count_;
  size_t memory_page_count_;
  Array<Word> memory_pages_;
  SpillFile file_;
  uint64_t page_count_ = 0;
  Array<uint64_t> free_pages_;
  size_t free_page_count_ = 0;
};

}  // namespace tercet
