#include "graph/page_store.h"

namespace tercet {

PageStore::PageStore(const GraphContext& context, size_t page_word_count, size_t memory_page_count)
    : context_(context),
      page_word_count_(page_word_count),
      memory_page_count_(memory_page_count),
      memory_pages_(context.budget, memory_page_count * page_word_count),
      free_pages_(context.budget, kMaxFreePageCount) {}

uint64_t PageStore::write_page(const Word* page) {
  if (free_page_count_ == 0 && page_count_ == memory_page_count_) file_ = SpillFile(context_.create_spill_file);
  const uint64_t page_index = free_page_count_ > 0 ? free_pages_[--free_page_count_] : page_count_++;
  if (page_index < memory_page_count_) {
    std::copy_n(page, page_word_count_, &memory_pages_[page_index * page_word_count_]);
  } else {
    const ByteSpan bytes = view_bytes(std::span(page, page_word_count_));
    file_.write_at((page_index - memory_page_count_) * bytes.size(), bytes);
    context_.record_spilled_bytes(bytes.size());
  }
  return page_index;
}

void PageStore::take_page(uint64_t page_index, Word* output) {
  context_.check_cancelled();
  if (page_index < memory_page_count_) {
    std::copy_n(&memory_pages_[page_index * page_word_count_], page_word_count_, output);
  } else {
    std::span words(output, page_word_count_);
    file_.read_at((page_index - memory_page_count_) * words.size_bytes(), view_mutable_bytes(words));
  }
  // The list fills only while the live pages shrink, so a page that it omits is rarely missed.
  if (free_page_count_ < kMaxFreePageCount) free_pages_[free_page_count_++] = page_index;
}

}  // namespace tercet
