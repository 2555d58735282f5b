#pragma once

#include <mutex>

#include "protocol/worker_protocol.h"
#include "rpc/server.h"

namespace tercet {

// Lets a standby notice a leader that holds its lease but is cut off from most workers. A worker polls a standby
// only while it cannot reach the leader, so workers that are really down cause no takeover. Thread-safe.
class IsolationDetector {
 public:
  // Answers the workers' polls until the scheduler replaces the handler.
  explicit IsolationDetector(RpcServer& server);
  bool is_leader_isolated(uint64_t leader_epoch);

 private:
  struct Complaint {
    Clock::time_point time;
    LeaderContact contact;
  };
  std::mutex mutex_;
  std::map<WorkerId, Complaint> complaints_;
  uint64_t epoch_ = 0;
  Clock::time_point epoch_time_;
};

}  // namespace tercet
