// The framing of exchange data, the same on disk and on the wire: a header, then the bytes padded to 8.
#pragma once

#include <bit>

#include "base/hash.h"
#include "task/chunk.h"

namespace tercet {

struct ChunkHeader {
  Partition partition;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

constexpr size_t get_framed_size(size_t chunk_size) { return sizeof(ChunkHeader) + (chunk_size + 7) / 8 * 8; }

// With it, a reader rejects the chunks of another attempt, and those that were computed under other parameters.
constexpr uint64_t compute_checksum_seed(uint64_t parameter_hash, uint64_t attempt_id) {
  return mix_bits(parameter_hash ^ attempt_id);
}

inline uint32_t compute_chunk_checksum(uint64_t seed, Partition partition, ByteSpan bytes) {
  return hash_bytes(bytes, seed ^ mix_bits(std::bit_cast<uint64_t>(partition)));
}

}  // namespace tercet
