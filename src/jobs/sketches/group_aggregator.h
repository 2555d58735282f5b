#pragma once

#include "jobs/sketches/aggregator.h"

namespace tercet::statistics {

// What one thread lends to the groups that it visits.
struct ThreadBuffers {
  ThreadBuffers(MemoryBudget& budget, const Schema& schema, ChunkWriter& output);
  static size_t get_memory_bytes(const Schema& schema);

  KeyHasher hasher;
  Array<uint16_t> rejections;
  Array<uint16_t> rows;
  ChunkWriter& output;
};

// The tables of a KeyGroup. It hashes each key at most once for all of them. Not thread-safe.
class GroupAggregator {
 public:
  // `arena` and `group` must outlive it.
  GroupAggregator(MemoryBudget& budget, TableArena& arena, const Schema& schema, const KeyGroup& group);
  static size_t get_arena_bytes(const KeyGroup& group);

  // `block` is the open one of `window`.
  void add_block(RecordWindow& window, const WindowBlock& block, ThreadBuffers& buffers);
  void finish_output(ChunkWriter& output);

 private:
  struct Member {
    std::unique_ptr<Aggregator> aggregator;
    bool uses_rejections = false;
    RowSet rows;  // Of the current block.
  };

  // Lists the rows of the members that pass `is_included`, unless they may be more than 1 in `row_interval`.
  std::optional<Rows> list_sparse_rows(const WindowBlock& block, size_t row_interval, ThreadBuffers& buffers,
                                       auto is_included) const;

  KeyLayout layout_;
  CipherKey cipher_key_;
  std::vector<Member> members_;
  std::span<uint16_t> rejection_table_;
};

}  // namespace tercet::statistics
