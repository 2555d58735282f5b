// One copy of a scan's tables. A *shard* is consecutive key groups under one mutex, so that the threads which share the
// copy update different shards at the same time. journal/design/shared-sketch-tables.md has the measurements.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "jobs/sketches/group_aggregator.h"

namespace tercet::statistics {

// Thread-safe. The other arguments of each method belong to the calling thread.
class ShardedTables {
 public:
  // `parameters` must outlive it.
  ShardedTables(MemoryBudget& budget, const ScanParameters& parameters, size_t thread_count);

  // Adds the block that `input` and `hasher` have started. Key i of `hasher` is that of the parameters' group i.
  void add_block(BlockInput& input, KeyHasher& hasher, ChunkWriter& output);
  // The last of the `thread_count` calls writes the tables.
  void finish_thread(ChunkWriter& output);

 private:
  struct Shard {
    Shard(MemoryBudget& budget, std::span<const KeyGroup> key_groups, size_t first_key_index, size_t update_log_bytes);

    std::mutex mutex;
    bool has_failed = false;  // An exception has interrupted an update.
    TableArena arena;
    UpdateLog update_log;
    ShardState state;
    std::vector<GroupAggregator> groups;
  };

  std::deque<Shard> shards_;
  std::atomic<size_t> unfinished_thread_count_;
};

}  // namespace tercet::statistics
