#include "record/address.h"

#include <arpa/inet.h>

#include <array>
#include <bit>
#include <charconv>
#include <cstring>
#include <ranges>

#include "record/digit_scanner.h"

namespace tercet {
namespace {

bool skip_separator(std::string_view text, size_t& offset, char separator) {
  if (offset == text.size() || text[offset] != separator) return false;
  ++offset;
  return true;
}

// Parses the usual spelling, eight groups, several times faster than inet_pton.
std::optional<Uint128> parse_full_ipv6_address(std::string_view text) {
  Uint128 address = 0;
  size_t offset = 0;
  for (int index = 0; index < 8; ++index) {
    if (index > 0 && !skip_separator(text, offset, ':')) return std::nullopt;
    const ScannedDigits group = scan_digits<16, 4>(text, offset);
    if (group.count == 0) return std::nullopt;
    address = address << 16 | group.value;
    offset += group.count;
  }
  return offset == text.size() ? std::optional(address) : std::nullopt;
}

// Writes `groups` last to first, each with a colon after it.
char* write_ipv6_groups(std::span<const uint16_t> groups, char* output) {
  static constexpr auto kDigitPairs = [] {
    constexpr std::string_view kDigits = "0123456789abcdef";
    std::array<uint32_t, 256> pairs{};
    for (size_t byte = 0; byte < pairs.size(); ++byte) pairs[byte] = kDigits[byte / 16] | kDigits[byte % 16] << 8;
    return pairs;
  }();
  for (const uint32_t group : std::views::reverse(groups)) {
    const int digit_count = (std::bit_width(group | 1) + 3) / 4;
    const uint32_t text = (kDigitPairs[group >> 8] | kDigitPairs[group & 0xFF] << 16) >> (32 - 8 * digit_count);
    std::memcpy(output, &text, sizeof(text));
    output[digit_count] = ':';
    output += digit_count + 1;
  }
  return output;
}

}  // namespace

std::optional<uint32_t> parse_ipv4_address(std::string_view text) {
  if (text.empty()) return std::nullopt;
  static constexpr std::array<uint32_t, 4> kMinOctets = {256, 0, 10, 100};  // By digit count, without a leading zero.
  uint32_t address = 0;
  size_t offset = 0;
  for (int index = 0; index < 4; ++index) {
    if (index > 0 && !skip_separator(text, offset, '.')) return std::nullopt;
    const ScannedDigits octet = scan_digits<10, 3>(text, offset);
    if (octet.value < kMinOctets[octet.count] || octet.value > 255) return std::nullopt;
    address = address << 8 | octet.value;
    offset += octet.count;
  }
  return offset == text.size() ? std::optional(address) : std::nullopt;
}

std::optional<Uint128> parse_ip_address(std::string_view text) {
  if (const auto address = parse_ipv4_address(text)) return map_ipv4_address(*address);
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  if (text.empty() || text.size() >= terminated.size()) return std::nullopt;
  if (const auto address = parse_full_ipv6_address(text)) return address;
  if (text.contains('\0')) return std::nullopt;
  text.copy(terminated.data(), text.size());
  Uint128 bytes = 0;
  if (inet_pton(AF_INET6, terminated.data(), &bytes) != 1) return std::nullopt;
  return std::byteswap(bytes);
}

char* write_ipv4_address(uint32_t address, char* output) {
  struct alignas(8) OctetText {
    std::array<char, 4> characters;  // With a final dot.
    uint8_t size;
  };
  static constexpr auto kOctetTexts = [] {
    std::array<OctetText, 256> texts{};
    for (int octet = 0; auto& [characters, size] : texts) {
      size = std::to_chars(characters.begin(), &characters[3], octet++).ptr - characters.begin();
      characters[size++] = '.';
    }
    return texts;
  }();
#pragma GCC unroll 4
  for (int shift = 24; shift >= 0; shift -= 8) {
    const OctetText& text = kOctetTexts[address >> shift & 0xFF];
    std::memcpy(output, &text.characters, sizeof(text.characters));
    output += text.size;
  }
  return output - 1;
}

// inet_ntop is not used: it prints ::/96 in dotted form, and takes ten times as long.
char* write_ip_address(Uint128 address, char* output) {
  if (is_ipv4_mapped(address)) return write_ipv4_address(static_cast<uint32_t>(address), output);
  const auto groups = std::bit_cast<std::array<uint16_t, 8>>(address);
  uint32_t zero_runs = 0;  // The groups, the first in the highest bit, that end a run of `gap_length` zeros.
#pragma GCC unroll 8
  for (size_t index = 0; index < groups.size(); ++index) zero_runs |= uint32_t{groups[index] == 0} << index;
  size_t gap_length = 1;
  for (; (zero_runs & zero_runs >> 1) != 0; zero_runs &= zero_runs >> 1) ++gap_length;
  if (gap_length == 1) return write_ipv6_groups(groups, output) - 1;
  const size_t trailing_count = std::bit_width(zero_runs) - 1;
  if (trailing_count + gap_length == groups.size()) *output++ = ':';
  output = write_ipv6_groups(std::span(groups).subspan(trailing_count + gap_length), output);
  *output++ = ':';
  return trailing_count == 0 ? output : write_ipv6_groups(std::span(groups).first(trailing_count), output) - 1;
}

}  // namespace tercet
