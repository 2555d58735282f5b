// The frames of the RPC protocol, which docs/internals/protocol.md specifies. Integers are little-endian.
#pragma once

#include <algorithm>
#include <array>
#include <boost/hash2/sha2.hpp>

#include "base/error.h"
#include "base/program_version.h"
#include "base/types.h"

namespace tercet {

inline constexpr uint32_t kClientMagic = 0x43435254;      // "TRCC"
inline constexpr uint32_t kRoleClientMagic = 0x52435254;  // "TRCR"
inline constexpr uint32_t kServerMagic = 0x53435254;      // "TRCS"
inline constexpr size_t kMaxMethodBytes = 64;
inline constexpr size_t kMaxCapabilityBytes = 96;  // With the space that separates it from the method.
inline constexpr size_t kMaxResponseMessageBytes = kGiB;

using Nonce = std::array<uint64_t, 2>;

// The two greetings keep their layout in every version.
struct ClientGreeting {
  uint32_t magic = kClientMagic;
  uint32_t version = kProtocolVersion;
  Nonce nonce{};
  uint64_t proof = 0;
};

// Follows a greeting with kRoleClientMagic: the claims of the client's role token, padded with zeros.
using GreetingClaims = std::array<char, 96>;

struct ServerGreeting {
  uint32_t magic = kServerMagic;
  uint32_t version = kProtocolVersion;  // The client's, or else the nearest one that the server accepts.
  uint64_t proof = 0;                   // 0 if the client is refused.
};

// Followed by the method, the message and the payload. A role token's client may append a capability to the method.
struct RequestHeader {
  uint64_t signature = 0;
  uint32_t method_size = 0;
  uint32_t message_size = 0;
  uint64_t payload_size = 0;
  uint64_t resume_offset = 0;  // The number of bytes of the response's payload that the client already has.
};

// Followed by the message, or the error's text, and the payload from `resume_offset` on.
struct ResponseHeader {
  uint32_t status = 0;  // 0, or 1 + ErrorCode.
  uint32_t message_size = 0;
  uint64_t payload_size = 0;
};

// What both ends of one connection derive from the token and the client's nonce.
struct SessionSecrets {
  uint64_t client_proof = 0;
  uint64_t server_proof = 0;
  std::array<uint8_t, 16> signing_key{};

  // Authenticates the request at `request_index` of the connection, except for the content of its payload.
  uint64_t sign_request(uint64_t request_index, RequestHeader header, ByteSpan method_and_message) const;
};

class Authenticator {
 public:
  explicit Authenticator(std::string_view token);
  SessionSecrets derive_secrets(const Nonce& nonce) const;

 private:
  boost::hash2::hmac_sha2_256 keyed_hmac_;
};

template <class Frame>
ByteSpan view_frame(const Frame& frame) {
  static_assert(std::has_unique_object_representations_v<Frame>);
  return view_bytes(std::span(&frame, 1));
}

template <class Frame>
MutableByteSpan view_mutable_frame(Frame& frame) {
  return view_mutable_bytes(std::span(&frame, 1));
}

// Copies as much of `input` as fits to `output`, removes it from `input`, and returns its size.
inline size_t move_bytes(ByteSpan& input, MutableByteSpan output) {
  const size_t size = std::min(input.size(), output.size());
  std::ranges::copy(input.first(size), output.begin());
  input = input.subspan(size);
  return size;
}

}  // namespace tercet
