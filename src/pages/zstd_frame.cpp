#include "pages/zstd_frame.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>
#include <vector>

#include "base/error.h"

namespace tercet {
namespace {

constexpr uint32_t kAccuracyLog = 8;
constexpr uint32_t kStateCount = 1 << kAccuracyLog;

// Appends bits from the least significant one. At most 56 may be added between flushes.
class BitWriter {
 public:
  constexpr explicit BitWriter(uint8_t* output) : output_(output) {}

  constexpr void add_bits(uint64_t value, uint32_t count) {
    bits_ |= (value & ((uint64_t{1} << count) - 1)) << count_;
    count_ += count;
  }
  // Returns the end of the bits so far, rounded up to a byte.
  uint8_t* flush_bits() {
    std::memcpy(output_, &bits_, sizeof(bits_));
    output_ += count_ / 8;
    bits_ >>= count_ & ~7U;
    count_ %= 8;
    return output_ + (count_ + 7) / 8;
  }

 private:
  uint8_t* output_;
  uint64_t bits_ = 0;
  uint32_t count_ = 0;
};

// The finite state entropy code of one kind of length (RFC 8878, sections 3.1.1.3.2.1.1 and 4.1).
class LengthCode {
 public:
  struct Symbol {
    uint32_t bit_count_offset = 0;  // Added to a state, leaves the number of its bits to write above bit 16.
    int16_t state_offset = 0;
    uint8_t extra_bit_count = 0;
    uint8_t state_count = 0;
  };

  // Symbols below `exact_count` are lengths, and the next ones have `extra_bit_counts`, then 7 to 16 extra bits.
  // Symbol i has 1 + `weights[i]` states, and `weights` may end early.
  LengthCode(size_t exact_count, std::initializer_list<uint8_t> extra_bit_counts,
             std::initializer_list<uint8_t> weights)
      : symbols_(exact_count) {
    for (const uint8_t count : extra_bit_counts) symbols_.push_back({.extra_bit_count = count});
    for (uint8_t count = kShortLengthBitCount; count <= 16; ++count) symbols_.push_back({.extra_bit_count = count});
    std::array<uint8_t, kStateCount> state_symbols;
    size_t position = 0;
    size_t first_state = 0;
    size_t length = 0;
    for (size_t index = 0; index < symbols_.size(); ++index) {
      Symbol& symbol = symbols_[index];
      const uint32_t count = symbol.state_count = 1 + (index < weights.size() ? weights.begin()[index] : 0);
      const uint32_t max_bit_count = kAccuracyLog + 1 - std::bit_width(std::max(count - 1, 1U));
      symbol.bit_count_offset = (max_bit_count << 16) - (count << max_bit_count);
      symbol.state_offset = static_cast<int16_t>(first_state - count);
      first_state += count;
      for (size_t state = 0; state < count; ++state) {
        state_symbols[position] = index;
        position = (position + kStateCount / 2 + kStateCount / 8 + 3) % kStateCount;
      }
      if (length == short_symbols_.size()) continue;
      std::fill_n(&short_symbols_[length], 1 << symbol.extra_bit_count, symbol);
      length += 1 << symbol.extra_bit_count;
    }
    check_invariant(first_state == kStateCount, "the weights give {} states, expected {}", first_state, kStateCount);
    std::ranges::iota(states_, kStateCount);
    std::ranges::stable_sort(states_, {}, [&](uint16_t state) { return state_symbols[state - kStateCount]; });
  }

  uint8_t* write_description(uint8_t* output) const {
    BitWriter writer(output);
    writer.add_bits(kAccuracyLog - 5, 4);
    uint32_t max_value = kStateCount + 1;
    for (const Symbol& symbol : symbols_) {
      const uint32_t threshold = std::bit_floor(max_value);
      const uint32_t short_value_count = 2 * threshold - 1 - max_value;
      const uint32_t value = symbol.state_count + 1;
      writer.add_bits(value < threshold ? value : value + short_value_count,
                      std::bit_width(max_value) - (value < short_value_count ? 1 : 0));
      output = writer.flush_bits();
      max_value -= symbol.state_count;
    }
    return output;
  }

  const Symbol& get_symbol(uint32_t length) const {
    return length < short_symbols_.size() ? short_symbols_[length] : symbols_.end()[std::bit_width(length) - 18];
  }
  uint32_t get_initial_state(const Symbol& symbol) const { return states_[symbol.state_offset + symbol.state_count]; }
  // Returns the next state.
  uint32_t encode_symbol(const Symbol& symbol, uint32_t state, BitWriter& writer) const {
    const uint32_t bit_count = (state + symbol.bit_count_offset) >> 16;
    writer.add_bits(state, bit_count);
    return states_[static_cast<int32_t>(state >> bit_count) + symbol.state_offset];
  }

 private:
  static constexpr uint8_t kShortLengthBitCount = 7;

