#include "sort/retraction_canceller.h"

namespace tercet {
namespace {

constexpr size_t kRemovedBlockCapacity = 128;

}  // namespace

RetractionCanceller::RetractionCanceller(MemoryBudget& budget, size_t word_count, bool keeps_unmatched, BlockSink keep,
                                         BlockSink remove, bool keeps_last_pair)
    : keeps_unmatched_(keeps_unmatched),
      keeps_last_pair_(keeps_last_pair),
      kept_(budget, word_count, get_block_capacity(word_count), std::move(keep)),
      removed_(budget, word_count, kRemovedBlockCapacity, std::move(remove)),
      kept_rows_(budget, kMaxBlockRowCount),
      record_(word_count) {}

size_t RetractionCanceller::get_memory_bytes(size_t word_count) {
  return get_block_bytes(word_count) + BlockBuilder::get_memory_bytes(word_count, kRemovedBlockCapacity) +
         kMaxBlockRowCount * sizeof(uint16_t);
}

void RetractionCanceller::add_block(BlockView& block) {
  const size_t sign_word = record_.size() - 1;
  std::vector<const Word*> words(record_.size());
  for (size_t word = 0; word < words.size(); ++word) words[word] = block.get_words(word);
  const Word* signs = words[sign_word];
  const auto is_in_group = [&](size_t row) {
    Word differences = 0;
    for (size_t word = 0; word < sign_word; ++word) differences |= words[word][row] ^ record_[word];
    return differences == 0;
  };
  const size_t row_count = block.get_row_count();
  size_t kept_count = 0;
  for (size_t row = 0; row < row_count;) {
    if (retraction_count_ == 0) {
      for (; row < row_count && signs[row] != 0; ++row) kept_rows_[kept_count++] = row;
      if (row == row_count) break;
      for (size_t word = 0; word < sign_word; ++word) record_[word] = words[word][row];
      retraction_count_ = 1;
      ++row;
    }
    for (; row < row_count && is_in_group(row); ++row) {
      insertion_count_ += signs[row];
      retraction_count_ += 1 - signs[row];
    }
    if (row == row_count) break;
    if (insertion_count_ != retraction_count_ || keeps_last_pair_) {
      kept_.append_rows(block, {kept_rows_.data(), std::exchange(kept_count, 0)});
    }
    close_group();
  }
  kept_.append_rows(block, {kept_rows_.data(), kept_count});
}

void RetractionCanceller::add_copies(std::span<const Word> record, uint64_t insertion_count,
                                     uint64_t retraction_count) {
  close_group();
  std::ranges::copy(record.first(record_.size()), record_.begin());
  insertion_count_ = insertion_count;
  retraction_count_ = retraction_count;
  close_group();
}

void RetractionCanceller::close_group() {
  const uint64_t pair_count = std::min(insertion_count_, retraction_count_);
  const uint64_t kept_pair_count = keeps_last_pair_ && pair_count > 0 && insertion_count_ == retraction_count_ ? 1 : 0;
  const uint64_t unmatched_count = std::exchange(retraction_count_, 0) - pair_count;
  record_.back() = 0;
  removed_.append_copies(record_, pair_count - kept_pair_count);
  kept_.append_copies(record_, kept_pair_count);
  (keeps_unmatched_ ? kept_ : removed_).append_copies(record_, unmatched_count);
  unmatched_.count += unmatched_count;
  if (unmatched_count > 0 && unmatched_.examples.size() < kMaxUnmatchedExampleCount &&
      !std::ranges::contains(unmatched_.examples, record_)) {
    unmatched_.examples.push_back(record_);
  }
  record_.back() = 1;
  removed_.append_copies(record_, pair_count - kept_pair_count);
  kept_.append_copies(record_, std::exchange(insertion_count_, 0) - pair_count + kept_pair_count);
}

UnmatchedRetractions RetractionCanceller::finish_records() {
  close_group();
  kept_.flush_rows();
  removed_.flush_rows();
  return unmatched_;
}

}  // namespace tercet
