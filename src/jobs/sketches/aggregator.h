#pragma once

#include "jobs/sketches/block_scratch.h"
#include "jobs/sketches/protocol.h"

namespace tercet::statistics {

// Returns the memory of an aggregation, and the part of it that every selected record can access.
size_t get_aggregation_bytes(const Aggregation& aggregation);
size_t get_cached_bytes(const Aggregation& aggregation);
// Returns the part of that memory that comes from a TableArena.
size_t get_arena_bytes(const Aggregation& aggregation);
// Returns the size that the rejection table of its group needs, or 0 if the aggregation does not use that table.
size_t get_rejection_table_size(const Aggregation& aggregation);

// What one thread's groups share in a pass.
struct ScanState {
  FilterSet filters;
  KeyHasher hasher;
  BlockScratch scratch;
  GatheredBlock gathered_block;
};

// One thread's tables for the aggregations of a KeyGroup. `arena`, `group` and `output` must outlive it.
class GroupAggregator {
 public:
  GroupAggregator(MemoryBudget& budget, TableArena& arena, const Schema& schema, const KeyGroup& group,
                  ChunkWriter& output);
  GroupAggregator(GroupAggregator&&) noexcept;
  ~GroupAggregator();

  bool has_candidates() const;
  // The blocks of the stored sample come first, then start_records, then the other blocks. The filters and the scratch
  // of `state` must have started `block`.
  void add_sample_block(BlockView& block, ScanState& state);
  void start_records();
  void add_block(BlockView& stored_block, ScanState& state);
  // Writes and resets every table.
  void drain_tables();

 private:
  class Aggregator;

  // Selects the rows of any aggregator in `state.gathered_block`, if they are so few that this pays.
  bool try_gather_rows(BlockView& block, ScanState& state) const;
  // Calls `visit(aggregator, keys)` for each aggregator whose filter selects a row, and hashes the keys at most once.
  void visit_aggregators(BlockView& block, ScanState& state, auto visit);

  KeyLayout layout_;
  CipherKey cipher_key_;
  HashDemand demand_;
  size_t sign_word_;
  std::vector<Aggregator> aggregators_;
  // Indexed by the top bits of a hash. An aggregator's bit is set if its first bucket filter rejects all such hashes.
  Array<uint16_t> rejection_table_;
};

}  // namespace tercet::statistics