  std::vector<Symbol> symbols_;
  std::array<Symbol, 1 << kShortLengthBitCount> short_symbols_;  // By length.
  std::array<uint16_t, kStateCount> states_;                     // Ordered by symbol.
};

// Neighbouring IPv4 addresses differ in their last 1 to 4 bytes. A match length is coded less kMinZstdMatchSize.
const LengthCode kLiteralCode(16, {1, 1, 1, 1, 2, 2, 3, 3, 4, 6},
                              {0, 20, 70, 55, 25, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 6});
const LengthCode kMatchCode(32, {1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5}, {2, 4, 4, 4, 4, 4, 4, 4, 4, 35, 50, 45, 15, 4, 0,
                                                                    0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  5,  5,  5,  5});

// A distance is coded plus 3, as the index of its highest bit and then the bits below that. Later matches repeat it.
constexpr uint32_t kOffsetValue = kZstdMatchDistance + 3;
constexpr uint32_t kOffsetCode = std::bit_width(kOffsetValue) - 1;

uint8_t* write_number(uint64_t value, size_t size, uint8_t* output) {
  std::memcpy(output, &value, size);
  return output + size;
}

// Writes the sequences last to first. `start` is the end of the match before `matches`. BMI2 shortens the variable
// shifts, but a sanitizer's run time is not ready when the loader chooses a clone.
#ifndef TERCET_SANITIZED
[[gnu::target_clones("default", "arch=x86-64-v3")]]
#endif
uint8_t* write_sequences(std::span<const ZstdMatch> matches, uint32_t start, uint32_t offset_code, uint8_t* output) {
  BitWriter writer(output);
  uint32_t literal_state = 0;
  uint32_t match_state = 0;
  for (size_t index = matches.size(); index-- > 0;) {
    const uint32_t literal_length = matches[index].begin - (index > 0 ? matches[index - 1].end : start);
    const uint32_t match_length = matches[index].end - matches[index].begin - kMinZstdMatchSize;
    const LengthCode::Symbol literal = kLiteralCode.get_symbol(literal_length);
    const LengthCode::Symbol match = kMatchCode.get_symbol(match_length);
    if (index + 1 == matches.size()) [[unlikely]] {
      match_state = kMatchCode.get_initial_state(match);
      literal_state = kLiteralCode.get_initial_state(literal);
    } else {
      match_state = kMatchCode.encode_symbol(match, match_state, writer);
      literal_state = kLiteralCode.encode_symbol(literal, literal_state, writer);
    }
    writer.add_bits(literal_length, literal.extra_bit_count);
    writer.add_bits(match_length, match.extra_bit_count);
    writer.flush_bits();
  }
  writer.add_bits(kOffsetValue, offset_code);
  writer.add_bits(match_state, kAccuracyLog);
  writer.add_bits(literal_state, kAccuracyLog);
  writer.add_bits(1, 1);
  return writer.flush_bits();
}

// A block has one offset code, so the first block, with `start` 0, has only the match that states the distance.
uint8_t* write_block(std::span<const ZstdMatch> matches, uint32_t start, ByteSpan literals, bool is_last,
                     uint8_t* output) {
  constexpr size_t kHeaderSize = 3;
  constexpr uint32_t kCompressedType = 2;
  constexpr uint32_t kRawLiteralsFormat = 0b1100;
  // The modes of the literal length, offset and match length tables: described or repeated, and a single offset code.
  constexpr uint8_t kFirstModes = 0b10'01'10'00;
  constexpr uint8_t kLaterModes = 0b11'01'11'00;
  uint8_t* const header = std::exchange(output, output + kHeaderSize);
  if (!matches.empty()) output = write_number(literals.size() << 4 | kRawLiteralsFormat, 3, output);
  output = std::ranges::copy(literals, output).out;
  if (!matches.empty()) {
    if (matches.size() >= 128) *output++ = static_cast<uint8_t>(128 + matches.size() / 256);
    *output++ = static_cast<uint8_t>(matches.size());
    const bool is_first = start == 0;
    const uint32_t offset_code = is_first ? kOffsetCode : 0;
    *output++ = is_first ? kFirstModes : kLaterModes;
    if (is_first) output = kLiteralCode.write_description(output);
    *output++ = offset_code;
    if (is_first) output = kMatchCode.write_description(output);
    output = write_sequences(matches, start, offset_code, output);
  }
  const size_t size = output - header - kHeaderSize;
  write_number(size << 3 | (matches.empty() ? 0 : kCompressedType) << 1 | (is_last ? 1 : 0), kHeaderSize, header);
  return output;
}

}  // namespace

uint8_t* write_zstd_frame(uint32_t content_size, std::span<const ZstdMatch> matches, ByteSpan literals,
                          uint8_t* output) {
  // The magic number; a content size of 4 bytes follows; the window is 128 KiB.
  constexpr std::array<uint8_t, 6> kFrameHeader = {0x28, 0xB5, 0x2F, 0xFD, 0x80, 7 << 3};
  output = write_number(content_size, sizeof(content_size), std::ranges::copy(kFrameHeader, output).out);
  if (matches.empty()) return write_block({}, 0, literals, true, output);
  output = write_block(matches.first(1), 0, literals.first(matches[0].begin), false, output);
  return write_block(matches.subspan(1), matches[0].end, literals.subspan(matches[0].begin), true, output);
}

}  // namespace tercet
