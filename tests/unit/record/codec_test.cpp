#include "record/codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/error.h"
#include "base/hash.h"
#include "record/checksum.h"
#include "record/compact_encoder.h"
#include "record/word_patterns.h"

namespace tercet {
namespace {

Bytes encode_to_bytes(const std::vector<Word>& words) {
  Bytes encoded(get_max_encoded_size(words.size()));
  encoded.resize(encode_words(words, encoded.data()));
  return encoded;
}

// Also checks that decode_sparse_words agrees.
std::vector<Word> decode_from_bytes(Bytes encoded, size_t count, size_t& consumed_size) {
  const size_t size = encoded.size();
  encoded.resize(size + kArrayPaddingBytes, 0xFF);
  std::vector<Word> words(count + kArrayPaddingBytes / sizeof(Word));
  std::vector<uint16_t> indexes(count == 0 ? 0 : size % (kMaxSparseWordCount + 1));
  for (uint64_t state = size; uint16_t& index : indexes) index = (state = mix_bits(state + 1)) % count;
  if (size % 2 == 0 && !indexes.empty()) indexes.back() = count - 1;
  std::vector<Word> sparse_words(indexes.size());
  std::optional<size_t> sparse_size;
  try {
    sparse_size = decode_sparse_words({encoded.data(), size}, count, indexes, sparse_words.data());
  } catch (const Error& error) {  // Then decode_words must throw too.
    EXPECT_EQ(error.get_code(), ErrorCode::kCorrupt);
  }
  consumed_size = decode_words({encoded.data(), size}, count, words.data());
  EXPECT_EQ(sparse_size, consumed_size);
  for (size_t index = 0; index < indexes.size(); ++index) EXPECT_EQ(sparse_words[index], words[indexes[index]]);
  words.resize(count);
  return words;
}

void run_on_every_target(const std::function<void()>& function) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    function();
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Codec, RoundTripsWithTheSameBytesOnEveryTarget) {
  std::mt19937_64 random(1);
  for (size_t trial = 0; trial < 3000; ++trial) {
    const size_t count = trial % 7 == 0 ? kMaxBlockRowCount : random() % (size_t{2} << random() % 12);
    const std::vector<Word> words = generate_words(trial % kPatternCount, count, random);
    const Bytes expected = encode_to_bytes(words);
    ASSERT_LE(expected.size(), get_max_encoded_size(count) - kArrayPaddingBytes);
    run_on_every_target([&] {
      ASSERT_EQ(encode_to_bytes(words), expected) << "trial " << trial;
      size_t consumed_size = 0;
      ASSERT_EQ(decode_from_bytes(expected, count, consumed_size), words) << "trial " << trial;
      ASSERT_EQ(consumed_size, expected.size());
      if (count == 0) return;
      Bytes padded = expected;
      padded.resize(expected.size() + kArrayPaddingBytes);
      WordBounds bounds{~Word{0}, 0};
      ASSERT_EQ(widen_bounds({padded.data(), expected.size()}, count, bounds), expected.size());
      ASSERT_LE(bounds.minimum, std::ranges::min(words));
      ASSERT_GE(bounds.maximum, std::ranges::max(words));
      ASSERT_EQ(compute_bounds(words).minimum, std::ranges::min(words));
      ASSERT_EQ(compute_bounds(words).maximum, std::ranges::max(words));
      ASSERT_EQ(count_zero_words(words), std::ranges::count(words, 0));
    });
  }
}

TEST(Codec, CompressesTypicalColumns) {
  std::mt19937_64 random(2);
  const auto measure_bits_per_word = [](const std::function<Word()>& generate) {
    std::vector<Word> words(kMaxBlockRowCount);
    std::ranges::generate(words, generate);
    return 8.0 * encode_to_bytes(words).size() / kMaxBlockRowCount;
  };
  Word total = Word{1} << 60;
  EXPECT_LT(measure_bits_per_word([] { return 12345; }), 0.01);
  EXPECT_LT(measure_bits_per_word([&] { return random() % 4 == 0 ? random() : 0; }), 18);
  EXPECT_LT(measure_bits_per_word([&] { return random() % 4 == 0 ? random() : 0xFFFF00000000 | random() >> 32; }), 42);
  EXPECT_LT(measure_bits_per_word([&] { return total += random() % 16; }), 4.1);
  EXPECT_LT(measure_bits_per_word([&] { return total = random() % 32 == 0 ? random() : total; }), 3.5);
}

TEST(Codec, RejectsTruncationAndSurvivesCorruption) {
  std::mt19937_64 random(3);
  for (size_t trial = 0; trial < 3000; ++trial) {
    const size_t count = 1 + random() % 600;
    Bytes encoded = encode_to_bytes(generate_words(trial % kPatternCount, count, random));
    size_t consumed_size = 0;
    const Bytes truncated(encoded.begin(), encoded.begin() + random() % encoded.size());
    ASSERT_THROW(decode_from_bytes(truncated, count, consumed_size), Error);
    encoded[random() % std::min<size_t>(encoded.size(), 100)] = random();
    try {
      decode_from_bytes(encoded, count, consumed_size);
      ASSERT_LE(consumed_size, encoded.size());
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kCorrupt);
    }
  }
}

