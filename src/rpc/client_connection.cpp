#include "rpc/client_connection.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/resource_meter.h"
#include "base/throttle.h"

namespace tercet {
namespace {

constexpr Duration kSendQueueInterval = 100ms;

void check_not_stopped(const WaitLimits& limits) {
  if (limits.stop_token.stop_requested()) throw_error(ErrorCode::kCancelled, "the call was cancelled");
}

}  // namespace

bool ClientConnection::write_bytes(ByteSpan bytes, const WaitLimits& limits, bool has_more) {
  const IoScope io_scope(IoKind::kTransfer);
  throttle_transfer(socket_.get_descriptor(), TransferDirection::kSend, bytes.size(), limits.stop_token);
  check_not_stopped(limits);
  while (!bytes.empty()) {
    const Transfer transfer = socket_.write_some(bytes, has_more);
    if (transfer.status == Transfer::kClosed) return false;
    if (transfer.status != Transfer::kDone) wait_until_ready(transfer.status, limits);
    bytes = bytes.subspan(transfer.size);
  }
  return true;
}

size_t ClientConnection::read_some(MutableByteSpan output, const WaitLimits& limits) {
  check_not_stopped(limits);
  while (true) {
    const Transfer transfer = socket_.read_some(output);
    throttle_transfer(socket_.get_descriptor(), TransferDirection::kReceive, transfer.size, limits.stop_token);
    if (transfer.status == Transfer::kDone || transfer.status == Transfer::kClosed) return transfer.size;
    wait_until_ready(transfer.status, limits);
  }
}

void ClientConnection::wait_until_ready(Transfer::Status status, const WaitLimits& limits) const {
  const int descriptor = socket_.get_descriptor();
  pollfd request{.fd = descriptor, .events = static_cast<short>(status == Transfer::kNeedsReadable ? POLLIN : POLLOUT)};
  const std::stop_callback wake_on_stop(limits.stop_token, [descriptor] { shutdown(descriptor, SHUT_RDWR); });
  const auto compute_deadline = [&] {
    return std::min(limits.deadline, Clock::now() + std::min<Duration>(limits.timeout, 24h * 7));
  };
  auto deadline = compute_deadline();
  // The kernel can hold more of a request than a slow link carries within the timeout, so it is progress if the peer
  // acknowledges bytes.
  std::optional<int> queued_bytes;
  int ready_count = 0;
  do {
    Duration wait_time = std::max(0ms, std::chrono::ceil<Duration>(deadline - Clock::now()));
    if (queued_bytes != 0) wait_time = std::min(wait_time, kSendQueueInterval);
    ready_count = poll(&request, 1, static_cast<int>(wait_time.count()));
    if (ready_count != 0) continue;
    int size = 0;
    ioctl(descriptor, SIOCOUTQ, &size);
    if (size < queued_bytes.value_or(0)) deadline = compute_deadline();
    queued_bytes = size;
    if (Clock::now() >= deadline && limits.should_keep_waiting && limits.should_keep_waiting()) {
      deadline = Clock::now() + kSendQueueInterval;
    }
  } while (ready_count < 0 ? errno == EINTR : ready_count == 0 && Clock::now() < deadline);
  check_not_stopped(limits);
  if (ready_count <= 0) throw_error(ErrorCode::kUnavailable, "no answer within timeout={}", limits.timeout);
}

}  // namespace tercet
