#include "rpc/signing_key.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <boost/algorithm/hex.hpp>
#include <ranges>

#include "base/error.h"
#include "base/number.h"
#include "base/types.h"
#include "rpc/openssl_library.h"

namespace tercet {
namespace {

constexpr size_t kSignatureBytes = 16;

bool is_equal_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && OPENSSL_FUNCTION(CRYPTO_memcmp)(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

std::string SigningKey::append_signature(std::string_view context, std::string text) const {
  // The input is longer than a connection's nonce, whose HMAC has the same key.
  const std::string input = format_text("tercet signature of {}\n{}", context, text);
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  if (OPENSSL_FUNCTION(HMAC)(OPENSSL_FUNCTION(EVP_sha256)(), cluster_token_.data(),
                             static_cast<int>(cluster_token_.size()), view_bytes(input).data(), input.size(),
                             digest.data(), nullptr) == nullptr) {
    throw Error(ErrorCode::kUnavailable, "OpenSSL cannot compute an HMAC");
  }
  text += '.';
  boost::algorithm::hex_lower(digest.begin(), digest.begin() + kSignatureBytes, std::back_inserter(text));
  return text;
}

std::string SigningKey::sign_token(const Caller& caller) const {
  return append_signature("token", format_claims(caller));
}

std::optional<Caller> SigningKey::verify_token(std::string_view token) const {
  Caller caller = parse_token(token);
  if (!caller.has_role_token() || !is_equal_in_constant_time(sign_token(caller), token)) return std::nullopt;
  return caller;
}

std::string SigningKey::sign_capability(const Caller& caller, const Capability& capability) const {
  return append_signature(
      "capability " + format_claims(caller),
      format_text("{}.{}.{}", std::to_underlying(capability.kind), capability.resource_id, capability.issue_unix_ms));
}

std::optional<Capability> SigningKey::verify_capability(const Caller& caller, std::string_view text) const {
  if (text.empty()) return std::nullopt;
  std::array<uint64_t, 3> numbers{};
  for (auto [number, field] : std::views::zip(numbers, std::views::split(text, '.')))
    number = try_parse_number<uint64_t>(std::string_view(field)).value_or(0);
  const Capability capability{static_cast<CapabilityKind>(numbers[0]), numbers[1], static_cast<int64_t>(numbers[2])};
  if (!is_equal_in_constant_time(sign_capability(caller, capability), text)) return std::nullopt;
  return capability;
}

}  // namespace tercet
