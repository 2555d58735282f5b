#include "rpc/tls.h"

#include <dlfcn.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <mutex>
#include <unordered_map>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "rpc/openssl_library.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

// If a thread's error state cannot be allocated, OpenSSL 3.6 reports that recursively until the stack overflows.
constexpr size_t kMaxAllocationFailureCount = 200;
// OpenSSL reports a failed allocation under many reasons, such as "internal error", and overwrites errno.
thread_local size_t allocation_failure_count = 0;     // Since the start of this thread's latest transfer.
std::atomic<size_t> max_allocation_bytes = SIZE_MAX;  // A failpoint lowers it until the program restarts.

void* reallocate_memory(void* data, size_t size, const char* /*file*/, int /*line*/) {
  if (size == 0) {
    std::free(data);
    return nullptr;
  }
  void* result = size > max_allocation_bytes ? nullptr : std::realloc(data, size);
  if (result == nullptr && ++allocation_failure_count == kMaxAllocationFailureCount) {
    try {
      throw std::bad_alloc();
    } catch (const std::bad_alloc&) {
      std::terminate();  // A coordinator restarts.
    }
  }
  return result;
}

void* load_library() {
  void* library = dlopen("libssl.so.3", RTLD_NOW | RTLD_LOCAL);
  if (void* symbol = library != nullptr ? dlsym(library, "CRYPTO_set_mem_functions") : nullptr) {
    reinterpret_cast<decltype(&CRYPTO_set_mem_functions)>(symbol)(
        [](size_t size, const char* file, int line) { return reallocate_memory(nullptr, size, file, line); },
        reallocate_memory, [](void* data, const char*, int) { std::free(data); });
  }
  return library;
}

std::string_view get_error_reason(unsigned long error) {
  if (ERR_SYSTEM_ERROR(error)) return strerrordesc_np(ERR_GET_REASON(error));
  const char* reason = OPENSSL_FUNCTION(ERR_reason_error_string)(error);
  return reason != nullptr ? reason : "unknown error";
}

void check_loaded(int result, std::string_view field, const std::string& path) {
  check_input(result == 1, "cannot use {}=\"{}\": {}", field, path,
              get_error_reason(OPENSSL_FUNCTION(ERR_peek_error)()));
}

// Bounds the time for which a peer is accepted after its certificate was checked.
constexpr Duration kKeyLifetime = 1h;
// About 80 bytes each. A full cache starts again empty, which costs each peer one full handshake.
constexpr size_t kMaxKeyCount = 4096;
constexpr std::string_view kKeyLabel = "EXPORTER-tercet-pre-shared-key-v1";
constexpr std::array<uint8_t, 2> kKeyCipherSuite = {0x13, 0x01};  // TLS_AES_128_GCM_SHA256.

struct PreSharedKey {
  uint64_t identity = 0;  // Sent in the clear.
  std::array<uint8_t, 32> secret{};
};

// Returns null on failure, after which the handshake uses certificates.
SSL_SESSION* create_key_session(SSL* session, const PreSharedKey& key) {
  SSL_SESSION* result = OPENSSL_FUNCTION(SSL_SESSION_new)();
  if (result != nullptr &&
      OPENSSL_FUNCTION(SSL_SESSION_set1_master_key)(result, key.secret.data(), key.secret.size()) == 1 &&
      OPENSSL_FUNCTION(SSL_SESSION_set_cipher)(
          result, OPENSSL_FUNCTION(SSL_CIPHER_find)(session, kKeyCipherSuite.data())) == 1 &&
      OPENSSL_FUNCTION(SSL_SESSION_set_protocol_version)(result, TLS1_3_VERSION) == 1) {
    return result;
  }
  OPENSSL_FUNCTION(SSL_SESSION_free)(result);
  return nullptr;
}

}  // namespace

void* load_openssl_symbol(const char* name) {
  static void* const library = load_library();
  check_invariant(library != nullptr, "TLS and role tokens need libssl.so.3, which cannot be loaded");
  void* symbol = dlsym(library, name);
  check_invariant(symbol != nullptr, "libssl.so.3 has no symbol {}", name);
  return symbol;
}

// A server finds a key by its identity, and a client by the hash of the server's address. A server that lacks the key,
// such as after a restart, answers with a full handshake. Thread-safe.
class TlsContext::KeyCache {
 public:
  KeyCache(SSL_CTX* context, TlsRole role) {
    OPENSSL_FUNCTION(SSL_CTX_set_ex_data)(context, 0, this);
    if (role == TlsRole::kClient) {
      OPENSSL_FUNCTION(SSL_CTX_set_psk_use_session_callback)(context, offer_key);
      return;
    }
    OPENSSL_FUNCTION(SSL_CTX_set_psk_find_session_callback)(context, accept_key);
    // OpenSSL requires one of a server that verifies its peers.
    OPENSSL_FUNCTION(SSL_CTX_set_session_id_context)(context, kKeyCipherSuite.data(), kKeyCipherSuite.size());
  }

