#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <zstd.h>

#include <cmath>
#include <random>
#include <set>

#include "pages/huffman_encoder.h"
#include "pages/value_dictionary.h"

namespace tercet {
namespace {

TEST(HuffmanEncoderTest, LibzstdRestoresFramesOfEverySkewAndSize) {
  std::mt19937_64 random(1);
  for (size_t trial = 0; trial < 300; ++trial) {
    HuffmanEncoder encoder;
    // Later frames reuse the first one's code, which need not suit them.
    for (size_t frame_index = 0; frame_index < 3; ++frame_index) {
      Bytes content(random() % (size_t{16} << random() % 13));
      const double success_probability = 0.999 / std::exp2(static_cast<double>(random() % 20) / 2);
      std::geometric_distribution<size_t> distribution(success_probability);
      const size_t offset = random() % 2 * random();
      for (uint8_t& byte : content) byte = distribution(random) * (2 * trial + 1) + offset;
      Bytes frame(content.size() + content.size() / 10 + 256);
      const size_t size = encoder.write_frame(content, frame.data()) - frame.data();
      Bytes restored(content.size());
      ASSERT_EQ(ZSTD_decompress(restored.data(), restored.size(), frame.data(), size), content.size()) << trial;
      ASSERT_TRUE(restored == content) << trial;
      const bool is_compressible = frame_index == 0 && content.size() >= 1000 && success_probability > 0.4;
      ASSERT_LE(size, is_compressible ? content.size() / 2 : content.size() + 16) << trial;
    }
  }
}

TEST(ValueDictionaryTest, HoldsEachValueOnceOnEveryTarget) {
  constexpr size_t kCapacity = 6000;
  std::mt19937_64 random(2);
  Block block(get_unlimited_budget(), 2);
  const std::array words{block.get_words(0), block.get_words(1)};
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const size_t word_count : {1, 2}) {
      std::vector<Word> memory(ValueDictionary::get_memory_word_count(word_count, kCapacity), ~Word{0});
      ValueDictionary dictionary(word_count, kCapacity, memory.data());
      std::set<std::pair<Word, Word>> expected;
      std::vector<uint16_t> indexes(kMaxBlockRowCount);
      for (size_t row_count = 1;; row_count = 1 + random() % kMaxBlockRowCount) {
        for (size_t word = 0; word < word_count; ++word) {
          std::generate_n(block.get_mutable_words(word), row_count,
                          [&] { return random() % (2 << random() % 15) << random() % 4 * 16; });
        }
        if (!dictionary.try_index_rows(std::span(words).first(word_count), row_count, indexes.data())) {
          EXPECT_GT(expected.size() + row_count, kCapacity);
          break;
        }
        std::vector<Word> entries(dictionary.get_entry_count());
        for (size_t word = 0; word < word_count; ++word) {
          dictionary.copy_words(word, 0, entries.data());
          for (size_t row = 0; row < row_count; ++row) ASSERT_EQ(entries.at(indexes[row]), words[word][row]);
        }
        for (size_t row = 0; row < row_count; ++row) expected.emplace(words[0][row], words[word_count - 1][row]);
      }
      EXPECT_EQ(dictionary.get_entry_count(), expected.size());
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace tercet
