#include "pages/zstd_frame.h"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "base/error.h"
#include "pages/fse_table.h"

namespace tercet {
namespace {

constexpr uint32_t kAccuracyLog = 8;

// The code of one kind of length (RFC 8878, section 3.1.1.3.2.1.1).
class LengthCode : public FseTable {
 public:
  // Symbols below `exact_count` are lengths, and the next ones have `extra_bit_counts`, then 7 to 16 extra bits.
  // Symbol i has 1 + `weights[i]` states, and `weights` may end early.
  LengthCode(size_t exact_count, std::initializer_list<uint8_t> extra_bit_counts,
             std::initializer_list<uint8_t> weights)
      : FseTable(kAccuracyLog, list_symbols(exact_count, extra_bit_counts, weights)) {
    for (size_t length = 0; const Symbol& symbol : get_symbols()) {
      if (length == short_symbols_.size()) break;
      std::fill_n(&short_symbols_[length], 1 << symbol.extra_bit_count, symbol);
      length += 1 << symbol.extra_bit_count;
    }
  }

  const Symbol& get_symbol(uint32_t length) const {
    return length < short_symbols_.size() ? short_symbols_[length] : get_symbols().end()[std::bit_width(length) - 18];
  }

 private:
  static constexpr uint8_t kShortLengthBitCount = 7;

  static std::vector<Symbol> list_symbols(size_t exact_count, ByteSpan extra_bit_counts, ByteSpan weights) {
    std::vector<Symbol> symbols(exact_count);
    for (const uint8_t count : extra_bit_counts) symbols.push_back({.extra_bit_count = count});
    for (uint8_t count = kShortLengthBitCount; count <= 16; ++count) symbols.push_back({.extra_bit_count = count});
    for (size_t index = 0; index < symbols.size(); ++index)
      symbols[index].state_count = 1 + (index < weights.size() ? weights[index] : 0);
    return symbols;
  }

  std::array<Symbol, 1 << kShortLengthBitCount> short_symbols_;  // By length.
};

// Neighbouring IPv4 addresses differ in their last 1 to 4 bytes. A match length is coded less kMinZstdMatchSize.
const LengthCode kLiteralCode(16, {1, 1, 1, 1, 2, 2, 3, 3, 4, 6},
                              {0, 20, 70, 55, 25, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 6});
const LengthCode kMatchCode(32, {1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5}, {2, 4, 4, 4, 4, 4, 4, 4, 4, 35, 50, 45, 15, 4, 0,
                                                                    0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  5,  5,  5,  5});

// A distance is coded plus 3, as the index of its highest bit and then the bits below that. Later matches repeat it.
constexpr uint32_t kOffsetValue = kZstdMatchDistance + 3;
constexpr uint32_t kOffsetCode = std::bit_width(kOffsetValue) - 1;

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
uint8_t* write_block(std::span<const ZstdMatch> matches, uint32_t start, ByteSpan literals, uint8_t* output) {
  constexpr uint32_t kRawLiteralsFormat = 0b1100;
  // The modes of the literal length, offset and match length tables: described or repeated, and a single offset code.
  constexpr uint8_t kFirstModes = 0b10'01'10'00;
  constexpr uint8_t kLaterModes = 0b11'01'11'00;
  if (matches.empty() && literals.empty()) return output;
  uint8_t* const header = std::exchange(output, output + kZstdBlockHeaderSize);
  if (!matches.empty()) output = write_little_endian(literals.size() << 4 | kRawLiteralsFormat, 3, output);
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
  write_zstd_block_header(matches.empty() ? ZstdBlockType::kRaw : ZstdBlockType::kCompressed, {header, output});
  return output;
}

}  // namespace

uint8_t* write_zstd_frame(uint32_t content_size, std::span<const ZstdMatch> matches, ByteSpan literals,
                          uint8_t* output) {
  output = write_zstd_frame_header(content_size, output);
  if (matches.empty()) {
    output = write_block({}, 0, literals, output);
  } else {
    output = write_block(matches.first(1), 0, literals.first(matches[0].begin), output);
    output = write_block(matches.subspan(1), matches[0].end, literals.subspan(matches[0].begin), output);
  }
  return std::ranges::copy(kZstdFrameEnd, output).out;
}

uint8_t* write_zstd_frame_header(uint32_t content_size, uint8_t* output) {
  // The magic number; a content size of 4 bytes follows; the window is 128 KiB.
  constexpr std::array<uint8_t, 6> kFrameHeader = {0x28, 0xB5, 0x2F, 0xFD, 0x80, 7 << 3};
  return write_little_endian(content_size, sizeof(content_size), std::ranges::copy(kFrameHeader, output).out);
}

void write_zstd_block_header(ZstdBlockType type, MutableByteSpan block) {
  write_little_endian((block.size() - kZstdBlockHeaderSize) << 3 | std::to_underlying(type) << 1, kZstdBlockHeaderSize,
                      block.data());
}

ByteSpan get_zstd_blocks(ByteSpan frame) {
  if (frame.size() < kZstdFrameHeaderSize + kZstdFrameEnd.size() ||
      !std::ranges::equal(frame.last(kZstdFrameEnd.size()), kZstdFrameEnd))
    throw_error(ErrorCode::kCorrupt, "a Zstandard frame of size={} lacks its empty last block", frame.size());
  return frame.first(frame.size() - kZstdFrameEnd.size()).subspan(kZstdFrameHeaderSize);
}

}  // namespace tercet
