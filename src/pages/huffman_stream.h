#pragma once

#include "base/types.h"

namespace tercet {

// Writes the codes of `symbols`, last to first, and an end mark. `codes` has an entry for each byte: a code of up to 11
// bits at the top, and its length in the lowest 4 bits. Returns the end, and may overwrite 8 bytes past it.
uint8_t* write_huffman_stream(ByteSpan symbols, const uint16_t* codes, uint8_t* output);

}  // namespace tercet
