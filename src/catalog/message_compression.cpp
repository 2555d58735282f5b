#include "catalog/message_compression.h"

#include <zstd.h>
#include <zstd_errors.h>

#include "base/error.h"

namespace tercet {

Bytes compress_message(uint64_t size, const std::function<void(const PieceConsumer&)>& write_pieces) {
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setPledgedSrcSize(context.get(), size);
  Bytes frame;
  const auto compress_piece = [&](ByteSpan piece, ZSTD_EndDirective directive) {
    ZSTD_inBuffer input{piece.data(), piece.size(), 0};
    for (size_t pending_size = 1; directive == ZSTD_e_end ? pending_size > 0 : input.pos < input.size;) {
      const size_t offset = frame.size();
      frame.resize(offset + std::min(ZSTD_CStreamOutSize(), ZSTD_compressBound(size)));
      ZSTD_outBuffer output{frame.data(), frame.size(), offset};
      pending_size = ZSTD_compressStream2(context.get(), &output, &input, directive);
      if (ZSTD_getErrorCode(pending_size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
      check_invariant(!ZSTD_isError(pending_size), "zstd failed for size={}: {}", size,
                      ZSTD_getErrorName(pending_size));
      frame.resize(output.pos);
    }
  };
  write_pieces([&](ByteSpan piece) { compress_piece(piece, ZSTD_e_continue); });
  compress_piece({}, ZSTD_e_end);
  return frame;
}

Bytes compress_message(ByteSpan message) {
  Bytes frame(ZSTD_compressBound(message.size()));
  const size_t size = ZSTD_compress(frame.data(), frame.size(), message.data(), message.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size)) throw std::bad_alloc();  // No other error is possible with this capacity.
  frame.resize(size);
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
