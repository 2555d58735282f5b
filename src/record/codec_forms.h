// The forms of an encoded array, and the vector kernels that CompactEncoder shares with encode_words.
#pragma once

#include <cstring>

#include "record/codec.h"

namespace tercet::codec {

// encode_words writes the forms up to kRepeat, each with children of lower forms. Those of kPatched are packed.
enum Form : uint8_t { kPacked, kPatched, kDelta, kRepeat, kSplit, kDictionary };
inline constexpr size_t kMaxFormDepth = 8;

// write_header and write_packed_array return the end of their output.
inline uint8_t* write_header(Form form, Word base, uint8_t* output) {
  const size_t base_size = (std::bit_width(base) + 7) / 8;
  *output = static_cast<uint8_t>(form | base_size << 4);
  std::memcpy(output + 1, &base, sizeof(base));
  return output + 1 + base_size;
}
uint8_t* write_packed_array(std::span<const Word> values, uint8_t* output);

// In the functions of this block, `values` is not empty and may start at `output`. Outputs are padded.
// Writes the bitmap of kRepeat and the value of each run, and returns their number.
size_t find_runs(std::span<const Word> values, Word* output, uint8_t* bitmap);
// Writes the differences of kDelta.
void find_deltas(std::span<const Word> values, Word* output);
// Sets the bits of the values within `bounds` and copies those to `selected`, and the others to `output`. Returns the
// number of the former.
size_t split_values(std::span<const Word> values, WordBounds bounds, Word* selected, Word* output, uint8_t* bitmap);

}  // namespace tercet::codec
