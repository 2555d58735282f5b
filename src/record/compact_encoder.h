// Encodes arrays for decode_words in fewer bytes than encode_words does, and in several times its time. That pays for
// stored records, which are written once and read every night. See journal/design/compact-encoding.md.
#pragma once

#include "record/codec.h"

namespace tercet {

// What the previous array of a column has shown. Trying every method on every array would take too long.
struct EncodingHint {
  uint8_t method = 0;
  uint8_t remaining_use_count = 0;
  uint32_t size = 0;
};

class CompactEncoder {
 public:
  explicit CompactEncoder(MemoryBudget& budget);
  static size_t get_memory_bytes();

  // Like encode_words, but widen_bounds cannot read the output.
  size_t encode_array(std::span<const Word> words, uint8_t* output, WordBounds& bounds, EncodingHint& hint);

 private:
  Array<uint8_t> workspace_;
};

}  // namespace tercet
