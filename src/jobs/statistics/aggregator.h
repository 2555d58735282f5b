#pragma once

#include "jobs/statistics/protocol.h"
#include "record/filter.h"

namespace tercet::statistics {

// Returns the memory of an aggregation, and the part of it that every selected record can access.
size_t get_aggregation_bytes(const Aggregation& aggregation);
size_t get_cached_bytes(const Aggregation& aggregation);
// Returns the part of that memory that comes from a TableArena.
size_t get_arena_bytes(const Aggregation& aggregation);
// Returns the size that the rejection table of its group needs, or 0 if the aggregation does not use that table.
size_t get_rejection_table_size(const Aggregation& aggregation);

// Per-row arrays that one thread's groups share. A result is valid until its method's next call. Each form of a weight
// column is computed once per block, unless a pass has more than kWeightColumnCount such columns.
class BlockScratch {
 public:
  static constexpr size_t kWeightColumnCount = 3;
  static constexpr size_t kMemoryBytes =
      kMaxBlockRowCount * (2 * sizeof(uint16_t) + kWeightColumnCount * (2 * sizeof(uint32_t) + sizeof(int64_t)));
  explicit BlockScratch(MemoryBudget& budget);

  void start_block();
  WeightHalves split_weights(BlockView& block, uint32_t word);
  SignedWeights get_signed_weights(BlockView& block, size_t sign_word, std::optional<uint32_t> word);
  std::span<uint16_t> list_rows(std::span<const uint64_t> bitmap);

  Array<uint16_t> rejections;  // Of the current key.

 private:
  Array<uint16_t> rows_;
  Array<uint32_t> weight_halves_;
  Array<int64_t> products_;
  std::vector<std::pair<uint32_t, WeightHalves>> split_columns_;
  std::vector<std::pair<std::optional<uint32_t>, SignedWeights>> signed_columns_;
};

// One thread's tables for the aggregations of a KeyGroup. `arena`, `group` and `output` must outlive it.
class GroupAggregator {
 public:
  GroupAggregator(MemoryBudget& budget, TableArena& arena, const Schema& schema, const KeyGroup& group,
                  ChunkWriter& output);
  GroupAggregator(GroupAggregator&&) noexcept;
  ~GroupAggregator();

  bool has_candidates() const;
  // The blocks of the stored sample come first, then start_records, then the other blocks. `filters` must have started
  // `block`.
  void add_sample_block(BlockView& block, FilterSet& filters, KeyHasher& hasher, BlockScratch& scratch);
  void start_records();
  void add_block(BlockView& block, FilterSet& filters, KeyHasher& hasher, BlockScratch& scratch);
  // Writes and resets every table.
  void drain_tables();

 private:
  class Aggregator;

  // Calls `visit(aggregator, keys)` for each aggregator whose filter selects a row, and hashes the keys at most once.
  void visit_aggregators(BlockView& block, FilterSet& filters, KeyHasher& hasher, auto visit);

  KeyLayout layout_;
  CipherKey cipher_key_;
  HashDemand demand_;
  size_t sign_word_;
  std::vector<Aggregator> aggregators_;
  // Indexed by the top bits of a hash. An aggregator's bit is set if its first bucket filter rejects all such hashes.
  Array<uint16_t> rejection_table_;
};

}  // namespace tercet::statistics
