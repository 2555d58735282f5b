#include "jobs/sketches/block_input.h"

#include <numeric>

#include "record/filter_kernels.h"

namespace tercet::statistics {
namespace {

// The extra cache lines avoid cache set conflicts between the arrays.
size_t get_stride(const Schema& schema) { return get_block_capacity(schema.get_word_count()) + 64; }

using RandomValues = std::array<uint32_t, kMaxBlockRowCount>;

// AES in counter mode. Each cipher block gives four values.
void generate_random_values(const CipherKey& key, RandomValues& values) {
  constexpr size_t kCount = kMaxBlockRowCount / 4;
  static constexpr auto kCounters = [] {
    std::array<Word, kCount> counters{};
    std::ranges::iota(counters, 0);
    return counters;
  }();
  const auto get_half = [&](size_t half) {
    return HashArrays{.codes = &values[2 * half * kCount], .low_codes = &values[(2 * half + 1) * kCount]};
  };
  compute_macs(key, std::array{KeyPart{.words = kCounters.data()}}, RowBitmap{}.data(), kCount,
               {get_half(0), get_half(1)});
}

}  // namespace

BlockInput::BlockInput(MemoryBudget& budget, const Schema& schema, const ScanParameters& parameters)
    : weights_(parameters.weights),
      sign_word_(schema.get_sign_word()),
      stride_(get_stride(schema)),
      halves_(budget, 2 * weights_.size() * stride_),
      signed_weights_(budget, weights_.size() * stride_),
      rarities_(budget, weights_.size() * stride_),
      filter_rows_(parameters.filters.size()) {}

size_t BlockInput::get_weight_bytes(const Schema& schema) {
  return get_stride(schema) * (2 * sizeof(uint32_t) + sizeof(Word) + 1);
}

void BlockInput::start_block(BlockView& block, ScanFilters& filters) {
  block_ = &block;
  row_count_ = block.get_row_count();
  insertions_ = {};
  match_word_range(block.get_words(sign_word_), divide_rounding_up(row_count_, 64), 1, 1, insertions_.data());
  for (size_t index = 0; index < filter_rows_.size(); ++index) {
    const size_t count = filters.count_rows(index);
    filter_rows_[index] = count > 0 ? RowSet{.bitmap = filters.get_bitmap(index), .count = count} : RowSet();
  }
  forms_.assign(weights_.size(), {});
}

WeightHalves BlockInput::get_weight_halves(size_t weight_index) {
  WeightHalves& halves = forms_[weight_index].halves;
  const std::optional<uint32_t> word = weights_[weight_index].word;
  if (!word || halves.low != nullptr) return halves;
  const Word* words = block_->get_words(*word);
  if (const Word zero_word = weights_[weight_index].zero_word; zero_word != 0) {
    Word* const magnitudes = &signed_weights_[weight_index * stride_];  // Unused until get_signed_weights.
    RowBitmap added_rows = insertions_;
    for (size_t row = 0; row < row_count_; ++row) {
      const bool is_negative = words[row] < zero_word;
      magnitudes[row] = is_negative ? zero_word - words[row] : words[row] - zero_word;
      added_rows[row / 64] ^= static_cast<uint64_t>(is_negative) << row % 64;
    }
    if (added_rows != insertions_) forms_[weight_index].added_rows = added_rows;
    words = magnitudes;
  }
  uint32_t* const low = &halves_[2 * weight_index * stride_];
  uint32_t* const high = narrow_words(words, 0, row_count_, low) ? low + stride_ : nullptr;
  if (high != nullptr) narrow_words(words, 32, row_count_, high);
  return halves = {.low = low, .high = high};
}

const RowBitmap& BlockInput::get_added_rows(size_t weight_index) {
  get_weight_halves(weight_index);
  const std::optional<RowBitmap>& added_rows = forms_[weight_index].added_rows;
  return added_rows ? *added_rows : insertions_;
}

const uint32_t* BlockInput::apply_weight_signs(size_t weight_index, const uint32_t* codes, uint32_t* buffer) {
  const RowBitmap& added_rows = get_added_rows(weight_index);
  if (&added_rows == &insertions_) return codes;
  for (size_t row = 0; row < row_count_; ++row)
    buffer[row] = (codes[row] & ~1U) | (has_row(added_rows.data(), row) ? 1 : 0);
  return buffer;
}

SignedWeights BlockInput::get_signed_weights(size_t weight_index) {
  SignedWeights& weights = forms_[weight_index].signed_weights;
  if (weights.words != nullptr) return weights;
  return weights = apply_signs(get_weight_halves(weight_index), get_added_rows(weight_index).data(), row_count_,
                               &signed_weights_[weight_index * stride_]);
}

const uint8_t* BlockInput::get_rarities(size_t weight_index) {
  if (const uint8_t* rarities = forms_[weight_index].rarities) return rarities;
  alignas(64) RandomValues random_values;
  generate_random_values(derive_cipher_key(random_seed_, random_stream_count_++), random_values);
  uint8_t* const rarities = &rarities_[weight_index * stride_];
  compute_rarities(random_values.data(), get_weight_halves(weight_index),
                   {get_added_rows(weight_index).data(), divide_rounding_up(row_count_, 64)}, rarities);
  return forms_[weight_index].rarities = rarities;
}

}  // namespace tercet::statistics