  static KeyCache* find_cache(SSL* session) {
    return static_cast<KeyCache*>(OPENSSL_FUNCTION(SSL_CTX_get_ex_data)(OPENSSL_FUNCTION(SSL_get_SSL_CTX)(session), 0));
  }

  // `session` has finished a handshake with certificates.
  void store_key(SSL* session) {
    PreSharedKey key;
    if (OPENSSL_FUNCTION(SSL_export_keying_material)(session, reinterpret_cast<uint8_t*>(&key), sizeof(key),
                                                     kKeyLabel.data(), kKeyLabel.size(), nullptr, 0, 0) != 1) {
      return;
    }
    const bool is_server = OPENSSL_FUNCTION(SSL_is_server)(session) == 1;
    const std::scoped_lock lock(mutex_);
    if (entries_.size() == kMaxKeyCount) entries_.clear();
    entries_[is_server ? key.identity : get_server_hash(session)] = {key, Clock::now() + kKeyLifetime};
  }

 private:
  struct Entry {
    PreSharedKey key;
    Clock::time_point expiry_time;
  };

  static uint64_t get_server_hash(SSL* session) {
    return std::bit_cast<uint64_t>(OPENSSL_FUNCTION(SSL_get_ex_data)(session, 0));
  }

  static int offer_key(SSL* session, const EVP_MD*, const uint8_t** identity, size_t* size, SSL_SESSION** result) {
    // OpenSSL copies the identity before this thread's next call.
    thread_local uint64_t offered_identity = 0;
    const auto key = find_cache(session)->find_key(get_server_hash(session));
    *result = key ? create_key_session(session, *key) : nullptr;
    offered_identity = key ? key->identity : 0;
    *identity = reinterpret_cast<const uint8_t*>(&offered_identity);
    *size = sizeof(offered_identity);
    return 1;
  }

  static int accept_key(SSL* session, const uint8_t* identity, size_t size, SSL_SESSION** result) {
    uint64_t index = 0;
    *result = nullptr;
    if (size != sizeof(index)) return 1;
    std::memcpy(&index, identity, size);
    if (const auto key = find_cache(session)->find_key(index)) *result = create_key_session(session, *key);
    return 1;
  }

  std::optional<PreSharedKey> find_key(uint64_t index) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(index);
    if (entry == entries_.end() || Clock::now() > entry->second.expiry_time) return std::nullopt;
    return entry->second.key;
  }

  std::mutex mutex_;
  std::unordered_map<uint64_t, Entry> entries_;
};

TlsContext::~TlsContext() = default;

std::unique_ptr<TlsContext> TlsContext::create_context(const Credentials& credentials, TlsRole role) {
  const bool is_plaintext =
      credentials.authority_path.empty() && credentials.certificate_path.empty() && credentials.key_path.empty();
  return is_plaintext ? nullptr : std::make_unique<TlsContext>(credentials, role);
}

