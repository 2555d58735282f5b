#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace tercet {

constexpr bool is_digit(char character) { return character >= '0' && character <= '9'; }

// By character: its value as a hexadecimal digit, or 16.
inline constexpr auto kDigitValues = [] {
  std::array<uint8_t, 256> values{};
  values.fill(16);
  for (uint8_t value = 0; value < 16; ++value) {
    values["0123456789abcdef"[value]] = value;
    values["0123456789ABCDEF"[value]] = value;
  }
  return values;
}();

struct ScannedDigits {
  uint32_t value = 0;
  size_t count = 0;
};

// Reads up to kMaxCount digits at `offset` of `text`, which is not empty. The number of digits in a field is
// unpredictable, so there is no branch on it.
template <uint32_t kBase, size_t kMaxCount>
[[gnu::always_inline]] inline ScannedDigits scan_digits(std::string_view text, size_t offset) {
  ScannedDigits digits;
  uint32_t is_in_number = 1;
#pragma GCC unroll 8
  for (size_t index = 0; index < kMaxCount; ++index) {
    const uint32_t digit = kDigitValues[static_cast<uint8_t>(text[std::min(offset + index, text.size() - 1)])];
    is_in_number &= static_cast<uint32_t>(digit < kBase) & static_cast<uint32_t>(offset + index < text.size());
    digits.value += (digits.value * (kBase - 1) + digit) & -is_in_number;
    digits.count += is_in_number;
  }
  return digits;
}

}  // namespace tercet
