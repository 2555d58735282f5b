// zstd frames for large messages, whose entries of input files repeat their paths and keys.
#pragma once

#include "base/message.h"

namespace tercet {

Bytes compress_message(ByteSpan message);
// The same for a message of `size` bytes, which `write_pieces` passes to its argument.
Bytes compress_message(uint64_t size, const std::function<void(const PieceConsumer&)>& write_pieces);
// Throws kCorrupt if `frame` is damaged. Allocates the size that its header declares.
Bytes decompress_message(ByteSpan frame);

}  // namespace tercet
