// A producer's table for one Aggregation.
#pragma once

#include "jobs/sketches/block_input.h"
#include "sketch/key_runs.h"

namespace tercet::statistics {

// These return the memory of an aggregation, and the part of it that comes from a TableArena.
size_t get_aggregation_bytes(const Aggregation& aggregation);
size_t get_arena_bytes(const Aggregation& aggregation);

// The first bucket filters of a key's aggregations share a rejection table, which maps the top bits of a hash to one
// bit for each. The bit is set if the filter rejects all such hashes. Returns the size that `aggregation` needs, or 0.
size_t get_rejection_table_size(const Aggregation& aggregation);

using RowList = std::array<uint16_t, kMaxBlockRowCount + kArrayPaddingBytes>;

// What the aggregators of one shard share.
struct ShardState {
  MemoryBudget& budget;
  TableArena& arena;
  UpdateLog& update_log;
  // These two belong to the thread that is using the shard.
  BlockInput* input = nullptr;
  ChunkWriter* output = nullptr;
};

// What the aggregators of one key share in a block.
struct BlockKeys {
  HashedKeys hashed;
  const uint16_t* rejections = nullptr;  // The entry of the rejection table for each row.
  std::span<const KeyRun> runs;
};

class Aggregator {
 public:
  Aggregator(const ShardState& state, const Aggregation& aggregation) : state_(state), aggregation_(aggregation) {}
  virtual ~Aggregator() = default;

  // Counts `rows`, which its filter selects of the current block. Returns those whose keys add_rows needs, which are
  // valid until the next call, and adds the forms of those keys to `demand`.
  RowSet select_rows(RowSet rows, HashDemand& demand);
  // Adds `rows`, or prefetches for some and returns those, listed in `buffer`. The caller then passes them to
  // add_prefetched_rows, best after some other work.
  virtual std::span<uint16_t> add_rows(const BlockKeys& keys, RowSet rows, RowList& buffer) = 0;
  virtual void add_prefetched_rows(const HashedKeys& /*keys*/, std::span<uint16_t> /*rows*/) {}
  // Writes the table and the totals. No other call may follow.
  void finish_output();

 protected:
  virtual void add_demand(HashDemand& demand) const = 0;
  virtual RowSet sample_rows(RowSet rows) { return rows; }
  virtual void drain_table() = 0;

  const Aggregation& get_aggregation() const { return aggregation_; }
  BlockInput& get_input() const { return *state_.input; }
  Totals& get_totals() { return totals_; }
  PartialSink make_sink(ChunkKind kind = ChunkKind::kPartial) const;

 private:
  const ShardState& state_;
  const Aggregation& aggregation_;
  Totals totals_;
};

// The arguments must outlive the result. `rejection_bit` is its mask in the rejection table, if it uses one.
std::unique_ptr<Aggregator> create_aggregator(const ShardState& state, const Aggregation& aggregation,
                                              uint16_t rejection_bit);

}  // namespace tercet::statistics
