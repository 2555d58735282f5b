#include "catalog/message_compression.h"

#include <zstd.h>

#include "base/error.h"

namespace tercet {

ByteSpan compress_message_into(ByteSpan message, MutableByteSpan buffer) {
  const size_t size = ZSTD_compress(buffer.data(), buffer.size(), message.data(), message.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size)) throw std::bad_alloc();  // No other error is possible with this capacity.
  return buffer.first(size);
}

Bytes compress_message(ByteSpan message) {
  Bytes frame(ZSTD_compressBound(message.size()));
  frame.resize(compress_message_into(message, frame).size());
  return frame;
}

Bytes decompress_message(ByteSpan frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size < ZSTD_CONTENTSIZE_ERROR) {
    Bytes message(size);
    if (ZSTD_decompress(message.data(), size, frame.data(), frame.size()) == size) return message;
  }
  throw_error(ErrorCode::kCorrupt, "a message's zstd frame of {} bytes is damaged", frame.size());
}

}  // namespace tercet
