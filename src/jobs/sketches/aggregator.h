// A producer's table for one Aggregation.
#pragma once

#include "jobs/sketches/record_window.h"

namespace tercet::statistics {

// Returns the memory of an aggregation, the part of it that comes from a TableArena, and the part that most blocks
// access.
size_t get_aggregation_bytes(const Aggregation& aggregation);
size_t get_arena_bytes(const Aggregation& aggregation);
size_t get_cached_bytes(const Aggregation& aggregation);

// The first bucket filters of a key's aggregations share a rejection table, which maps the top bits of a hash to one
// bit for each. The bit is set if the filter rejects all such hashes. Returns the size that `aggregation` needs, or 0.
size_t get_rejection_table_size(const Aggregation& aggregation);

struct KeyedBlock {
  RecordWindow& window;
  const WindowBlock& block;  // The open one.
  HashedKeys keys;
  const uint16_t* rejections = nullptr;  // The entry of the rejection table for each row.
};

// Not thread-safe, but successive calls may come from different threads, each with its own `output`.
class Aggregator {
 public:
  explicit Aggregator(const Aggregation& aggregation) : aggregation_(aggregation) {}
  virtual ~Aggregator() = default;

  virtual void add_demand(HashDemand& demand) const = 0;
  // Returns the rows of `block` whose keys add_rows needs. They are valid until the next call.
  RowSet select_rows(const WindowBlock& block);
  void add_rows(const KeyedBlock& block, RowSet rows, ChunkWriter& output);
  // Writes the table and the totals. No other call may follow.
  void finish_output(ChunkWriter& output);

 protected:
  virtual RowSet sample_rows(const WindowBlock& /*block*/, RowSet rows) { return rows; }
  virtual void update_table(const KeyedBlock& block, RowSet rows) = 0;
  virtual void drain_table() = 0;

  const Aggregation& get_aggregation() const { return aggregation_; }
  Totals& get_totals() { return totals_; }
  PartialSink make_sink(ChunkKind kind = ChunkKind::kPartial);

 private:
  const Aggregation& aggregation_;
  Totals totals_;
  ChunkWriter* output_ = nullptr;
};

// `arena` and `aggregation` must outlive the result. `rejection_bit` is its mask in the rejection table, if it uses
// one.
std::unique_ptr<Aggregator> create_aggregator(MemoryBudget& budget, TableArena& arena, const Aggregation& aggregation,
                                              uint16_t rejection_bit);

}  // namespace tercet::statistics
