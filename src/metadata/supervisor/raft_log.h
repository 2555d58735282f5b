#pragma once

#include "base/file.h"
#include "metadata/log_position.h"

namespace tercet {

struct RaftLogSummary {
  uint64_t member_id = 0;
  LogPosition end;  // The last entry; index 0 for no log.
};

// Reads the write-ahead log in the data directory of etcd 3.4, which may be running. The log ends before the first
// torn or corrupt record of its last file.
RaftLogSummary read_raft_log(const Path& etcd_directory);

}  // namespace tercet
