#pragma once

#include <mutex>
#include <set>

#include "base/config.h"
#include "protocol/worker_protocol.h"
#include "rpc/server.h"

namespace tercet {

// Lets a standby notice a leader that holds its lease but is cut off from most workers. A worker polls a standby
// only while it cannot reach the leader, so workers that are really down cause no takeover. Thread-safe.
class IsolationDetector {
 public:
  // Answers the workers' polls until the scheduler replaces the handler.
  IsolationDetector(RpcServer& server, Path config_path);
  bool is_leader_isolated(uint64_t leader_epoch);

 private:
  struct Complaint {
    Clock::time_point time;
    LeaderContact contact;
    std::string worker_name;
  };
  void refresh_configured_names();

  const Path config_path_;
  std::filesystem::file_time_type config_write_time_;
  std::set<std::string> configured_names_;
  size_t removed_worker_count_ = 0;
  std::mutex mutex_;
  std::map<WorkerId, Complaint> complaints_;
  uint64_t epoch_ = 0;
  Clock::time_point epoch_time_;
};

}  // namespace tercet
