// A form of a block's words that is about half their size, and several times as fast to read as the word codec's. It
// suits narrow columns, and addresses of which most are IPv4.
#pragma once

#include "record/schema.h"

namespace tercet {

// An exception is a word whose high half is not the common one.
struct PackedWords {
  uint32_t common_high_half = 0;
  const uint64_t* exceptions = nullptr;   // One bit per word, or null if there are none.
  const uint32_t* high_halves = nullptr;  // Of the exceptions.
  const uint32_t* low_halves = nullptr;
  bool has_sparse_low_halves = false;  // If so, they are those of the exceptions, and the others are 0.
};

// The arrays of these functions have `group_count` groups of 64 words.
constexpr size_t get_max_packed_bytes(size_t group_count) { return group_count * (64 + 1) * sizeof(Word) + 256; }
// Writes to `output`, which is 8-byte aligned, and advances it.
PackedWords pack_words(const Word* words, size_t group_count, uint8_t*& output);
void unpack_words(const PackedWords& packed, size_t group_count, Word* words);

}  // namespace tercet
