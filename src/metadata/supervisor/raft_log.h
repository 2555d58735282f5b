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
// Prepares a stopped member's log for --force-new-cluster, which panics on a learner and drops the entries that are not
// marked as committed. etcd syncs that mark late, so they can be acknowledged ones. Appends the member's promotion,
// which etcd ignores for a voter, and marks every entry as committed.
void prepare_sole_member_log(const Path& etcd_directory);

}  // namespace tercet
