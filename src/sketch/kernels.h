// Vector kernels of the sketches. Arrays are readable and writable up to `row_count` rounded up to 64 rows.
#pragma once

#include <array>

#include "sketch/records.h"

namespace tercet {

// The 11 round keys of AES-128.
using CipherKey = std::array<uint64_t, 22>;

CipherKey expand_cipher_key(uint64_t first_half, uint64_t second_half);

// Adds `(words & mask) << shift` to a packed word of the key. For the low word of a masked address, `high_words` is
// set, and `ipv4_mask` replaces `mask` in the rows with an IPv4 address.
struct KeyPart {
  const Word* words = nullptr;
  const Word* high_words = nullptr;
  Word mask = ~Word{0};
  Word ipv4_mask = 0;
  uint32_t shift = 0;     // 0 in the first part of a packed word.
  bool ends_word = true;  // The next part belongs to the next packed word.
};

// The forms of one half of a MAC. Null arrays are not computed.
struct HashArrays {
  uint64_t* hashes = nullptr;     // The half, with its lowest bit set.
  uint32_t* codes = nullptr;      // Its top 31 bits, then the record's sign word.
  uint16_t* prefixes = nullptr;   // Its top 16 bits.
  uint32_t* low_codes = nullptr;  // Its bits 31 to 1, then the record's sign word.
};

// The cipher states of all rows, at two words per row, in an order that depends on the CPU. Null arrays are not
// accessed.
struct MacStates {
  const Word* initial = nullptr;  // After the blocks that precede the parts.
  Word* final = nullptr;
};

// Packs each row's key, pads it with a zero word to whole blocks, and computes its AES-128 CBC-MAC. `insertions` has
// the sign words as bits.
void compute_macs(const CipherKey& key, std::span<const KeyPart> parts, const uint64_t* insertions, size_t row_count,
                  const std::array<HashArrays, 2>& halves, MacStates chain = {});

// Stores the words of the result in `output`.
SignedWeights apply_signs(WeightHalves weights, const uint64_t* insertions, size_t row_count, Word* output);

// Stores the 32 bits of each word from bit `shift` on. Returns whether any word has a higher bit set.
bool narrow_words(const Word* words, size_t shift, size_t row_count, uint32_t* output);

// Like list_set_bits, in any order. Without AVX-512, it is faster for sparse bitmaps.
size_t list_unordered_rows(std::span<const uint64_t> bitmap, uint16_t* rows);

// Returns the sum of the values whose bits are set.
uint64_t sum_selected_values(const uint32_t* values, std::span<const uint64_t> bitmap);
// Like sum_selected_values, for words, modulo 2^64.
Word sum_selected_words(const Word* words, std::span<const uint64_t> bitmap);

// Copies the low `value_bytes`, 2 or 4, of each value to whole cache lines, without loading those into the cache.
void stream_values(std::span<const uint32_t> values, size_t value_bytes, void* output);

// An insertion of weight w has a rarity of at most kUnitRarity - e with probability min(1, w / 2^e), or slightly more.
inline constexpr uint8_t kUnitRarity = 128;
// `random_values` are uniform in their top 31 bits. A retraction gets UINT8_MAX.
void compute_rarities(const uint32_t* random_values, WeightHalves weights, std::span<const uint64_t> insertions,
                      uint8_t* rarities);
// Stores the bits of `bitmap` whose rows have a value of at most `maximum`, and returns their number.
size_t match_bytes_at_most(const uint8_t* values, uint8_t maximum, std::span<const uint64_t> bitmap, uint64_t* matches);

// Maps a code to a counter. Its top 30 bits choose one of `bucket_count` buckets. If `has_counter_pairs`, the XOR of
// its other two bits chooses a counter of the bucket.
struct CounterMapping {
  bool has_counter_pairs = false;

  uint32_t bucket_count = 0;
  uint32_t first_counter = 0;  // Maps to index 0.
  uint32_t counter_count = 0;  // The index of everything out of range.
};

// Stores the counter index of each code. The arrays may be the same.
void map_codes(CounterMapping mapping, const uint32_t* codes, size_t row_count, uint32_t* indexes);

// Stores each weight, negated where the XOR of the two lowest bits of its code is 1. Null `weights` are 1. Returns
// false if any exceeds INT32_MAX.
bool apply_code_signs(const uint32_t* codes, const uint32_t* weights, size_t row_count, int32_t* output);

// Replaces adjacent updates of one counter by fewer with the same total, and returns the new count. Null `amounts` are
// 1. `sums` receives the new amounts, and may be `amounts`.
size_t combine_update_runs(uint32_t* indexes, const uint32_t* amounts, bool is_signed, size_t count, uint32_t* sums);

// count_nonzero_counters and widen_counters read no counter past `count`.
size_t count_nonzero_counters(const uint32_t* counters, size_t count);
// Stores each counter as a word, in zigzag form if `is_signed`. Returns the sum of the words.
uint64_t widen_counters(const uint32_t* counters, size_t count, bool is_signed, Word* words);

// Stores the element of `table`, whose size is a power of two up to 2^16, at the top bits of each prefix.
void look_up_prefixes(const uint16_t* prefixes, size_t row_count, std::span<const uint16_t> table, uint16_t* values);

}  // namespace tercet
