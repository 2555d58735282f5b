#pragma once

#include "metadata/etcd_client.h"
#include "metadata/supervisor/etcd_process.h"

namespace tercet {

// Raft keeps a leader whose heartbeats arrive, even if its entries do not. This makes the other members elect another
// one, by suspending it. Unlike a restart, that keeps its vote and its log.
class RaftWatchdog {
 public:
  void record_status(bool is_leader, uint64_t commit_index);
  // Suspends `process` if it was last seen to lead, and has repeatedly failed to commit a write.
  void check_progress(EtcdClient& etcd, size_t member_index, const EtcdProcess& process);

 private:
  void restart_timer();

  bool is_leader_ = false;
  uint64_t commit_index_ = 0;
  int failure_count_ = 0;
  Clock::time_point progress_time_;
};

}  // namespace tercet
