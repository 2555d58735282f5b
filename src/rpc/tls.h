// Mutual TLS 1.3 on non-blocking sockets. OpenSSL is loaded on first use, so that it adds nothing to the resident
// memory of a plaintext process.
//
// A small worker cannot keep a connection to each peer, so handshakes must be cheap. After one with certificates, both
// ends export a pre-shared key from the session, and their later connections authenticate with it. These still do an
// ephemeral key exchange. Session tickets would do the same, but they contain the certificates, which take 1.3 KB per
// peer and a quarter of the handshake's time to parse.
#pragma once

#include <memory>

#include "base/config.h"
#include "rpc/transfer.h"

struct ssl_ctx_st;
struct ssl_st;

namespace tercet {

// The heap of one endpoint at its peak, with both record buffers allocated.
inline constexpr size_t kTlsSessionBytes = 56 * kKiB;
// What a peer without a certificate can add to that: OpenSSL's buffer for the largest ClientHello that it accepts.
inline constexpr size_t kMaxTlsHandshakeBytes = 176 * kKiB;

enum class TlsRole : uint8_t {
  kServer,
  kClient,
  kHttpClient,  // Also accepts TLS 1.2, the highest version of etcd 3.4.
};

// Accepts exactly the peers whose certificate the authority signed.
class TlsContext {
 public:
  // Returns null if `credentials` select plaintext. Throws kInvalidInput for a missing or unusable file.
  static std::unique_ptr<TlsContext> create_context(const Credentials& credentials, TlsRole role);
  TlsContext(const Credentials& credentials, TlsRole role);
  ~TlsContext();

 private:
  friend class TlsSession;
  class KeyCache;
  std::unique_ptr<KeyCache> keys_;  // Null for kHttpClient.
  std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
  TlsRole role_;
};

// The first read or write performs the handshake. A rejected certificate throws kUnauthenticated.
class TlsSession {
 public:
  // A client passes the `server_address` that it connects to.
  TlsSession(const TlsContext& context, int descriptor, std::string_view server_address = {});
  // Returns whether the handshake used a pre-shared key in place of certificates.
  bool is_resumed() const;
  Transfer read_some(MutableByteSpan output);
  // After a write that could not proceed, the next `bytes` must start with the same content.
  Transfer write_some(ByteSpan bytes);

 private:
  Transfer finish_transfer(int result, size_t size);
  Transfer convert_failure(int result) const;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  bool has_finished_handshake_ = false;
};

}  // namespace tercet
