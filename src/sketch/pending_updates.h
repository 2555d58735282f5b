#pragma once

#include "sketch/counter_table.h"

namespace tercet {

// Holds the first records of a signed CountSketch row. A row that gets no more is encoded from them, which costs less
// than clearing and scanning its counters.
class PendingUpdates {
 public:
  PendingUpdates(TableArena& arena, CounterRange range);
  // All of it comes from the arena.
  static size_t get_memory_bytes(CounterRange range);

  // The parameters are those of CounterTable::add_records. Returns false, and adds nothing, if `rows` do not fit.
  bool try_add_records(const uint32_t* codes, WeightHalves weights, RowSet rows);
  void move_records(CounterTable& table);
  // Like CounterTable::drain_table.
  void drain_records(size_t slice_bucket_count, const PartialSink& sink);

 private:
  CounterRange range_;
  size_t count_ = 0;
  bool has_high_weights_ = false;
  std::span<uint32_t> codes_;
  std::span<uint32_t> low_weights_;
  std::span<uint32_t> high_weights_;
};

}  // namespace tercet
