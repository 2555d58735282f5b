// The text is base64. Each boundary's distance from its predecessor is a byte with its number of trailing zero bits,
// then a varint of the other bits.
#include "record/address_set.h"

#include <bit>

#include "base/base64.h"
#include "base/error.h"
#include "record/address.h"

namespace tercet {
namespace {

constexpr unsigned kAddressBitCount = 128;
constexpr std::string_view kMalformedMessage = "the address set is malformed";

Uint128 consume_distance(std::string_view& bytes) {
  const auto consume_byte = [&] {
    check_input(!bytes.empty(), kMalformedMessage);
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    return byte;
  };
  Uint128 distance = 0;
  for (unsigned shift = consume_byte();; shift += 7) {
    check_input(shift < kAddressBitCount, kMalformedMessage);
    const uint8_t byte = consume_byte();
    distance |= Uint128{byte & 0x7FU} << shift;
    if (byte < 0x80) return distance;
  }
}

}  // namespace

std::string encode_address_set(std::span<const Uint128> boundaries) {
  std::string bytes;
  for (Uint128 previous = 0; const Uint128 boundary : boundaries) {
    const unsigned zero_count = std::countr_zero(boundary - previous) % kAddressBitCount;
    bytes += static_cast<char>(zero_count);
    Uint128 bits = (boundary - previous) >> zero_count;
    for (; bits >= 0x80; bits >>= 7) bytes += static_cast<char>(bits | 0x80);
    bytes += static_cast<char>(bits);
    previous = boundary;
  }
  return encode_base64(bytes);
}

std::vector<Word> decode_address_set(ColumnType type, std::string_view text) {
  check_input(type.kind == TypeKind::kIp || type.kind == TypeKind::kIpv4,
              "a lookup needs a column of type ip or ipv4, not {}", format_column_type(type));
  const std::string decoded = try_decode_base64(text).value_or("");
  check_input(decoded.empty() == text.empty(), kMalformedMessage);
  std::vector<Word> words;
  Uint128 boundary = 0;
  for (std::string_view bytes = decoded; !bytes.empty();) {
    const bool is_first = bytes.size() == decoded.size();
    const Uint128 next_boundary = boundary + consume_distance(bytes);
    check_input(is_first || next_boundary > boundary, kMalformedMessage);
    boundary = next_boundary;
    if (type.kind == TypeKind::kIp) {
      words.insert(words.end(), {static_cast<Word>(boundary >> 64), static_cast<Word>(boundary)});
    } else if (boundary <= map_ipv4_address(0)) {
      words.resize(1 - words.size());  // Inverts the membership of address 0.
    } else if (is_ipv4_mapped(boundary)) {
      words.push_back(static_cast<uint32_t>(boundary));
    }
  }
  return words;
}

}  // namespace tercet
