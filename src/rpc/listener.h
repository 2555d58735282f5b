#pragma once

#include <vector>

#include "rpc/event_loop.h"

namespace tercet {

struct ListenerOptions {
  size_t thread_count = 1;
  size_t memory_bytes = 0;          // For all connections; it determines their maximum number.
  size_t connection_bytes = 0;      // The memory of one connection, without TLS.
  size_t authentication_bytes = 0;  // The most that a peer without the token can add to it.
};

// Accepts connections and distributes them over event loops. At the connection limit, new ones wait in the
// kernel's backlog.
class Listener {
 public:
  // Throws kInvalidInput if the token is empty.
  Listener(const std::string& address, const Credentials& credentials, const ListenerOptions& options,
           const ConnectionHandler& handler);
  ~Listener();
  // Has the host as given, and the bound port.
  const std::string& get_address() const { return address_; }

 private:
  Awaitable<> accept_connections();
  Awaitable<> distribute_connection(Socket socket);

  std::unique_ptr<TlsContext> tls_;
  Socket socket_;
  std::string address_;
  size_t next_loop_index_ = 0;
  std::vector<std::unique_ptr<EventLoop>> loops_;
};

}  // namespace tercet
