#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "rpc/tls.h"

namespace tercet {

struct WaitLimits {
  Duration timeout;  // For one wait.
  Clock::time_point deadline = Clock::time_point::max();
  std::stop_token stop_token;
  std::function<bool()> should_keep_waiting;  // See CallOptions.
};

inline const WaitLimits kNoWaitLimits{.timeout = Duration::max()};

// An owned non-blocking TCP socket, in plaintext or with TLS. A connection that the peer closed or reset gives
// Transfer::kClosed; other network failures throw kUnavailable.
class Socket {
 public:
  // `address` is host:port or [IPv6]:port. A host name other than localhost selects every interface.
  static Socket open_listener(const std::string& address);
  // Starts to connect; a failure can surface in the first write. `tls` may be null. `limits` bound the name lookup.
  static Socket open_connection(const std::string& address, const TlsContext* tls,
                                const WaitLimits& limits = kNoWaitLimits);
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)), tls_(std::move(other.tls_)) {}
  ~Socket();

  // Returns nothing if no connection is pending.
  std::optional<Socket> accept_connection(const TlsContext* tls) const;
  Transfer read_some(MutableByteSpan output);
  // With `has_more`, the kernel may hold a partial packet until the next write.
  Transfer write_some(ByteSpan bytes, bool has_more = false);
  // While corked, the kernel sends only full packets.
  void set_corked(bool is_corked);
  // Plaintext only. Throws kCorrupt if `file` ends at or before `offset`.
  Transfer send_file(const File& file, uint64_t offset, size_t size);

  int get_descriptor() const { return descriptor_; }
  uint16_t get_local_port() const;
  bool has_tls() const { return tls_.has_value(); }
  bool is_tls_resumed() const { return tls_ && tls_->is_resumed(); }

 private:
  explicit Socket(int descriptor);
  void set_option(int level, int name, const auto& value);

  int descriptor_;
  std::optional<TlsSession> tls_;
};

// Makes `host` the source address of this process's outgoing connections, so that packet filters can tell apart the
// processes of a local cluster. Call it before the first thread starts.
void set_source_host(const std::string& host);

// Returns the bytes that all sockets of this process have read and written.
uint64_t get_transferred_bytes();

// Returns whether the host of `address` refuses a connection at once, because no process listens there.
bool is_connection_refused(const std::string& address);

// Caches the IP address of `address`, so that the lookup does not count against the timeout of a later call. Returns
// false if the lookup fails, or has run for `timeout`.
bool try_cache_address(const std::string& address, Duration timeout);

// Refreshes the cached IP address of `address` and returns it. Throws kUnavailable if the lookup fails.
std::string resolve_ip_address(const std::string& address);

// Returns whether `ip_address` is a numeric address to which a socket of this machine can be bound.
bool is_local_ip_address(const std::string& ip_address);

// Converts an errno value. EAGAIN gives `blocked_status`.
Transfer convert_socket_error(int error_number, Transfer::Status blocked_status);

}  // namespace tercet
