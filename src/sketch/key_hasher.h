#pragma once

#include "record/address.h"
#include "record/block.h"
#include "sketch/kernels.h"
#include "sketch/key_layout.h"
#include "sketch/records.h"

namespace tercet {

// Selects one of the independent hash functions of a seed. Each has two independent 63-bit halves.
CipherKey derive_cipher_key(uint64_t seed, uint64_t function_index);

// The arrays that the consumers of a key read. Element i is of hash half i.
struct HashDemand {
  std::array<bool, 2> needs_hashes{};
  std::array<bool, 2> needs_codes{};
  std::array<bool, 2> needs_prefixes{};
  std::array<bool, 2> needs_low_codes{};
  bool operator==(const HashDemand&) const = default;
};

// The keys of a block, as arrays with one element per row. Hashes are odd, so 0 can mark an empty slot.
struct HashedKeys {
  std::array<HashArrays, 2> halves;
  std::span<const KeyPart* const> first_parts;  // Of each packed word.

  // Returns word `index` of the packed key of `row`.
  Word pack_word(size_t index, size_t row) const {
    Word packed = 0;
    for (const KeyPart* part = first_parts[index];; ++part) {
      const Word word = part->words[row];
      const bool is_ipv4 = part->high_words != nullptr && is_ipv4_mapped(Uint128{part->high_words[row]} << 64 | word);
      packed |= (word & (is_ipv4 ? part->ipv4_mask : part->mask)) << part->shift;
      if (part->ends_word) return packed;
    }
  }
};

// Masks, packs and hashes the keys of a block. One instance serves any number of keys, one at a time.
class KeyHasher {
 public:
  // Gathering rows pays if they are at most one in this many.
  static constexpr size_t kMinRowInterval = 8;

  // A block has the words of a record, and then those of its computed terms.
  KeyHasher(MemoryBudget& budget, size_t record_word_count, size_t computed_word_count);
  static size_t get_memory_bytes(size_t record_word_count, size_t computed_word_count);

  // Returns the index of the key, whose components are `words` of a block. If it extends an earlier key by whole cipher
  // blocks, it continues from that key's MAC, so keys should be registered in the order of their terms.
  size_t register_key(KeyLayout layout, std::vector<uint32_t> words, const CipherKey& cipher_key);
  // `insertions` has one bit per row. Both arguments must stay valid until the next call.
  void start_block(BlockView& block, const uint64_t* insertions);
  // The result has the arrays of `demand`, and is valid until the next call. With `rows`, which are at most 1 /
  // kMinRowInterval of all, the elements of the others are unspecified.
  HashedKeys hash_keys(size_t key_index, HashDemand demand, std::optional<Rows> rows = std::nullopt);

 private:
  static constexpr size_t kMaxPrefixDepth = 2;

  struct Key {
    KeyLayout layout;
    std::vector<uint32_t> words;
    CipherKey cipher_key;
    std::optional<size_t> prefix_index;
    size_t depth = 0;  // The length of its chain of prefixes.
    bool is_prefix = false;
  };

  void build_parts(const Key& key);
  void hash_all_rows(size_t key_index, const HashedKeys& keys);
  std::array<HashArrays, 2> get_arrays(HashDemand demand, size_t first_row);

  size_t block_capacity_;
  size_t gathered_stride_;
  size_t stride_;  // An array has the rows of the block, and then the gathered ones.
  Array<Word> hashes_;
  Array<uint32_t> codes_;
  Array<uint16_t> prefixes_;
  Array<Word> gathered_words_;                                     // One array per word of a record.
  Array<Word> states_;                                             // One array of MacStates for each depth.
  std::array<std::optional<size_t>, kMaxPrefixDepth> state_keys_;  // The keys whose states those hold.
  std::vector<Key> keys_;
  BlockView* block_ = nullptr;
  const uint64_t* insertions_ = nullptr;
  std::vector<KeyPart> parts_;
  std::vector<KeyPart> gathered_parts_;
  std::vector<const KeyPart*> first_parts_;
};

}  // namespace tercet
