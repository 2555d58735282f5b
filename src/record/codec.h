// Lightweight vectorized compression of word arrays, for segments, shuffle chunks and spill files.
#pragma once

#include "record/block.h"

namespace tercet {

// Returns the output capacity that encode_words needs for `count` words.
constexpr size_t get_max_encoded_size(size_t count) { return count * sizeof(Word) + count / 4 + 256; }

// Encodes at most kMaxBlockRowCount words in the smallest of a few cheap forms. Returns the size written.
// Uses 66 KiB of stack.
size_t encode_words(std::span<const Word> words, uint8_t* output);
// Also sets `bounds` to compute_bounds(words), at no extra cost.
size_t encode_words(std::span<const Word> words, uint8_t* output, WordBounds& bounds);

// Decodes `count` words from the start of `input` and returns the size consumed. May read up to
// kArrayPaddingBytes past `input` and write as many past `output + count`. Throws kCorrupt on malformed input.
size_t decode_words(ByteSpan input, size_t count, Word* output);

// Up to this many words are faster to decode one by one than their whole array.
inline constexpr size_t kMaxSparseWordCount = 16;
// Like decode_words, but writes only the words at `indexes`, which are at most kMaxSparseWordCount.
size_t decode_sparse_words(ByteSpan input, size_t count, std::span<const uint16_t> indexes, Word* output);

// Widens `bounds` to hold the `count` words at the start of `input`, from their headers alone, so not tightly.
// Otherwise like decode_words.
size_t widen_bounds(ByteSpan input, size_t count, WordBounds& bounds);

// Returns the exact minimum and maximum, or {0, 0} for no words.
WordBounds compute_bounds(std::span<const Word> words);
size_t count_zero_words(std::span<const Word> words);

}  // namespace tercet
