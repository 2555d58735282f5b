#include "rpc/event_loop.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/post.hpp>

#include "base/error.h"

namespace tercet {
namespace {

// Times without progress.
struct PhaseLimits {
  Duration timeout;
  Duration eviction_delay;  // After this, the connection is closed when the loop needs its slot.
};

PhaseLimits get_phase_limits(ConnectionPhase phase) {
  constexpr Duration kUnlimited = 24h * 365;
  switch (phase) {
    case ConnectionPhase::kAuthenticating:
      return {10s, 1s};
    case ConnectionPhase::kIdle:
      return {5min, 0s};
    case ConnectionPhase::kReceiving:
      return {5s, 2s};
    case ConnectionPhase::kSending:
      return {60s, 500ms};
    case ConnectionPhase::kHandling:
      break;
  }
  return {kUnlimited, kUnlimited};
}

thread_local const LoopHandle* current_handle = nullptr;

}  // namespace

void LoopHandle::post_function(std::move_only_function<void()> function) {
  const std::scoped_lock lock(mutex_);
  if (context_ != nullptr) asio::post(*context_, std::move(function));
}

void LoopHandle::dispatch_function(std::move_only_function<void()> function) {
  if (current_handle == this) {
    function();
  } else {
    post_function(std::move(function));
  }
}

ServerConnection::ServerConnection(EventLoop& loop, Socket socket)
    : loop_(loop), socket_(std::move(socket)), descriptor_(loop.get_context(), socket_.get_descriptor()) {
  loop_.connections_.push_back(*this);
  ++loop_.unauthenticated_count_;
}

ServerConnection::~ServerConnection() {
  if (is_linked()) loop_.remove_connection(*this);
  descriptor_.release();  // socket_ owns it.
}

void ServerConnection::set_phase(ConnectionPhase phase) {
  if (is_linked()) {
    loop_.unauthenticated_count_ += phase == ConnectionPhase::kAuthenticating;
    loop_.unauthenticated_count_ -= phase_ == ConnectionPhase::kAuthenticating;
  }
  phase_ = phase;
  progress_time_ = Clock::now();
  auto& connections = loop_.connections_;
  if (is_linked()) connections.splice(connections.end(), connections, connections.iterator_to(*this));
}

Awaitable<bool> ServerConnection::wait_until_ready(Transfer::Status status) {
  if (status == Transfer::kClosed || !is_linked()) co_return false;
  if (phase_ != ConnectionPhase::kAuthenticating) set_phase(phase_);
  if (status == Transfer::kDone) {
    co_await asio::post(loop_.get_context());
  } else {
    using Descriptor = asio::posix::stream_descriptor;
    co_await descriptor_.async_wait(status == Transfer::kNeedsReadable ? Descriptor::wait_read : Descriptor::wait_write,
                                    asio::as_tuple);
  }
  co_return is_linked();
}

Awaitable<size_t> ServerConnection::read_some(MutableByteSpan output) {
  while (true) {
    const Transfer transfer = socket_.read_some(output);
    if (transfer.status == Transfer::kDone) co_return transfer.size;
    if (!co_await wait_until_ready(transfer.status)) co_return 0;
  }
}

Awaitable<bool> ServerConnection::write_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const Transfer transfer = socket_.write_some(bytes);
    bytes = bytes.subspan(transfer.size);
    if (transfer.status == Transfer::kDone) continue;
    if (!co_await wait_until_ready(transfer.status)) co_return false;
  }
  co_return true;
}

Awaitable<> ServerConnection::send_refusal(ByteSpan bytes) {
  if (phase_ != ConnectionPhase::kAuthenticating) set_phase(ConnectionPhase::kAuthenticating);
  if (!co_await write_bytes(bytes)) co_return;
  shutdown(socket_.get_descriptor(), SHUT_WR);
  while (co_await read_some(loop_.get_scratch()) > 0) {
    if (!co_await wait_until_ready(Transfer::kDone)) break;
  }
}

EventLoop::EventLoop(ConnectionLimits limits, ConnectionHandler handler)
    : limits_(limits), handler_(std::move(handler)) {
  handle_->context_ = context_.get();
  asio::co_spawn(*context_, close_expired_connections(), asio::detached);
  thread_ = std::jthread([this] {
    current_handle = handle_.get();
    while (!context_->stopped()) {
      try {
        context_->run();
      } catch (const std::exception& exception) {
        spdlog::error("event loop error=\"{}\"", exception.what());
      }
    }
  });
}

EventLoop::~EventLoop() {
  stop_thread();
  context_.reset();  // Destroys the suspended coroutines and their connections.
}

void EventLoop::stop_thread() {
  context_->stop();
  if (thread_.joinable()) thread_.join();
  const std::scoped_lock lock(handle_->mutex_);
  handle_->context_ = nullptr;
}

bool EventLoop::admit_connection(Socket& socket) {
  const bool is_authentication_limited = unauthenticated_count_ >= limits_.max_unauthenticated_count;
  if (is_authentication_limited || connections_.size() >= limits_.max_count) {
    const auto idle_connection =
        std::ranges::find_if(connections_, [&, now = Clock::now()](const ServerConnection& connection) {
          if (is_authentication_limited && connection.phase_ != ConnectionPhase::kAuthenticating) return false;
          return now - connection.progress_time_ >= get_phase_limits(connection.phase_).eviction_delay;
        });
    if (idle_connection == connections_.end()) return false;
    close_connection(*idle_connection);
  }
  asio::co_spawn(*context_, serve_connection(std::make_unique<ServerConnection>(*this, std::move(socket))),
                 asio::detached);
  return true;
}

Awaitable<> EventLoop::serve_connection(std::unique_ptr<ServerConnection> connection) {
  try {
    co_await handler_(*connection);
  } catch (const std::exception& exception) {
    // An unauthenticated peer must not be able to fill the log.
    const bool is_trusted = connection->phase_ != ConnectionPhase::kAuthenticating;
    spdlog::log(is_trusted ? spdlog::level::warn : spdlog::level::debug, "connection closed error=\"{}\"",
                exception.what());
  }
}

Awaitable<> EventLoop::close_expired_connections() {
  asio::steady_timer timer(*context_);
  while (true) {
    timer.expires_after(1s);
    co_await timer.async_wait();
    const auto now = Clock::now();
    for (auto iterator = connections_.begin(); iterator != connections_.end();) {
      ServerConnection& connection = *iterator++;
      if (now - connection.progress_time_ >= get_phase_limits(connection.phase_).timeout) close_connection(connection);
    }
  }
}

void EventLoop::remove_connection(ServerConnection& connection) {
  connections_.erase(connections_.iterator_to(connection));
  unauthenticated_count_ -= connection.phase_ == ConnectionPhase::kAuthenticating;
}

void EventLoop::close_connection(ServerConnection& connection) {
  remove_connection(connection);
  connection.interrupt_wait();
}

}  // namespace tercet
