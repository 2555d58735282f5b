// What the sketch tables consume and produce.
#pragma once

#include <functional>

#include "base/error.h"
#include "record/schema.h"

namespace tercet {

using Rows = std::span<const uint16_t>;

// Arrays with one element per row of a block.
struct SignedWeights {
  const Word* signs = nullptr;        // 0 for a retraction, 1 for an insertion.
  const Word* weights = nullptr;      // Null if every weight is 1.
  const int64_t* products = nullptr;  // Of each sign, as +1 or -1, and weight. Null unless all of them fit.
};

inline constexpr size_t kMaxPartialBytes = 32 * kKiB;

// Receives an encoded piece of a table, of at most kMaxPartialBytes, that belongs to `partition`.
using PartialSink = std::function<void(uint32_t partition, ByteSpan partial)>;

// Maps a uniform `hash` to [0, count) by its top bits.
constexpr uint64_t reduce_hash(uint64_t hash, uint64_t count) { return Uint128{hash} * count >> 64; }

inline constexpr size_t kMaxVarintBytes = 19;

// Writes LEB128 and returns the end of the output.
inline uint8_t* write_varint(Uint128 value, uint8_t* output) {
  for (; value >= 128; value >>= 7) *output++ = static_cast<uint8_t>(value) | 128;
  *output++ = static_cast<uint8_t>(value);
  return output;
}

// Removes a value from the front of `input`. Throws kCorrupt if it is truncated.
inline Uint128 read_varint(ByteSpan& input) {
  Uint128 value = 0;
  for (size_t index = 0; index < input.size() && index < kMaxVarintBytes; ++index) {
    value |= Uint128{input[index] & 127U} << (7 * index);
    if (input[index] < 128) {
      input = input.subspan(index + 1);
      return value;
    }
  }
  throw_error(ErrorCode::kCorrupt, "sketch partial has a malformed integer in its last {} bytes", input.size());
}

}  // namespace tercet
