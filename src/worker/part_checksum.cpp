#include "worker/part_checksum.h"

#include <numeric>

#include "base/failpoint.h"
#include "record/checksum.h"

namespace tercet {

ChecksummingEncoder::ChecksummingEncoder(std::unique_ptr<SegmentEncoder> encoder, size_t word_count, uint64_t& checksum)
    : encoder_(std::move(encoder)), source_words_(word_count), rows_(word_count + 1), checksum_(checksum) {
  std::ranges::iota(source_words_, 0);
  if (evaluate_failpoint("bug.alter_part_rows")) source_words_[0] = 1;
}

void ChecksummingEncoder::append_block(BlockView& block) {
  std::array<Word, 512> row_indexes;
  rows_.set_words(source_words_.size(), row_indexes.data());
  for (size_t first_row = 0; first_row < block.get_row_count(); first_row += row_indexes.size()) {
    const size_t row_count = std::min(row_indexes.size(), block.get_row_count() - first_row);
    std::ranges::iota(row_indexes, row_count_);
    row_count_ += row_count;
    rows_.project_block(block, source_words_, first_row, row_count);
    checksum_ += compute_multiset_checksum(rows_, source_words_.size() + 1);
  }
  rows_.project_block(block, source_words_);
  encoder_->append_block(rows_);
}

}  // namespace tercet
