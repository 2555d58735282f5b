#include "coordinator/summaries/round_space_queue.h"

namespace tercet {

class RoundSpaceQueue::Request final : public RoundSpaceRequest {
 public:
  Request(RoundSpaceQueue& queue, std::shared_ptr<const RoundSpaceOwner> owner, double size, double max_size)
      : queue_(queue), owner_(std::move(owner)), size_(size), max_size_(max_size) {
    const std::scoped_lock lock(queue_.mutex_);
    queue_.requests_.push_back(this);
  }
  Request(const Request&) = delete;
  ~Request() override {
    const std::scoped_lock lock(queue_.mutex_);
    std::erase(queue_.requests_, this);
  }

  bool try_acquire_space() override {
    constexpr double kMaxSmallRoundShare = 0.01;
    const std::scoped_lock lock(queue_.mutex_);
    double preceding_size = 0;
    for (bool is_older = true; const Request* other : queue_.requests_) {
      if (other == this) is_older = false;
      if (other != this && must_wait_for(*other, is_older)) preceding_size += other->size_;
    }
    is_granted_ |=
        preceding_size == 0 || size_ <= kMaxSmallRoundShare * max_size_ || preceding_size + size_ <= max_size_;
    return is_granted_;
  }

 private:
  bool must_wait_for(const Request& other, bool is_older) const {
    if (other.owner_->is_stalled) return false;
    if (other.is_granted_)
      return other.owner_->priority >= owner_->priority || other.owner_->batch_id == owner_->batch_id;
    return other.owner_->priority > owner_->priority || (other.owner_->priority == owner_->priority && is_older);
  }

  RoundSpaceQueue& queue_;
  const std::shared_ptr<const RoundSpaceOwner> owner_;
  const double size_;
  const double max_size_;
  bool is_granted_ = false;  // Guarded by the queue's lock.
};

std::unique_ptr<RoundSpaceRequest> RoundSpaceQueue::add_request(std::shared_ptr<const RoundSpaceOwner> owner,
                                                                double size, double max_size) {
  return std::make_unique<Request>(*this, std::move(owner), size, max_size);
}

}  // namespace tercet
