#pragma once

#include <atomic>
#include <mutex>

#include "rpc/client.h"

namespace tercet {

// A worker's route to the current leader. Thread-safe.
class LeaderConnection {
 public:
  LeaderConnection(const ProcessConfig& config, RpcClient& client)
      : addresses_(config.coordinator_addresses), client_(client) {}

  // Calls the presumed leader once. If it is unreachable, has other credentials or does not lead, the next call tries
  // another coordinator. Each response has an `epoch`; one below the highest seen throws kNotLeader.
  template <class Request>
  Request::Response call_leader(const Request& request, const CallOptions& options = {}) {
    size_t index = leader_index_;
    try {
      auto response = client_.call_method(addresses_[index], request, options);
      check_epoch(response.epoch);
      return response;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kNotLeader ||
          error.get_code() == ErrorCode::kUnauthenticated) {
        leader_index_.compare_exchange_strong(index, (index + 1) % addresses_.size());
      }
      throw;
    }
  }
  const std::string& get_leader_address() const { return addresses_[leader_index_]; }
  // Returns the highest epoch seen, or 0.
  uint64_t get_epoch() const { return epoch_; }

  // Returns a token that is stopped when a higher epoch is seen, to cancel a call to a paused leader.
  std::stop_token get_epoch_stop_token() const {
    const std::scoped_lock lock(mutex_);
    return epoch_stop_source_.get_token();
  }

 private:
  void check_epoch(uint64_t epoch) {
    const std::scoped_lock lock(mutex_);
    if (epoch < epoch_) throw_error(ErrorCode::kNotLeader, "epoch={} is below epoch={}", epoch, epoch_.load());
    const uint64_t previous_epoch = epoch_.exchange(epoch);
    if (previous_epoch != 0 && previous_epoch != epoch) std::exchange(epoch_stop_source_, {}).request_stop();
  }

  std::vector<std::string> addresses_;
  RpcClient& client_;
  std::atomic<size_t> leader_index_ = 0;
  mutable std::mutex mutex_;
  std::atomic<uint64_t> epoch_ = 0;
  std::stop_source epoch_stop_source_;
};

}  // namespace tercet
