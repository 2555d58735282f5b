#include "rpc/listener.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <csignal>

#include "base/error.h"

namespace tercet {
namespace {

constexpr size_t kMinConnectionCount = 8;

Awaitable<> sleep_for(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait();
}

// Returns `socket` if `loop` has no slot for it.
Awaitable<std::unique_ptr<Socket>> offer_connection(EventLoop& loop, std::unique_ptr<Socket> socket) {
  co_return loop.admit_connection(*socket) ? nullptr : std::move(socket);
}

}  // namespace

Listener::Listener(const std::string& address, const Credentials& credentials, const ListenerOptions& options,
                   const ConnectionHandler& handler)
    : tls_(TlsContext::create_context(credentials, TlsRole::kServer)),
      socket_(Socket::open_listener(address)),
      address_(format_text("{}:{}", address.substr(0, address.rfind(':')), socket_.get_local_port())) {
  check_input(!credentials.token.empty(), "the listener on {} needs a non-empty token", address);
  std::signal(SIGPIPE, SIG_IGN);  // sendfile has no MSG_NOSIGNAL.
  const size_t thread_count = std::max<size_t>(options.thread_count, 1);
  const auto count_connections = [&](size_t connection_bytes) {
    return std::max(options.memory_bytes / connection_bytes, kMinConnectionCount) / thread_count + 1;
  };
  const size_t connection_bytes = options.connection_bytes + (tls_ ? kTlsSessionBytes : 0);
  const size_t authentication_bytes = options.authentication_bytes + (tls_ ? kMaxTlsHandshakeBytes : 0);
  const ConnectionLimits limits{count_connections(connection_bytes),
                                count_connections(connection_bytes + authentication_bytes)};
  while (loops_.size() < thread_count) loops_.push_back(std::make_unique<EventLoop>(limits, handler));
  asio::co_spawn(loops_[0]->get_context(), accept_connections(), asio::detached);
}

Listener::~Listener() {
  for (const auto& loop : loops_) loop->stop_thread();
  // The other loops can hold a continuation of accept_connections, which refers to the first loop.
  while (loops_.size() > 1) loops_.pop_back();
}

Awaitable<> Listener::accept_connections() {
  asio::posix::stream_descriptor descriptor(loops_[0]->get_context(),
                                            fcntl(socket_.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  while (true) {
    try {
      // One connection per wake-up, so that established connections are served in between.
      co_await descriptor.async_wait(asio::posix::stream_descriptor::wait_read);
      if (auto socket = socket_.accept_connection(tls_.get())) co_await distribute_connection(std::move(*socket));
      continue;
    } catch (const std::exception& exception) {
      spdlog::warn("accept failed address={} error=\"{}\"", address_, exception.what());
    }
    co_await sleep_for(100ms);
  }
}

Awaitable<> Listener::distribute_connection(Socket socket) {
  auto pending_socket = std::make_unique<Socket>(std::move(socket));
  for (size_t attempt_count = 1;; ++attempt_count) {
    EventLoop& loop = *loops_[next_loop_index_++ % loops_.size()];
    auto offer = offer_connection(loop, std::move(pending_socket));
    if (&loop == loops_[0].get()) {
      pending_socket = co_await std::move(offer);
    } else {
      pending_socket = co_await asio::co_spawn(loop.get_context(), std::move(offer));
    }
    if (!pending_socket) co_return;
    if (attempt_count % loops_.size() == 0) co_await sleep_for(2ms);
  }
}

}  // namespace tercet
