// Blocking connections and their pool, shared by the RPC and HTTP clients.
#pragma once

#include <list>
#include <mutex>

#include "rpc/socket.h"

namespace tercet {

// Exceeding `limits` throws kUnavailable or kCancelled.
class ClientConnection {
 public:
  ClientConnection(const std::string& address, const TlsContext* tls, const WaitLimits& limits = kNoWaitLimits)
      : address_(address), socket_(Socket::open_connection(address, tls, limits)) {}

  // Returns false if the peer closed the connection. What it sent before that can still be read.
  bool write_bytes(ByteSpan bytes, const WaitLimits& limits, bool has_more = false);
  // Advances the connection's setup and writes what the socket accepts, without waiting.
  Transfer try_write_bytes(ByteSpan bytes) { return socket_.write_some(bytes, false); }
  // Returns 0 if the peer closed the connection.
  size_t read_some(MutableByteSpan output, const WaitLimits& limits);
  const std::string& get_address() const { return address_; }
  const Socket& get_socket() const { return socket_; }

 private:
  void wait_until_ready(Transfer::Status status, const WaitLimits& limits) const;
  std::string address_;
  Socket socket_;
};

// Idle connections; beyond `capacity`, the least recently used one is closed. Thread-safe.
template <class Connection>
class ConnectionPool {
 public:
  explicit ConnectionPool(size_t capacity) : capacity_(capacity) {}

  // Returns null if there is no idle connection to `address`.
  std::unique_ptr<Connection> take_connection(const std::string& address) {
    const std::scoped_lock lock(mutex_);
    const auto match = std::ranges::find(connections_, address, &Connection::get_address);
    if (match == connections_.end()) return nullptr;
    auto connection = std::move(*match);
    connections_.erase(match);
    return connection;
  }

  void return_connection(std::unique_ptr<Connection> connection) {
    std::unique_ptr<Connection> evicted;  // Closed after the lock is released.
    const std::scoped_lock lock(mutex_);
    connections_.push_front(std::move(connection));
    if (connections_.size() > capacity_) {
      evicted = std::move(connections_.back());
      connections_.pop_back();
    }
  }

 private:
  size_t capacity_;
  std::mutex mutex_;
  std::list<std::unique_ptr<Connection>> connections_;  // The most recently used first.
};

}  // namespace tercet
