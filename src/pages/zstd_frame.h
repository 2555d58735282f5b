// Writes Zstandard frames (RFC 8878) whose matches all have one distance. With fixed entropy tables that takes a
// fraction of the time of libzstd; see journal/design/parquet-export.md.
#pragma once

#include <array>
#include <cstring>

#include "base/types.h"

namespace tercet {

// The content's bytes from `begin` to `end` repeat earlier ones.
struct ZstdMatch {
  uint32_t begin;
  uint32_t end;
};

inline constexpr size_t kMinZstdMatchSize = 3;
inline constexpr size_t kZstdMatchDistance = 16;

// Writes a frame of `content_size` bytes, at most 64 KiB. `matches` ascend and do not touch each other, and `literals`
// are the remaining bytes. Returns the end of the output, and may overwrite 8 bytes past it.
uint8_t* write_zstd_frame(uint32_t content_size, std::span<const ZstdMatch> matches, ByteSpan literals,
                          uint8_t* output);
inline uint8_t* write_raw_zstd_frame(ByteSpan content, uint8_t* output) {
  return write_zstd_frame(content.size(), {}, content, output);
}

// Every frame is a header, blocks, and an empty last block. So the blocks of several frames can be joined into one.
inline constexpr size_t kZstdFrameHeaderSize = 10;
inline constexpr size_t kZstdBlockHeaderSize = 3;
inline constexpr std::array<uint8_t, kZstdBlockHeaderSize> kZstdFrameEnd = {1, 0, 0};
enum class ZstdBlockType : uint8_t { kRaw = 0, kCompressed = 2 };

uint8_t* write_zstd_frame_header(uint32_t content_size, uint8_t* output);
// Fills the first bytes of `block`.
void write_zstd_block_header(ZstdBlockType type, MutableByteSpan block);
// Returns `frame` without its header and its last block. Throws kCorrupt.
ByteSpan get_zstd_blocks(ByteSpan frame);

inline uint8_t* write_little_endian(uint64_t value, size_t size, uint8_t* output) {
  std::memcpy(output, &value, size);
  return output + size;
}

}  // namespace tercet
