// Finite state entropy coding, as in RFC 8878, section 4.1.
#pragma once

#include <array>
#include <cstring>

#include "base/types.h"

namespace tercet {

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

class FseTable {
 public:
  static constexpr uint32_t kMaxAccuracyLog = 8;

  struct Symbol {
    uint32_t bit_count_offset = 0;  // Added to a state, leaves the number of its bits to write above bit 16.
    int16_t state_offset = 0;
    uint8_t extra_bit_count = 0;  // For the caller.
    uint8_t state_count = 0;
  };

  // The positive state counts of `symbols` sum to 2^`accuracy_log`. The table computes their offsets.
  FseTable(uint32_t accuracy_log, std::vector<Symbol> symbols);

  uint8_t* write_description(uint8_t* output) const;
  std::span<const Symbol> get_symbols() const { return symbols_; }
  uint32_t get_initial_state(const Symbol& symbol) const { return states_[symbol.state_offset + symbol.state_count]; }
  // Returns the next state.
  uint32_t encode_symbol(const Symbol& symbol, uint32_t state, BitWriter& writer) const {
    const uint32_t bit_count = (state + symbol.bit_count_offset) >> 16;
    writer.add_bits(state, bit_count);
    return states_[static_cast<int32_t>(state >> bit_count) + symbol.state_offset];
  }

 private:
  uint32_t accuracy_log_;
  std::vector<Symbol> symbols_;
  std::array<uint16_t, 1 << kMaxAccuracyLog> states_;  // Ordered by symbol.
};

}  // namespace tercet
