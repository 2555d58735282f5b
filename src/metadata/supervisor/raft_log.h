#pragma once

#include "base/file.h"
#include "metadata/log_position.h"

namespace tercet {

struct RaftLogSummary {
  uint64_t member_id = 0;
  LogPosition end;  // The last entry; index 0 for no log.
  uint64_t current_term = 0;
};

// Reads the write-ahead log in the data directory of etcd 3.4, which may be running. The log ends before the first
// torn or corrupt record of its last file.
RaftLogSummary read_raft_log(const Path& etcd_directory);
// Marks every entry of a stopped member's log as committed, as its election would. etcd syncs that mark late, and
// --force-new-cluster drops the entries after it, acknowledged ones included.
void commit_raft_log(const Path& etcd_directory);

}  // namespace tercet
