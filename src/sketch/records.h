// What the sketch tables consume and produce.
#pragma once

#include <bit>
#include <cstring>
#include <functional>

#include "base/error.h"
#include "record/schema.h"

namespace tercet {

using Rows = std::span<const uint16_t>;

inline bool has_row(const uint64_t* bitmap, size_t row) { return (bitmap[row / 64] >> (row % 64) & 1) != 0; }

// Some rows of a block.
struct RowSet {
  std::span<const uint64_t> bitmap;
  size_t count = 0;
};

// The low and high 32 bits of each row's weight. A null `low` means 1, and a null `high` 0.
struct WeightHalves {
  const uint32_t* low = nullptr;
  const uint32_t* high = nullptr;

  // Requires `low`.
  uint64_t get_weight(size_t row) const { return uint64_t{high != nullptr ? high[row] : 0} << 32 | low[row]; }
};

// Each row's weight, negated in a retraction.
struct SignedWeights {
  const Word* words = nullptr;
  // Null if the words are in two's complement. Otherwise some weight exceeds INT64_MAX, and they are magnitudes.
  const uint64_t* insertions = nullptr;

  Int128 get_weight(size_t row) const {
    if (insertions == nullptr) return static_cast<int64_t>(words[row]);
    return has_row(insertions, row) ? Int128{words[row]} : -Int128{words[row]};
  }
};

inline constexpr size_t kMaxPartialBytes = 32 * kKiB;

// Receives an encoded piece of a table, of at most kMaxPartialBytes, that belongs to `partition`.
using PartialSink = std::function<void(uint32_t partition, ByteSpan partial)>;

// Maps a uniform `hash` to [0, count) by its top bits.
constexpr uint64_t reduce_hash(uint64_t hash, uint64_t count) { return Uint128{hash} * count >> 64; }

inline Word load_word(const uint8_t* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

inline constexpr size_t kMaxVarintBytes = 19;

// Zigzag form gives small magnitudes of either sign a short varint.
constexpr Uint128 encode_zigzag(Int128 value) {
  return static_cast<Uint128>(value) << 1 ^ static_cast<Uint128>(value >> 127);
}
constexpr Int128 decode_zigzag(Uint128 zigzag) { return static_cast<Int128>(zigzag >> 1 ^ -(zigzag & 1)); }

// Writes LEB128 and returns the end of the output. May overwrite kMaxVarintBytes bytes.
[[gnu::always_inline]] inline uint8_t* write_varint(Uint128 value, uint8_t* output) {
  // Most values fit 64-bit arithmetic, which needs no branch per byte.
  if (value >> 56 == 0) [[likely]] {
    auto bytes = static_cast<uint64_t>(value);
    const size_t last_index = (std::bit_width(bytes | 1) - 1) * 37 >> 8;  // Divides by 7.
    bytes = (bytes & 0xFFFFFFF) | (bytes >> 28) << 32;
    bytes = (bytes & 0x00003FFF00003FFF) | (bytes & 0x0FFFC0000FFFC000) << 2;
    bytes += bytes & 0x3F803F803F803F80;
    bytes |= 0x8080808080808080 & ((uint64_t{1} << 8 * last_index) - 1);
    std::memcpy(output, &bytes, sizeof(bytes));
    return output + last_index + 1;
  }
  for (; value >= 128; value >>= 7) *output++ = static_cast<uint8_t>(value) | 128;
  *output++ = static_cast<uint8_t>(value);
  return output;
}

// Removes a value from the front of `input`. Throws kCorrupt if it is truncated.
[[gnu::always_inline]] inline Uint128 read_varint(ByteSpan& input) {
  if (uint64_t bytes = 0; input.size() >= sizeof(bytes)) {
    std::memcpy(&bytes, input.data(), sizeof(bytes));
    if (const uint64_t end_bits = ~bytes & 0x8080808080808080) {
      input = input.subspan(std::countr_zero(end_bits) / 8 + 1);
      bytes &= (end_bits ^ (end_bits - 1)) & 0x7F7F7F7F7F7F7F7F;
      bytes = (bytes & 0x007F007F007F007F) | (bytes & 0x7F007F007F007F00) >> 1;
      bytes = (bytes & 0x00003FFF00003FFF) | (bytes & 0x3FFF00003FFF0000) >> 2;
      return (bytes & 0xFFFFFFF) | (bytes >> 32) << 28;
    }
  }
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
