#include "exchange/fetch_watchdog.h"

namespace tercet {

FetchWatchdog::Verdict FetchWatchdog::check_link(const RpcClient& client, const std::string& address,
                                                 Duration timeout) {
  // An older connection belongs to an earlier silence, or retransmits its SYN too rarely.
  if (!test_socket_ || Clock::now() - connect_time_ >= timeout) {
    test_socket_.emplace(Socket::open_connection(address, nullptr, {.timeout = timeout}));
    connect_time_ = Clock::now();
  }
  pollfd event{.fd = test_socket_->get_descriptor(), .events = POLLOUT};
  if (poll(&event, 1, 0) > 0) return Verdict::kFailed;
  return client.has_received_from(address, timeout) ? Verdict::kDelayed : Verdict::kSilent;
}

}  // namespace tercet
