#include "record/checksum.h"

#include <numeric>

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

// SipHash-2-4 of one message per lane.
class SipHasher {
 public:
  explicit SipHasher(const ChecksumKey& key)
      : v0_(hn::Set(kWordTag, key[0] ^ 0x736F6D6570736575)),
        v1_(hn::Set(kWordTag, key[1] ^ 0x646F72616E646F6D)),
        v2_(hn::Set(kWordTag, key[0] ^ 0x6C7967656E657261)),
        v3_(hn::Set(kWordTag, key[1] ^ 0x7465646279746573)) {}

  HWY_INLINE void add_words(WordVector words) {
    v3_ = hn::Xor(v3_, words);
    run_round();
    run_round();
    v0_ = hn::Xor(v0_, words);
  }

  HWY_INLINE WordVector finish_hashes(size_t word_count) {
    add_words(hn::Set(kWordTag, word_count * sizeof(Word) << 56));
    v2_ = hn::Xor(v2_, hn::Set(kWordTag, 0xFF));
    for (int round = 0; round < 4; ++round) run_round();
    return hn::Xor(hn::Xor(v0_, v1_), hn::Xor(v2_, v3_));
  }

 private:
  template <int kBitCount>
  static HWY_INLINE void mix_pair(WordVector& sum, WordVector& rotated) {
    sum = hn::Add(sum, rotated);
    rotated = hn::Xor(hn::RotateLeft<kBitCount>(rotated), sum);
  }

  HWY_INLINE void run_round() {
    mix_pair<13>(v0_, v1_);
    v0_ = hn::RotateLeft<32>(v0_);
    mix_pair<16>(v2_, v3_);
    mix_pair<21>(v0_, v3_);
    mix_pair<17>(v2_, v1_);
    v2_ = hn::RotateLeft<32>(v2_);
  }

  WordVector v0_, v1_, v2_, v3_;
};

void compute_keyed_hashes(BlockView& block, size_t word_count, const ChecksumKey& key, Word* row_hashes) {
  std::vector<const Word*> words(word_count);
  for (size_t word = 0; word < word_count; ++word) words[word] = block.get_words(word);
  const size_t row_count = block.get_row_count();
  for (size_t row = 0; row < row_count; row += kLaneCount) {
    SipHasher hasher(key);
    for (const Word* values : words) hasher.add_words(hn::LoadN(kWordTag, values + row, row_count - row));
    hn::StoreN(hasher.finish_hashes(word_count), kWordTag, row_hashes + row, row_count - row);
  }
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(sum_row_hashes);
HWY_EXPORT(compute_keyed_hashes);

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

std::vector<uint64_t> list_keyed_checksums(BlockView& block, size_t word_count, const ChecksumKey& key) {
  std::vector<uint64_t> checksums(block.get_row_count());
  HWY_DYNAMIC_DISPATCH(compute_keyed_hashes)(block, word_count, key, checksums.data());
  return checksums;
}

uint64_t compute_keyed_checksum(BlockView& block, size_t word_count, const ChecksumKey& key) {
  const std::vector<uint64_t> checksums = list_keyed_checksums(block, word_count, key);
  return std::reduce(checksums.begin(), checksums.end());
}

}  // namespace tercet
#endif
