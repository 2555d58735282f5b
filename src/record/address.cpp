#include "record/address.h"

#include <arpa/inet.h>

#include <array>
#include <bit>
#include <charconv>
#include <cstring>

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
  static constexpr auto kOctetTexts = [] {  // Each ends with a dot.
    std::array<std::array<char, 4>, 256> texts{};
    for (int octet = 0; octet < 256; ++octet) *std::to_chars(texts[octet].begin(), &texts[octet][3], octet).ptr = '.';
    return texts;
  }();
  for (int shift = 24; shift >= 0; shift -= 8) {
    const uint8_t octet = address >> shift;
    std::memcpy(output, &kOctetTexts[octet], 4);
    output += 2 + static_cast<int>(octet >= 10) + static_cast<int>(octet >= 100);
  }
  return output - 1;
}

// inet_ntop is not used: it prints ::/96 in dotted form, and takes ten times as long.
char* write_ip_address(Uint128 address, char* output) {
  if (is_ipv4_mapped(address)) return write_ipv4_address(static_cast<uint32_t>(address), output);
  const auto get_group = [&](int index) { return static_cast<uint16_t>(address >> (112 - 16 * index)); };
  int gap_start = -1;
  int gap_length = 1;
  for (int index = 0, run_length = 0; index < 8; ++index) {
    run_length = get_group(index) == 0 ? run_length + 1 : 0;
    if (run_length > gap_length) gap_length = run_length, gap_start = index + 1 - run_length;
  }
  char* end = output;
  for (int index = 0; index < 8; ++index) {
    if (index == gap_start) {
      if (index == 0) *end++ = ':';
      *end++ = ':';
      index += gap_length - 1;
    } else {
      end = std::to_chars(end, end + 4, get_group(index), 16).ptr;
      if (index < 7) *end++ = ':';
    }
  }
  return end;
}

}  // namespace tercet
