#include "jobs/sketches/block_scratch.h"

#include "record/filter_kernels.h"
#include "sketch/kernels.h"

namespace tercet::statistics {
namespace {

// Returns the value of `key` in `columns`. A missing one is `compute(index)`, and replaces the last if all are in use.
template <class Key, class Value>
Value find_or_compute(std::vector<std::pair<Key, Value>>& columns, Key key, auto compute) {
  const auto found = std::ranges::find(columns, key, &std::pair<Key, Value>::first);
  if (found != columns.end()) return found->second;
  if (columns.size() == BlockScratch::kWeightColumnCount) columns.pop_back();
  return columns.emplace_back(key, compute(columns.size())).second;
}

// Kernels read whole groups of 64 rows.
size_t get_gathered_capacity(size_t word_count) {
  return std::max<size_t>(get_block_capacity(word_count) / GatheredBlock::kMinRowInterval, 64);
}

// The extra cache line avoids cache set conflicts.
size_t get_gathered_stride(size_t word_count) { return get_gathered_capacity(word_count) + 8; }

}  // namespace

BlockScratch::BlockScratch(MemoryBudget& budget, size_t row_capacity)
    : rejections(budget, row_capacity),
      row_capacity_(row_capacity),
      rows_(budget, row_capacity_),
      weight_halves_(budget, 2 * kWeightColumnCount * row_capacity_),
      products_(budget, kWeightColumnCount * row_capacity_) {}

void BlockScratch::start_block() {
  split_columns_.clear();
  signed_columns_.clear();
}

std::span<uint16_t> BlockScratch::list_rows(std::span<const uint64_t> bitmap) {
  return {rows_.data(), list_set_bits(bitmap.data(), bitmap.size(), rows_.data())};
}

WeightHalves BlockScratch::split_weights(BlockView& block, uint32_t word) {
  return find_or_compute(split_columns_, word, [&](size_t index) {
    uint32_t* low = &weight_halves_[2 * index * row_capacity_];
    uint32_t* high = narrow_words(block.get_words(word), 0, block.get_row_count(), low) ? low + row_capacity_ : nullptr;
    if (high != nullptr) narrow_words(block.get_words(word), 32, block.get_row_count(), high);
    return WeightHalves{low, high};
  });
}

SignedWeights BlockScratch::get_signed_weights(BlockView& block, size_t sign_word, std::optional<uint32_t> word) {
  return find_or_compute(signed_columns_, word, [&](size_t index) {
    const Word* signs = block.get_words(sign_word);
    const Word* weights = word ? block.get_words(*word) : nullptr;
    int64_t* products = &products_[index * row_capacity_];
    return SignedWeights{signs, weights,
                         apply_signs(signs, weights, block.get_row_count(), products) ? products : nullptr};
  });
}

GatheredBlock::GatheredBlock(MemoryBudget& budget, size_t word_count)
    : scratch(budget, get_gathered_capacity(word_count)),
      stride_(get_gathered_stride(word_count)),
      words_(budget, word_count * stride_),
      rows_(budget, stride_),
      is_copied_(word_count) {}

size_t GatheredBlock::get_memory_bytes(size_t word_count) {
  return BlockScratch::get_memory_bytes(get_gathered_capacity(word_count)) +
         get_gathered_stride(word_count) * (word_count * sizeof(Word) + sizeof(uint16_t));
}

void GatheredBlock::select_rows(BlockView& source, std::span<const uint64_t> bitmap) {
  source_ = &source;
  row_count_ = list_set_bits(bitmap.data(), bitmap.size(), rows_.data());
  is_copied_.assign(is_copied_.size(), false);
  scratch.start_block();
}

std::span<const uint64_t> GatheredBlock::translate_bitmap(std::span<const uint64_t> source_bitmap, size_t row_count) {
  const size_t group_count = divide_rounding_up(row_count_, 64);
  for (size_t group = 0; group < group_count; ++group) {
    const size_t size = std::min<size_t>(64, row_count_ - 64 * group);
    uint64_t bits = row_count == row_count_ ? ~uint64_t{0} >> (64 - size) : 0;
    for (size_t index = 0; row_count < row_count_ && index < size; ++index) {
      const size_t row = rows_[64 * group + index];
      bits |= (source_bitmap[row / 64] >> (row % 64) & 1) << index;
    }
    bitmap_[group] = bits;
  }
  return {bitmap_.data(), group_count};
}

const Word* GatheredBlock::get_words(size_t word) {
  Word* const words = &words_[word * stride_];
  if (!is_copied_[word]) gather_words(source_->get_words(word), {rows_.data(), row_count_}, words);
  is_copied_[word] = true;
  return words;
}

}  // namespace tercet::statistics
