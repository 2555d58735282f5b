#pragma once

#include "rpc/server.h"
#include "storage/stored_segment.h"
#include "worker/leader_connection.h"

namespace tercet {

// A worker's durable side: it serves segment writes and reads, keeps commit records, and in the background
// reconciles with the catalog, repairs, scrubs and deletes. It owns `data_directory` except for scratch/.
// Thread-safe.
class StorageNode {
 public:
  // `incarnation` is random for each start of the process. Background work stays within `memory_bytes`.
  StorageNode(const ProcessConfig& config, uint64_t incarnation, size_t memory_bytes, RpcServer& server,
              RpcClient& client, LeaderConnection& leader);
  ~StorageNode();

  // Returns the members of `range` from the group's member list, which it verifies against `range.group`. It may read
  // the disk. Throws kNotFound or kCorrupt, after which the group is to be reported as a bad replica.
  std::vector<LocalSegment> resolve_range(const GroupRange& range) const;
  // Throws if store_segment would fail for lack of disk space.
  void check_free_space() const;
  // Moves the finished segment file at `path` into the store and copies it to one peer. Both copies are durable
  // on return.
  StoredSegment store_segment(const Path& path, const SegmentInfo& info, const SegmentPlacement& placement,
                              const std::function<void()>& report_progress, const std::stop_token& stop_token);
  // Reports every copy on the disk again, since those that were looked for while it was missing count as absent.
  void rescan_files();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
