#pragma once

#include <optional>

#include "base/types.h"

namespace tercet {

// The kernel's view of a TCP connection. Unlike a call's duration, it does not depend on when either process runs.
struct TcpStatus {
  bool has_unacknowledged_packets = false;  // Includes the SYN.
  // Absent until the peer has acknowledged a packet that was sent only once.
  std::optional<std::chrono::microseconds> min_round_trip_time;
  uint64_t received_bytes = 0;  // Includes those that wait in the socket.
  Duration receive_idle_time{};
};

// Returns the default values if `descriptor` is no TCP socket.
TcpStatus read_tcp_status(int descriptor);

}  // namespace tercet