TlsContext::TlsContext(const Credentials& credentials, TlsRole role)
    : context_(OPENSSL_FUNCTION(SSL_CTX_new)(OPENSSL_FUNCTION(TLS_method)()), OPENSSL_FUNCTION(SSL_CTX_free)),
      role_(role) {
  if (!context_) throw std::bad_alloc();
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
  SSL_CTX* context = context_.get();
  const auto control = OPENSSL_FUNCTION(SSL_CTX_ctrl);
  OPENSSL_FUNCTION(ERR_clear_error)();
  control(context, SSL_CTRL_SET_MIN_PROTO_VERSION, role == TlsRole::kHttpClient ? TLS1_2_VERSION : TLS1_3_VERSION,
          nullptr);
  OPENSSL_FUNCTION(SSL_CTX_set_cipher_list)(context, "ECDHE+AESGCM");
  // The default post-quantum hybrid doubles the cost of a handshake.
  control(context, SSL_CTRL_SET_GROUPS_LIST, 0, const_cast<char*>("X25519:P-256"));
  control(context, SSL_CTRL_SET_READ_AHEAD, 1, nullptr);
  control(context, SSL_CTRL_SET_SESS_CACHE_MODE, SSL_SESS_CACHE_OFF, nullptr);
  control(context, SSL_CTRL_SET_MAX_CERT_LIST, 16 * kKiB, nullptr);
  control(context, SSL_CTRL_MODE,
          SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS |
              SSL_MODE_NO_AUTO_CHAIN,
          nullptr);
  // Every frame has a length, so truncation is detected without close_notify.
  OPENSSL_FUNCTION(SSL_CTX_set_options)(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  OPENSSL_FUNCTION(SSL_CTX_set_num_tickets)(context, 0);
  OPENSSL_FUNCTION(SSL_CTX_set_ciphersuites)(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  OPENSSL_FUNCTION(SSL_CTX_set_verify)(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  check_loaded(OPENSSL_FUNCTION(SSL_CTX_load_verify_file)(context, credentials.authority_path.c_str()),
               "authority_path", credentials.authority_path);
  check_loaded(OPENSSL_FUNCTION(SSL_CTX_use_certificate_chain_file)(context, credentials.certificate_path.c_str()),
               "certificate_path", credentials.certificate_path);
  check_loaded(OPENSSL_FUNCTION(SSL_CTX_use_PrivateKey_file)(context, credentials.key_path.c_str(), SSL_FILETYPE_PEM),
               "key_path", credentials.key_path);
  // Loading compares a key only with a certificate of the same algorithm.
  check_loaded(OPENSSL_FUNCTION(SSL_CTX_check_private_key)(context), "key_path", credentials.key_path);
  if (role != TlsRole::kHttpClient) keys_ = std::make_unique<KeyCache>(context, role);
}

TlsSession::TlsSession(const TlsContext& context, int descriptor, std::string_view server_address)
    : session_(OPENSSL_FUNCTION(SSL_new)(context.context_.get()), OPENSSL_FUNCTION(SSL_free)) {
  allocation_failure_count = 0;
  if (!session_ || OPENSSL_FUNCTION(SSL_set_fd)(session_.get(), descriptor) != 1) throw std::bad_alloc();
  if (context.role_ == TlsRole::kServer) {
    OPENSSL_FUNCTION(SSL_set_accept_state)(session_.get());
  } else {
    OPENSSL_FUNCTION(SSL_set_connect_state)(session_.get());
    OPENSSL_FUNCTION(SSL_set_ex_data)(session_.get(), 0, std::bit_cast<void*>(hash_bytes(view_bytes(server_address))));
  }
}

bool TlsSession::is_resumed() const { return OPENSSL_FUNCTION(SSL_session_reused)(session_.get()) == 1; }

Transfer TlsSession::read_some(MutableByteSpan output) {
  allocation_failure_count = 0;
  OPENSSL_FUNCTION(ERR_clear_error)();
  size_t size = 0;
  const int result = OPENSSL_FUNCTION(SSL_read_ex)(session_.get(), output.data(), output.size(), &size);
  return finish_transfer(result, size);
}

Transfer TlsSession::write_some(ByteSpan bytes) {
  allocation_failure_count = 0;
  if (TlsContext::KeyCache::find_cache(session_.get()) == nullptr) {  // An HTTP client.
    if (evaluate_failpoint("tls.fail_large_allocations")) max_allocation_bytes = 16 * kKiB;
    if (evaluate_failpoint("tls.fail_all_allocations")) max_allocation_bytes = 0;
  }
  OPENSSL_FUNCTION(ERR_clear_error)();
  size_t size = 0;
  const int result = OPENSSL_FUNCTION(SSL_write_ex)(session_.get(), bytes.data(), bytes.size(), &size);
  return finish_transfer(result, size);
}

Transfer TlsSession::finish_transfer(int result, size_t size) {
  if (result != 1) return convert_failure(result);
  if (!std::exchange(has_finished_handshake_, true) && !is_resumed()) {
    if (auto* keys = TlsContext::KeyCache::find_cache(session_.get())) keys->store_key(session_.get());
  }
  return {.size = size};
}

Transfer TlsSession::convert_failure(int result) const {
  const int system_error = errno;
  const int code = OPENSSL_FUNCTION(SSL_get_error)(session_.get(), result);
  if (allocation_failure_count > 0 && (code == SSL_ERROR_SSL || code == SSL_ERROR_SYSCALL))
    throw Error(ErrorCode::kUnavailable, "TLS failed: out of memory");
  switch (code) {
    case SSL_ERROR_WANT_READ:
      return {Transfer::kNeedsReadable};
    case SSL_ERROR_WANT_WRITE:
      return {Transfer::kNeedsWritable};
    case SSL_ERROR_ZERO_RETURN:
      return {Transfer::kClosed};
    case SSL_ERROR_SYSCALL:
      return convert_socket_error(system_error, Transfer::kClosed);
    default:
      break;
  }
  const unsigned long error = OPENSSL_FUNCTION(ERR_peek_last_error)();
  const int reason = ERR_GET_REASON(error);
  const bool is_rejection = reason == SSL_R_CERTIFICATE_VERIFY_FAILED || reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA ||
                            reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE ||
                            reason == SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED ||
                            reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
  throw_error(is_rejection ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable, "TLS failed: {}",
              get_error_reason(error));
}

}  // namespace tercet
