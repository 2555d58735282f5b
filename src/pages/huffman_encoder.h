#pragma once

#include "base/types.h"

namespace tercet {

// Writes Zstandard frames of Huffman-coded literals. Building a code takes longer than using it for one page, so
// consecutive frames, whose contents should be similar, share one.
class HuffmanEncoder {
 public:
  // `content` has at most 64 KiB. `output` takes 10% more than `content`, plus 256 bytes. Returns the frame's end.
  uint8_t* write_frame(ByteSpan content, uint8_t* output);
  // Makes the next frame build a code.
  void reset_code() { frame_count_ = 0; }

 private:
  void build_code(ByteSpan sample);
  // Returns nullptr if the block would not be smaller than `content`.
  uint8_t* try_write_block(ByteSpan content, uint8_t* output) const;

  std::vector<uint16_t> codes_;  // For write_huffman_stream.
  Bytes description_;            // Empty if the code saves too little.
  size_t frame_count_ = 0;
};

}  // namespace tercet
