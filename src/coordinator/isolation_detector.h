#pragma once

#include <mutex>
#include <set>

#include "metadata/metadata_store.h"
#include "protocol/worker_protocol.h"
#include "rpc/server.h"

namespace tercet {

// Lets a standby notice a leader that holds its lease but is cut off from most live workers. A worker polls a standby
// only while it cannot reach the leader, so workers that are really down cause no takeover. Thread-safe.
class IsolationDetector {
 public:
  // Answers the workers' polls until the scheduler replaces the handler.
  explicit IsolationDetector(RpcServer& server);
  // Reads the leader's worker records, if they are needed. Call it periodically, with the catalog's `removed_ids`.
  void refresh_members(MetadataReader& reader, const std::set<WorkerId>& removed_ids);
  // Does not block.
  bool is_leader_isolated(uint64_t leader_epoch);

 private:
  struct Complaint {
    Clock::time_point time;
    LeaderContact contact;
    bool is_repeated = false;  // The worker has tried every coordinator since its previous complaint.
  };

  std::mutex mutex_;
  std::map<WorkerId, Complaint> complaints_;
  uint64_t epoch_ = 0;
  Clock::time_point epoch_time_;
  // As of `refresh_time_`.
  std::map<WorkerId, Duration> down_durations_;  // Of every member.
  std::set<WorkerId> removed_ids_;
  std::optional<Clock::time_point> refresh_time_;
  // The first `down_durations_` of `epoch_`. They may be an earlier leader's, so only another value shows an outage.
  std::map<WorkerId, Duration> initial_down_durations_;
};

}  // namespace tercet
