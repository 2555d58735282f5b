// Writes Zstandard frames (RFC 8878) whose matches all have one distance. With fixed entropy tables that takes a
// fraction of the time of libzstd; see journal/parquet-export.md.
#pragma once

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

}  // namespace tercet
