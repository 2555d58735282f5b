#pragma once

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
};

// The keys of a block, as arrays with one element per row. Hashes are odd, so 0 can mark an empty slot.
struct HashedKeys {
  std::array<HashArrays, 2> halves;
  std::span<const KeyPart* const> first_parts;  // Of each packed word.

  // Returns word `index` of the packed key of `row`.
  Word pack_word(size_t index, size_t row) const;
};

// Masks, packs and hashes the keys of a block. One instance serves any number of keys, one at a time.
class KeyHasher {
 public:
  // Gathering rows pays if they are at most one in this many.
  static constexpr size_t kMinRowInterval = 8;

  KeyHasher(MemoryBudget& budget, size_t record_word_count);
  static size_t get_memory_bytes(size_t record_word_count);

  // The result has the arrays of `demand`. It is valid until the next call, and while `block` is. `insertions` has one
  // bit per row. With `rows`, which are at most 1 / kMinRowInterval of all, the elements of the others are unspecified.
  HashedKeys hash_keys(const KeyLayout& layout, const CipherKey& cipher_key, HashDemand demand, BlockView& block,
                       const uint64_t* insertions, std::optional<Rows> rows = std::nullopt);

 private:
  HashedKeys start_keys(const KeyLayout& layout, HashDemand demand, BlockView& block);
  std::array<HashArrays, 2> get_arrays(HashDemand demand, size_t first_row);

  size_t block_capacity_;
  size_t gathered_stride_;
  size_t stride_;  // An array has the rows of the block, and then the gathered ones.
  Array<Word> hashes_;
  Array<uint32_t> codes_;
  Array<uint16_t> prefixes_;
  Array<Word> gathered_words_;  // One array per word of a record.
  std::vector<KeyPart> parts_;
  std::vector<KeyPart> gathered_parts_;
  std::vector<const KeyPart*> first_parts_;
};

}  // namespace tercet
