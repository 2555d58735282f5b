#include "jobs/quantiles/row_selector.h"

#include "jobs/quantiles/histogram_kernels.h"
#include "record/boundary_matcher.h"
#include "record/filter_kernels.h"

namespace tercet {

RowSelector::RowSelector(MemoryBudget& budget, Block& scratch, size_t word_count, size_t sign_word)
    : scratch_(scratch),
      sign_word_(sign_word),
      block_codes_(budget, kMaxBlockRowCount),
      selected_codes_(budget, kMaxBlockRowCount),
      range_codes_(budget, kMaxBlockRowCount),
      row_indexes_(budget, kMaxBlockRowCount),
      rows_{std::vector<const Word*>(word_count), scratch.get_words(word_count)} {}

size_t RowSelector::get_memory_bytes() { return kMaxBlockRowCount * (3 * sizeof(uint32_t) + sizeof(uint16_t)); }

void RowSelector::start_block(BlockView& block) {
  block_ = &block;
  encoded_word_.reset();
}

void RowSelector::select_rows(size_t first_word, std::span<const uint64_t> bitmap, size_t row_count) {
  first_word_ = first_word;
  bitmap_ = bitmap;
  row_count_ = row_count;
}

std::span<const uint32_t> RowSelector::get_codes(Word base) {
  if (std::exchange(encoded_word_, first_word_) != first_word_ || code_base_ != base) {
    code_base_ = base;
    encode_rows(block_->get_words(first_word_), block_->get_words(sign_word_), block_->get_row_count(), code_base_,
                block_codes_.data());
  }
  if (row_count_ == block_->get_row_count()) return {block_codes_.data(), row_count_};
  return {selected_codes_.data(),
          compress_values(block_codes_.data(), bitmap_.data(), bitmap_.size(), selected_codes_.data())};
}

std::span<const uint32_t> RowSelector::keep_codes_from(std::span<const uint32_t> codes, Word first, size_t row_count) {
  select_code_range(codes.data(), codes.size(), first, kMaxCodeOffset, selected_codes_.data());
  return {selected_codes_.data(), row_count};
}

void RowSelector::visit_ranges(std::span<const Word> thresholds,
                               const std::function<void(size_t range, uint64_t weight)>& visit) {
  const size_t word_count = rows_.values.size();
  const size_t group_count = bitmap_.size();
  RowBitmap insertions{};
  match_word_range(block_->get_words(sign_word_), group_count, 1, 1, insertions.data());
  RowBitmap remaining_rows{};
  std::ranges::copy(bitmap_, remaining_rows.begin());
  for (size_t range = thresholds.size() / word_count + 1; range-- > 0;) {
    const RowBitmap rows =
        range == 0 ? remaining_rows
                   : match_at_least(*block_, first_word_, thresholds.subspan((range - 1) * word_count, word_count),
                                    {remaining_rows.data(), group_count});
    intersect_bitmaps(remaining_rows.data(), rows.data(), true, group_count, remaining_rows.data());
    RowBitmap inserted_rows;
    intersect_bitmaps(rows.data(), insertions.data(), false, group_count, inserted_rows.data());
    const size_t insertion_count = count_set_bits(inserted_rows.data(), group_count);
    select_rows(first_word_, {rows.data(), group_count}, count_set_bits(rows.data(), group_count));
    visit(range, insertion_count * kInsertionWeight + (row_count_ - insertion_count) * kRetractionWeight);
  }
  select_rows(first_word_, {}, 0);
}

const SeriesRows& RowSelector::gather_rows() {
  const bool has_every_row = row_count_ == block_->get_row_count();
  if (!has_every_row) list_set_bits(bitmap_.data(), bitmap_.size(), row_indexes_.data());
  const auto select_words = [&](size_t word, Word* output) -> const Word* {
    if (has_every_row) return block_->get_words(word);
    gather_words(block_->get_words(word), {row_indexes_.data(), row_count_}, output);
    return output;
  };
  const size_t word_count = rows_.values.size();
  for (size_t word = 0; word < word_count; ++word) {
    rows_.values[word] = select_words(first_word_ + word, scratch_.get_mutable_words(word));
  }
  uint64_t* const weights = scratch_.get_mutable_words(word_count);
  convert_signs_to_weights(select_words(sign_word_, weights), row_count_, weights);
  rows_.row_count = row_count_;
  return rows_;
}

const SeriesRows& RowSelector::decode_range(std::span<const uint32_t> codes, Word first, Word last, size_t row_count) {
  select_code_range(codes.data(), codes.size(), first, last, range_codes_.data());
  decode_rows(range_codes_.data(), row_count, code_base_, scratch_.get_mutable_words(0), scratch_.get_mutable_words(1));
  rows_.values[0] = scratch_.get_words(0);
  rows_.row_count = row_count;
  return rows_;
}

}  // namespace tercet