Bytes encode_compactly(const std::vector<Word>& words, EncodingHint& hint) {
  static CompactEncoder encoder(get_unlimited_budget());
  Bytes encoded(get_max_encoded_size(words.size()));
  WordBounds bounds;
  encoded.resize(encoder.encode_array(words, encoded.data(), bounds, hint));
  return encoded;
}

TEST(CompactEncoder, RoundTripsWithAnyHintAndSurvivesCorruption) {
  std::mt19937_64 random(5);
  for (size_t trial = 0; trial < 2000; ++trial) {
    const size_t count = trial % 4 == 0 ? kMaxBlockRowCount : 1 + random() % (size_t{2} << random() % 12);
    const std::vector<Word> words = generate_words(trial % kPatternCount, count, random);
    const EncodingHint first_hint(random() % 7, random() % 2, encode_to_bytes(words).size());
    EncodingHint hint = first_hint;
    Bytes expected = encode_compactly(words, hint);
    ASSERT_LE(expected.size(), first_hint.remaining_use_count == 0 ? first_hint.size : get_max_encoded_size(count));
    size_t consumed_size = 0;
    run_on_every_target([&] {
      ASSERT_EQ(encode_compactly(words, hint = first_hint), expected) << "trial " << trial;
      ASSERT_EQ(decode_from_bytes(expected, count, consumed_size), words) << "trial " << trial;
      ASSERT_EQ(consumed_size, expected.size());
    });
    expected[random() % expected.size()] = random();
    expected[0] = random() % 2 == 0 ? expected[0] : random() % 6;
    try {
      decode_from_bytes(expected, count, consumed_size);
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kCorrupt);
    }
  }
}

TEST(CompactEncoder, CompressesRepeatedAndSkewedValues) {
  std::mt19937_64 random(6);
  EncodingHint hint;
  std::vector<Word> words(kMaxBlockRowCount);
  for (Word& word : words) word = random() % 4 == 0 ? random() : (random() % 16 + 1) * 0x9E3779B97F4A7C15;
  EXPECT_LT(8 * encode_compactly(words, hint).size(), 22 * kMaxBlockRowCount);
  for (Word& word : words) word = random() >> std::array{62, 62, 54, 34}[random() % 4];
  EXPECT_LT(8 * encode_compactly(words, hint = {}).size(), 13 * kMaxBlockRowCount);
}

TEST(Codec, RejectsRepeatFormWhoseFirstValueStartsNoRun) {
  size_t consumed_size = 0;
  // The repeat form, its bitmap, and one packed value of 7.
  EXPECT_EQ(decode_from_bytes({3, 0b01, 0x10, 7, 0}, 2, consumed_size), std::vector<Word>(2, 7));
  EXPECT_THROW(decode_from_bytes({3, 0b10, 0x10, 7, 0}, 2, consumed_size), Error);
}

TEST(MultisetChecksum, DependsOnlyOnTheMultisetOfRows) {
  using Row = std::array<Word, 2>;
  const auto compute_checksum = [](std::span<const Row> rows) {
    Block block(get_unlimited_budget(), 2);
    for (size_t row = 0; row < rows.size(); ++row) {
      for (size_t word = 0; word < 2; ++word) block.get_mutable_words(word)[row] = rows[row][word];
    }
    block.set_row_count(rows.size());
    return compute_multiset_checksum(block, 2);
  };
  std::mt19937_64 random(4);
  std::vector<Row> rows(1237);
  for (Row& row : rows) row = {random() % 100, random()};
  const uint64_t expected = compute_checksum(rows);
  run_on_every_target([&] {
    std::ranges::shuffle(rows, random);
    EXPECT_EQ(compute_checksum(std::span(rows).first(531)) + compute_checksum(std::span(rows).subspan(531)), expected);
  });
  rows[0][0] = 100;
  const uint64_t changed = compute_checksum(rows);
  EXPECT_NE(changed, expected);
  std::swap(rows[0][0], rows[1][0]);
  EXPECT_NE(compute_checksum(rows), changed);
  EXPECT_NE(compute_checksum(std::vector<Row>(2)), 0);
}

}  // namespace
}  // namespace tercet
