#include "record/checksum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "record/checksum.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {

// A bijection of `hashes` for fixed `words`, and the reverse, so that rows that differ in one word never collide.
HWY_INLINE WordVector absorb_words(WordVector hashes, WordVector words) {
  const WordVector product = hn::Mul(hn::Xor(hashes, words), hn::Set(kWordTag, 0xBF58476D1CE4E5B9));
  return hn::Xor(product, hn::ShiftRight<29>(product));
}

// Also stores the hashes in `row_hashes`, unless that is null.
uint64_t sum_row_hashes(BlockView& block, size_t word_count, bool mixes_each_word, Word* row_hashes) {
  // Independent vectors hide the multiplication's latency.
  constexpr size_t kVectorCount = 8;
  std::vector<const Word*> words(word_count);
  for (size_t word = 0; word < word_count; ++word) words[word] = block.get_words(word);
  const size_t row_count = block.get_row_count();
  const WordVector seed = hn::Set(kWordTag, 0x9E3779B97F4A7C15);
  WordVector sums = hn::Zero(kWordTag);
  const auto add_rows = [&](size_t first_row, auto vector_count, auto load) HWY_ATTR {
    std::array<WordVector, vector_count> hashes;
    hashes.fill(seed);
    for (const Word* values : words) {
      TERCET_UNROLL(8)
      for (size_t index = 0; index < vector_count; ++index) {
        hashes[index] = absorb_words(hashes[index], load(values + first_row + index * kLaneCount));
      }
      if (!mixes_each_word) continue;
      TERCET_UNROLL(8)
      for (WordVector& hash : hashes) hash = absorb_words(absorb_words(hash, seed), seed);
    }
    TERCET_UNROLL(8)
    for (size_t index = 0; index < vector_count; ++index) {
      const WordVector hash = absorb_words(absorb_words(hashes[index], seed), seed);
      const size_t lane_count = std::min(row_count - first_row, kLaneCount);
      sums = hn::MaskedAddOr(sums, hn::FirstN(kWordTag, lane_count), sums, hash);
      if (row_hashes != nullptr) hn::StoreN(hash, kWordTag, row_hashes + first_row + index * kLaneCount, lane_count);
    }
  };
  size_t row = 0;
  for (; row + kVectorCount * kLaneCount <= row_count; row += kVectorCount * kLaneCount) {
    add_rows(row, std::integral_constant<size_t, kVectorCount>{},
             [](const Word* values) HWY_ATTR { return hn::LoadU(kWordTag, values); });
  }
  for (; row < row_count; row += kLaneCount) {
    add_rows(row, std::integral_constant<size_t, 1>{},
             [&](const Word* values) HWY_ATTR { return hn::LoadN(kWordTag, values, row_count - row); });
  }
  return hn::ReduceSum(kWordTag, sums);
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(sum_row_hashes);

uint64_t compute_multiset_checksum(BlockView& block, size_t word_count) {
  return HWY_DYNAMIC_DISPATCH(sum_row_hashes)(block, word_count, false, nullptr);
}

uint64_t compute_ingest_checksum(BlockView& block, size_t word_count) {
  return HWY_DYNAMIC_DISPATCH(sum_row_hashes)(block, word_count, true, nullptr);
}

std::vector<uint64_t> list_multiset_checksums(BlockView& block, size_t word_count) {
  std::vector<uint64_t> checksums(block.get_row_count());
  HWY_DYNAMIC_DISPATCH(sum_row_hashes)(block, word_count, false, checksums.data());
  return checksums;
}

std::vector<uint64_t> list_ingest_checksums(BlockView& block, size_t word_count) {
  std::vector<uint64_t> checksums(block.get_row_count());
  HWY_DYNAMIC_DISPATCH(sum_row_hashes)(block, word_count, true, checksums.data());
  return checksums;
}

}  // namespace tercet
#endif
