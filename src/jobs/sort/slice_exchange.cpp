#include "jobs/sort/slice_exchange.h"

#include <lz4.h>
#include <zstd.h>

#include <cstring>

namespace tercet {
namespace {

// Starts a compressed chunk. A slice starts with its size, which is never 0.
struct CompressionHeader {
  uint32_t marker = 0;
  WireCodec codec = WireCodec::kNone;
};

char* get_thread_buffer() {
  thread_local std::vector<char> buffer(kMaxChunkBytes + kArrayPaddingBytes);
  return buffer.data();
}

// Compresses `chunk` in place if that makes it smaller, and returns its size.
size_t compress_chunk(MutableByteSpan chunk, WireCodec codec) {
  if (codec == WireCodec::kNone || chunk.size() <= sizeof(CompressionHeader)) return chunk.size();
  const size_t capacity = chunk.size() - sizeof(CompressionHeader);
  size_t size = 0;
  if (codec == WireCodec::kLz4) {
    size = LZ4_compress_default(reinterpret_cast<char*>(chunk.data()), get_thread_buffer(), chunk.size(), capacity);
  } else {
    thread_local std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
    size = ZSTD_compressCCtx(context.get(), get_thread_buffer(), capacity, chunk.data(), chunk.size(), 1);
  }
  if (size == 0 || size > capacity) return chunk.size();
  const CompressionHeader header{.codec = codec};
  std::memcpy(chunk.data(), &header, sizeof(header));
  std::memcpy(chunk.data() + sizeof(header), get_thread_buffer(), size);
  return sizeof(header) + size;
}

}  // namespace

ByteSpan decompress_chunk(ByteSpan chunk) {
  CompressionHeader header{.marker = 1};
  if (chunk.size() > sizeof(header)) std::memcpy(&header, chunk.data(), sizeof(header));
  if (header.marker != 0) return chunk;
  const auto* input = reinterpret_cast<const char*>(chunk.data() + sizeof(header));
  const size_t input_size = chunk.size() - sizeof(header);
  thread_local std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const size_t size = header.codec == WireCodec::kLz4
                          ? LZ4_decompress_safe(input, get_thread_buffer(), input_size, kMaxChunkBytes)
                          : ZSTD_decompressDCtx(context.get(), get_thread_buffer(), kMaxChunkBytes, input, input_size);
  if (size > kMaxChunkBytes) throw_error(ErrorCode::kCorrupt, "a chunk of {} bytes does not decompress", chunk.size());
  return {reinterpret_cast<const uint8_t*>(get_thread_buffer()), size};
}

size_t SliceWriter::get_max_row_count(size_t word_count) { return get_max_slice_row_count(word_count, kMaxChunkBytes); }

void SliceWriter::write_slice(Partition partition, uint32_t tag, BlockView& block, size_t word_count) {
  if (partition != partition_ || chunk_size_ + get_max_slice_size(word_count, block.get_row_count()) > kMaxChunkBytes) {
    finish_chunk();
  }
  if (chunk_ == nullptr) chunk_ = writer_.start_chunk(kMaxChunkBytes);
  partition_ = partition;
  chunk_size_ += encode_slice(block, word_count, tag, chunk_ + chunk_size_);
}

void SliceWriter::finish_chunk() {
  if (chunk_ == nullptr) return;
  writer_.finish_chunk(partition_,
                       compress_chunk({std::exchange(chunk_, nullptr), std::exchange(chunk_size_, 0)}, codec_));
}

}  // namespace tercet
