#include "metadata/supervisor/raft_watchdog.h"

#include <spdlog/spdlog.h>

namespace tercet {
namespace {

constexpr Duration kIdleTimeout = 5s;  // Without a commit for this long, the watchdog sends its own write.
constexpr Duration kCommitTimeout = 1s;
constexpr Duration kStallTimeout = 10s;
constexpr int kMinFailureCount = 3;
constexpr Duration kSuspensionDuration = 3s;  // Two of etcd's longest election timeouts.

}  // namespace

void RaftWatchdog::restart_timer() {
  progress_time_ = Clock::now();
  failure_count_ = 0;
}

void RaftWatchdog::record_status(bool is_leader, uint64_t commit_index) {
  is_leader_ = is_leader;
  if (std::exchange(commit_index_, commit_index) != commit_index) restart_timer();
}

void RaftWatchdog::check_progress(EtcdClient& etcd, size_t member_index, const EtcdProcess& process) {
  if (!is_leader_ || Clock::now() - progress_time_ < kIdleTimeout) return;
  try {
    etcd.commit_barrier(member_index, kCommitTimeout);
  } catch (const Error& error) {
    if (++failure_count_ < kMinFailureCount || Clock::now() - progress_time_ < kStallTimeout) return;
    spdlog::warn("raft_leader_stalled error={:?}", std::string_view(error.what()));
    process.suspend_process(kSuspensionDuration);
    is_leader_ = false;
  }
  restart_timer();
}

}  // namespace tercet
