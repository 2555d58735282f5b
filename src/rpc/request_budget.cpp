#include "rpc/request_budget.h"

#include <algorithm>
#include <boost/asio/as_tuple.hpp>

namespace tercet {
namespace {

constexpr size_t kSmallRequestMarginBytes = 64 * kKiB;
// What a queued request holds besides its bytes.
constexpr size_t kRequestOverheadBytes = 384;
constexpr size_t kMinReusedBytes = 64 * kKiB;
constexpr size_t kMaxReusedBytes = kMiB;
constexpr size_t kReusedSizeStep = 16 * kKiB;

bool is_reused(size_t size) { return size >= kMinReusedBytes && size <= kMaxReusedBytes; }

}  // namespace

bool RequestBudget::has_space(size_t size) const {
  const size_t margin_bytes = size <= kMaxSmallRequestBytes ? kSmallRequestMarginBytes : 0;
  return leased_bytes_ == 0 || leased_bytes_ + size <= limit_bytes_ + margin_bytes;
}

Awaitable<RequestBudget::Lease> RequestBudget::acquire_lease(EventLoop& loop, size_t size, Clock::time_point deadline) {
  size = std::min(size, limit_bytes_);
  std::shared_ptr<asio::steady_timer> timer;
  {
    const std::scoped_lock lock(mutex_);
    if (has_space(size) && (waiters_.empty() || size <= max_overtaking_bytes_)) {
      leased_bytes_ += size;
    } else {
      timer = std::make_shared<asio::steady_timer>(loop.get_context(), deadline);
      waiters_.push_back({size, loop.get_handle(), timer});
    }
  }
  if (timer) {
    co_await timer->async_wait(asio::as_tuple);
    if (try_remove_waiter(timer)) {
      release_bytes(0);  // Grants the requests that it has held back.
      co_return nullptr;
    }
  }
  co_return Lease(new size_t(size), [this](const size_t* leased_size) {
    release_bytes(*leased_size);
    delete leased_size;
  });
}

bool RequestBudget::try_remove_waiter(const std::shared_ptr<asio::steady_timer>& timer) {
  const std::scoped_lock lock(mutex_);
  return std::erase_if(waiters_, [&](const Waiter& waiter) {
           return !waiter.timer.owner_before(timer) && !timer.owner_before(waiter.timer);
         }) > 0;
}

void RequestBudget::shrink_lease(const Lease& lease, size_t size) {
  if (size < *lease) release_bytes(std::exchange(*lease, size) - size);
}

Awaitable<std::shared_ptr<uint8_t[]>> RequestBudget::acquire_buffer(EventLoop& loop, size_t size) {
  if (is_reused(size)) size = divide_rounding_up(size, kReusedSizeStep) * kReusedSizeStep;
  Lease lease = co_await acquire_lease(loop, size + kRequestOverheadBytes);
  co_return std::shared_ptr<uint8_t[]>(take_buffer(size).data.release(), [this, size, lease](uint8_t* data) {
    return_buffer({size, std::unique_ptr<uint8_t[]>(data)});
  });
}

RequestBudget::Buffer RequestBudget::take_buffer(size_t size) {
  const std::scoped_lock lock(mutex_);
  if (auto* match = std::ranges::find(spare_buffers_, size, &Buffer::size); match != spare_buffers_.end()) {
    return std::exchange(*match, {});
  }
  size_t held_bytes = leased_bytes_;
  for (Buffer& spare : spare_buffers_) {
    if (held_bytes + spare.size > limit_bytes_) spare = {};
    held_bytes += spare.size;
  }
  return {size, std::make_unique_for_overwrite<uint8_t[]>(size)};
}

void RequestBudget::return_buffer(Buffer buffer) {
  if (!is_reused(buffer.size)) return;
  const std::scoped_lock lock(mutex_);
  Buffer& smallest = *std::ranges::min_element(spare_buffers_, {}, &Buffer::size);
  if (smallest.size < buffer.size) std::swap(smallest, buffer);
}

void RequestBudget::release_bytes(size_t size) {
  const std::scoped_lock lock(mutex_);
  leased_bytes_ -= size;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (!has_space(waiter->size) || (waiter != waiters_.begin() && waiter->size > max_overtaking_bytes_)) {
      ++waiter;
      continue;
    }
    leased_bytes_ += waiter->size;
    waiter->loop->post_function([weak_timer = waiter->timer] {
      if (const auto timer = weak_timer.lock()) timer->cancel();
    });
    waiter = waiters_.erase(waiter);
  }
}

}  // namespace tercet
