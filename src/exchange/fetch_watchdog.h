#pragma once

#include "rpc/client.h"
#include "rpc/socket.h"

namespace tercet {

// Decides whether a fetch that has received nothing for its timeout keeps its connection.
//
// Its bytes may wait in the queue of a congested link. Closing the connection would waste them, and its retry would
// wait behind them. So the fetch fails only if a new connection to its producer is accepted or refused first. Until
// then a retry cannot succeed, and the leader decides whether the link is broken.
class FetchWatchdog {
 public:
  enum class Verdict : uint8_t {
    kFailed,
    kSilent,
    kDelayed,  // Other connections still receive bytes from the producer.
  };

  // Call it repeatedly once the fetch has been silent for `timeout`. It waits only for a name lookup.
  Verdict check_link(const RpcClient& client, const std::string& address, Duration timeout);

 private:
  std::optional<Socket> test_socket_;
  Clock::time_point connect_time_;
};

}  // namespace tercet
