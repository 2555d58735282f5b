// zstd frames for large messages, whose entries of input files repeat their paths and keys.
#pragma once

#include "base/types.h"

namespace tercet {

Bytes compress_message(ByteSpan message);
// Returns the used part of `buffer`, which has the size of ZSTD_compressBound.
ByteSpan compress_message_into(ByteSpan message, MutableByteSpan buffer);
// Throws kCorrupt if `frame` is damaged. Allocates the size that its header declares.
Bytes decompress_message(ByteSpan frame);

}  // namespace tercet
