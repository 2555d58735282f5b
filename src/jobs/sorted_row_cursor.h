#pragma once

#include <algorithm>

#include "sort/external_sorter.h"

namespace tercet {

// Reads a sorter's records in groups that share their leading words.
class SortedRowCursor {
 public:
  SortedRowCursor(ExternalSorter& sorter, size_t word_count) : sorter_(&sorter), words_(word_count), row_(word_count) {}

  // Calls `visit` with the remaining words of each record, until one does not start with `prefix`.
  template <class Visit>
  void visit_rows(std::initializer_list<Word> prefix, Visit visit) {
    for (; row_index_ < row_count_ || read_block(); ++row_index_) {
      for (size_t word = 0; word < row_.size(); ++word) row_[word] = words_[word][row_index_];
      if (!std::equal(prefix.begin(), prefix.end(), row_.begin(), std::equal_to())) return;
      visit(std::span<const Word>(row_).subspan(prefix.size()));
    }
  }

 private:
  bool read_block() {
    BlockView* block = sorter_ != nullptr ? sorter_->read_next_block() : nullptr;
    if (block == nullptr) {
      sorter_ = nullptr;
      return false;
    }
    for (size_t word = 0; word < words_.size(); ++word) words_[word] = block->get_words(word);
    row_index_ = 0;
    row_count_ = block->get_row_count();
    return true;
  }

  ExternalSorter* sorter_;  // Null after the last block.
  std::vector<const Word*> words_;
  std::vector<Word> row_;
  size_t row_index_ = 0;
  size_t row_count_ = 0;
};

}  // namespace tercet
