#include "base/base64.h"

#include <gtest/gtest.h>

#include <random>

namespace tercet {
namespace {

TEST(Base64Test, MatchesKnownEncodings) {
  for (const auto& [bytes, text] : {std::pair{"", ""}, {"f", "Zg=="}, {"fo", "Zm8="}, {"\xfb\xff\xfe", "+//+"}}) {
    EXPECT_EQ(encode_base64(bytes), text);
    EXPECT_EQ(try_decode_base64(text), bytes);
  }
}

TEST(Base64Test, RoundTripsEveryLength) {
  std::mt19937 generator(1);
  for (std::string bytes; bytes.size() < 300; bytes += static_cast<char>(generator())) {
    EXPECT_EQ(try_decode_base64(encode_base64(bytes)), bytes);
  }
}

TEST(Base64Test, RejectsMalformedText) {
  for (const char* text : {"Zg", "Zg=", "Z===", "====", "Zg=A", "Zg==Zg==", "Zm 8", "Zm8\xff", "Z!=="}) {
    EXPECT_EQ(try_decode_base64(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace tercet
