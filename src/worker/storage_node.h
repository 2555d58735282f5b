#pragma once

#include "rpc/server.h"
#include "storage/stored_segment.h"
#include "worker/leader_connection.h"

namespace tercet {

class DiskSet;

// A worker's durable side: it serves segment writes and reads, keeps commit records, and in the background
// reconciles with the catalog, repairs, scrubs and deletes. It owns the disks except for scratch/ and summaries/.
// Thread-safe.
class StorageNode {
 public:
  // `incarnation` is random for each start of the process. Background work stays within `memory_bytes`.
  StorageNode(const ProcessConfig& config, DiskSet& disks, uint64_t incarnation, size_t memory_bytes, RpcServer& server,
              RpcClient& client, LeaderConnection& leader);
  ~StorageNode();

  struct ResolvedRange {
    Path disk_directory;
    std::vector<LocalSegment> segments;
  };

  size_t get_disk_count() const;
  // Returns the members of `range` from the group's member list, which it verifies against `range.group`. It may read
  // the disk. Throws kNotFound or kCorrupt, after which the group is to be reported as a bad replica.
  ResolvedRange resolve_range(const GroupRange& range) const;
  // Throws if store_segment would fail for lack of disk space.
  void check_free_space() const;
  // Moves the finished segment file at `path` into the store and copies it to one peer. Both copies are durable
  // on return.
  StoredSegment store_segment(const Path& path, const SegmentInfo& info, const SegmentPlacement& placement,
                              const std::function<void()>& report_progress, const std::stop_token& stop_token);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
