#include "record/address.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "base/format.h"

namespace tercet {
namespace {

std::optional<Uint128> parse_with_libc(const std::string& text) {
  uint32_t ipv4_bytes = 0;
  if (inet_pton(AF_INET, text.c_str(), &ipv4_bytes) == 1) return map_ipv4_address(ntohl(ipv4_bytes));
  Uint128 bytes = 0;
  return inet_pton(AF_INET6, text.c_str(), &bytes) == 1 ? std::optional(std::byteswap(bytes)) : std::nullopt;
}

TEST(AddressTest, AgreesWithLibcOnValidAndMutatedAddresses) {
  constexpr std::string_view kCharacters = "0019aFg.: \xff";
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::string text;
    for (int index = 0; index < (iteration % 2 == 0 ? 4 : 8); ++index) {
      text += iteration % 2 == 0 ? format_text("{}.", random() % 270 >> random() % 6)
                                 : format_text("{:x}:", random() % 70000 >> random() % 16);
    }
    text.pop_back();
    for (size_t count = random() % 3; count > 0; --count) {
      text.replace(random() % (text.size() + 1), random() % 3, random() % 2,
                   kCharacters[random() % kCharacters.size()]);
    }
    ASSERT_TRUE(parse_ip_address(text) == parse_with_libc(text)) << text;
  }
}

}  // namespace
}  // namespace tercet
