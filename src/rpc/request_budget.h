#pragma once

#include <array>
#include <deque>

#include "rpc/event_loop.h"

namespace tercet {

// Bounds the bytes of buffered requests. Large requests wait in arrival order; small ones, such as heartbeats, have
// a margin of their own. Thread-safe.
class RequestBudget {
 public:
  // Releases its bytes when destroyed.
  using Lease = std::shared_ptr<size_t>;

  static constexpr size_t kMaxSmallRequestBytes = 2 * kKiB;

  // A request of at most `max_overtaking_bytes` proceeds as soon as it fits, also before earlier ones.
  explicit RequestBudget(size_t limit_bytes, size_t max_overtaking_bytes = 0)
      : limit_bytes_(limit_bytes), max_overtaking_bytes_(std::max(max_overtaking_bytes, kMaxSmallRequestBytes)) {}
  // A request above the limit proceeds when it is the only one. Returns null at `deadline`.
  Awaitable<Lease> acquire_lease(EventLoop& loop, size_t size, Clock::time_point deadline = Clock::time_point::max());
  // Releases the bytes above `size`.
  void shrink_lease(const Lease& lease, size_t size);
  // Leases `size` bytes and returns them, uninitialized. Large buffers are reused while the limit has room for them,
  // which saves a page fault per 4 KiB of an ingest.
  Awaitable<std::shared_ptr<uint8_t[]>> acquire_buffer(EventLoop& loop, size_t size);

 private:
  struct Waiter {
    size_t size;
    std::shared_ptr<LoopHandle> loop;
    std::weak_ptr<asio::steady_timer> timer;  // Cancelled when the bytes are granted.
  };

  struct Buffer {
    size_t size = 0;
    std::unique_ptr<uint8_t[]> data;
  };

  Buffer take_buffer(size_t size);
  void return_buffer(Buffer buffer);
  bool has_space(size_t size) const;
  // Returns false if the waiter's bytes have been granted.
  bool try_remove_waiter(const std::shared_ptr<asio::steady_timer>& timer);
  void release_bytes(size_t size);

  size_t limit_bytes_;
  size_t max_overtaking_bytes_;
  std::mutex mutex_;
  size_t leased_bytes_ = 0;
  std::deque<Waiter> waiters_;
  std::array<Buffer, 4> spare_buffers_;
};

}  // namespace tercet
