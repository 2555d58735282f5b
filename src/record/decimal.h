#pragma once

#include <bit>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

namespace tercet {

inline constexpr size_t kMaxDecimalSize = 20;

// Returns nothing unless `text` is 1 to 19 digits. So few cannot overflow, which from_chars tests after each one.
constexpr std::optional<uint64_t> parse_short_decimal(std::string_view text) {
  if (text.empty() || text.size() >= kMaxDecimalSize) return std::nullopt;
  uint64_t value = 0;
  for (const char character : text) {
    const auto digit = static_cast<uint8_t>(character - '0');
    if (digit >= 10) return std::nullopt;
    value = 10 * value + digit;
  }
  return value;
}

// Writes `value` to `output`, which has room for kMaxDecimalSize characters, and returns the end. Unlike to_chars, it
// does not branch on the length of a value below 10^8.
inline char* write_decimal(uint64_t value, char* output) {
  if (value >= 100'000'000) return std::to_chars(output, output + kMaxDecimalSize, value).ptr;
  // Each step halves the lanes: 4 digits in 32 bits, 2 in 16, then 1 in 8. The multiplications divide by 100 and 10.
  const uint64_t quads = value / 10'000 | value % 10'000 << 32;
  const uint64_t high_pairs = (quads * 10'486 >> 20) & 0x7F'0000'007F;
  const uint64_t pairs = high_pairs | (quads - 100 * high_pairs) << 16;
  const uint64_t tens = (pairs * 103 >> 10) & 0xF'000F'000F'000F;
  const uint64_t digits = tens | (pairs - 10 * tens) << 8;
  const int zero_count = std::countr_zero(digits | uint64_t{1} << 56) / 8;
  const uint64_t text = (digits | 0x3030'3030'3030'3030) >> (8 * zero_count);
  std::memcpy(output, &text, sizeof(text));
  return output + sizeof(text) - zero_count;
}

}  // namespace tercet
