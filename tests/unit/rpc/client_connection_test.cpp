#include "rpc/client_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "base/error.h"
#include "base/parallel.h"

namespace tercet {
namespace {

class SlowPeerTest : public testing::Test {
 protected:
  // Sends a request to a peer that reads 4 KiB per `read_interval`, and returns the size of its response.
  static size_t send_request(Duration read_interval) {
    constexpr size_t kRequestBytes = 512 * kKiB;
    constexpr int kReadBytes = 4 * kKiB;
    const Socket listener = Socket::open_listener("127.0.0.1:0");
    setsockopt(listener.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &kReadBytes, sizeof(kReadBytes));
    const std::jthread peer([&](const std::stop_token& stop_token) {
      while (sleep_unless_stopped(1ms, stop_token)) {
        std::optional<Socket> socket = listener.accept_connection(nullptr);
        if (!socket) continue;
        Bytes buffer(kReadBytes);
        for (size_t size = 0; sleep_unless_stopped(read_interval, stop_token);) {
          size += socket->read_some(buffer).size;
          if (size == kRequestBytes) socket->write_some(ByteSpan(buffer).first(1), false);
        }
      }
    });
    ClientConnection connection(format_text("127.0.0.1:{}", listener.get_local_port()), nullptr);
    const WaitLimits limits{.timeout = 4s};
    connection.write_bytes(Bytes(kRequestBytes), limits);
    Bytes response(1);
    return connection.read_some(response, limits);
  }
};

TEST_F(SlowPeerTest, AcknowledgedBytesRestartTheTimeout) { EXPECT_EQ(send_request(50ms), 1); }

TEST_F(SlowPeerTest, UnacknowledgedBytesTimeOut) { EXPECT_THROW(send_request(1h), Error); }

}  // namespace
}  // namespace tercet
