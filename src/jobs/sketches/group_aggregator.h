#pragma once

#include "jobs/sketches/aggregator.h"

namespace tercet::statistics {

// One copy of the tables of a KeyGroup. It hashes each key at most once for all of them.
class GroupAggregator {
 public:
  // `state` and `group` must outlive it. `key_index` is that of the group's key in every thread's hasher.
  GroupAggregator(const ShardState& state, size_t key_index, const KeyGroup& group);
  static size_t get_arena_bytes(const KeyGroup& group);

  // Adds the block that the state's input and `hasher` have started.
  void add_block(KeyHasher& hasher);
  void finish_output();

 private:
  struct Member {
    std::unique_ptr<Aggregator> aggregator;
    uint32_t filter_index = 0;
    bool uses_rejections = false;
    RowSet rows;  // Of the current block.
  };

  // Lists the rows of the members that pass `is_included`, unless they may be more than 1 in `row_interval`.
  std::optional<Rows> list_sparse_rows(size_t row_interval, RowList& rows, auto is_included) const;
  void add_rows(const BlockKeys& keys);

  const ShardState& state_;
  size_t key_index_;
  std::vector<Member> members_;
  std::vector<KeyRun> runs_;  // Of the current block.
  std::span<uint16_t> rejection_table_;
};

}  // namespace tercet::statistics
