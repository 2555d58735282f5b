// One I/O thread of a server and its connections. Except for LoopHandle, everything here belongs to that thread.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <mutex>
#include <thread>

#include "rpc/socket.h"

namespace tercet {

namespace asio = boost::asio;
template <class T = void>
using Awaitable = asio::awaitable<T>;

class EventLoop;

// Submits functions to a loop from any thread, also after the loop is destroyed, when they are discarded.
class LoopHandle {
 public:
  void post_function(std::move_only_function<void()> function);
  // Like post_function, except that `function` runs at once if this is the loop's thread.
  void dispatch_function(std::move_only_function<void()> function);

 private:
  friend class EventLoop;
  std::mutex mutex_;
  asio::io_context* context_ = nullptr;
};

// What a connection waits for. It selects the timeout, and how soon a new connection may replace this one.
enum class ConnectionPhase : uint8_t {
  kAuthenticating,  // Progress does not extend this timeout.
  kIdle,
  kReceiving,
  kHandling,
  kSending,
};

class ServerConnection : public boost::intrusive::list_base_hook<> {
 public:
  ServerConnection(EventLoop& loop, Socket socket);
  ~ServerConnection();

  // These return 0 or false once the connection is closed, by the peer or by the loop.
  Awaitable<size_t> read_some(MutableByteSpan output);
  Awaitable<bool> write_bytes(ByteSpan bytes);
  // Waits for what a transfer with `status` needs; kDone yields to other connections. It can return early.
  Awaitable<bool> wait_until_ready(Transfer::Status status);
  // Sends `bytes`, then discards input until the peer closes, so that no reset overtakes them.
  Awaitable<> send_refusal(ByteSpan bytes);

  void interrupt_wait() { descriptor_.cancel(); }
  void set_phase(ConnectionPhase phase);
  Socket& get_socket() { return socket_; }
  EventLoop& get_loop() { return loop_; }

 private:
  friend class EventLoop;
  EventLoop& loop_;
  Socket socket_;
  asio::posix::stream_descriptor descriptor_;
  ConnectionPhase phase_ = ConnectionPhase::kAuthenticating;
  Clock::time_point progress_time_ = Clock::now();
};

using ConnectionHandler = std::function<Awaitable<>(ServerConnection&)>;

struct ConnectionLimits {
  size_t max_count = 0;
  size_t max_unauthenticated_count = 0;
};

class EventLoop {
 public:
  static constexpr size_t kScratchBytes = 64 * kKiB;

  EventLoop(ConnectionLimits limits, ConnectionHandler handler);
  ~EventLoop();
  // Joins the thread. Connections stay open until the loop is destroyed.
  void stop_thread();

  // Takes `socket` and serves it, unless the loop is at a limit and no connection can be closed yet.
  bool admit_connection(Socket& socket);
  asio::io_context& get_context() { return *context_; }
  const std::shared_ptr<LoopHandle>& get_handle() const { return handle_; }
  // Shared by all connections, so the content does not survive a suspension.
  MutableByteSpan get_scratch() { return {scratch_.get(), kScratchBytes}; }

 private:
  friend class ServerConnection;
  Awaitable<> serve_connection(std::unique_ptr<ServerConnection> connection);
  Awaitable<> close_expired_connections();
  void remove_connection(ServerConnection& connection);
  void close_connection(ServerConnection& connection);

  ConnectionLimits limits_;
  size_t unauthenticated_count_ = 0;  // Of `connections_`.
  ConnectionHandler handler_;
  std::unique_ptr<uint8_t[]> scratch_ = std::make_unique_for_overwrite<uint8_t[]>(kScratchBytes);
  std::shared_ptr<LoopHandle> handle_ = std::make_shared<LoopHandle>();
  boost::intrusive::list<ServerConnection> connections_;  // The open ones, ordered by progress_time_.
  std::unique_ptr<asio::io_context> context_ = std::make_unique<asio::io_context>(1);
  std::jthread thread_;
};

}  // namespace tercet
