#include "rpc/tcp_status.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace tercet {

TcpStatus read_tcp_status(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  TcpStatus status{.has_unacknowledged_packets = info.tcpi_unacked > 0,
                   .received_bytes = info.tcpi_bytes_received,
                   .receive_idle_time = Duration(info.tcpi_last_data_recv)};
  if (info.tcpi_min_rtt != UINT32_MAX) status.min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt);
  return status;
}

}  // namespace tercet
