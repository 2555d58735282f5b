#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <random>

#include "catalog/digest_name.h"

namespace tercet {
namespace {

uint64_t compute_reference_hash(const ChecksumKey& key, std::span<const Word> words) {
  uint64_t hash = 0;
  size_t size = sizeof(hash);
  const std::array parameters = {OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &size), OSSL_PARAM_construct_end()};
  EXPECT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters.data(), key.data(), sizeof(key),
                      view_bytes(words).data(), words.size_bytes(), reinterpret_cast<uint8_t*>(&hash), size, nullptr),
            nullptr);
  return hash;
}

TEST(KeyedChecksum, SumsTheSipHashOfEachRow) {
  std::mt19937_64 random(1);
  for (const size_t word_count : {1, 15, 33}) {
    const ChecksumKey key = {random(), random()};
    Block block(get_unlimited_budget(), word_count);
    block.set_row_count(21);
    std::vector<uint64_t> expected_hashes;
    for (size_t row = 0; row < block.get_row_count(); ++row) {
      std::vector<Word> words(word_count);
      for (size_t word = 0; word < word_count; ++word) block.get_mutable_words(word)[row] = words[word] = random();
      expected_hashes.push_back(compute_reference_hash(key, words));
    }
    EXPECT_EQ(list_keyed_checksums(block, word_count, key), expected_hashes);
    EXPECT_EQ(compute_keyed_checksum(block, word_count, key),
              std::reduce(expected_hashes.begin(), expected_hashes.end()));
  }
}

TEST(KeyedChecksum, SeparatesDigestsUnlessOneLacksIt) {
  const InputFileDigest released{.name = format_digest_name({"a.csv", 7}), .record_count = 2, .checksum = 3};
  InputFileDigest first = released;
  InputFileDigest second = released;
  first.keyed_checksum = 1;
  second.keyed_checksum = 2;
  EXPECT_TRUE(may_have_equal_records(first, first));
  EXPECT_TRUE(may_have_equal_records(released, first));
  EXPECT_FALSE(may_have_equal_records(first, second));
}

}  // namespace
}  // namespace tercet
