// Defers the counter updates of a scan thread. Its tables together exceed the CPU cache, and one block touches most
// cache lines of each. The log collects many blocks, and then applies them table by table, so that a table is fetched
// from main memory once for all of them.
#pragma once

#include <functional>

#include "base/page_pool.h"

namespace tercet {

struct CounterArray {
  std::span<uint32_t> counters;
  bool is_signed = false;  // Applies to the amounts too.
  // Must add an amount that would overflow the counter.
  std::function<void(size_t index, uint32_t amount)> handle_overflow;
};

// The arrays are readable up to a multiple of 64 elements.
struct CounterUpdates {
  std::span<const uint32_t> indexes;  // At most kMaxBlockRowCount.
  const uint32_t* amounts = nullptr;
  uint32_t constant_amount = 1;  // If `amounts` is null.
  // If so, the array does not change until finish_block, and the log copies it once for all tables.
  bool shares_amounts = false;
};

class UpdateLog {
 public:
  // With a `size` of 0, every update is applied at once.
  UpdateLog(MemoryBudget& budget, size_t size);

  // Returns the index of the table.
  size_t register_table(CounterArray array);

  void add_updates(size_t table_index, CounterUpdates updates);
  // Must follow the updates of each block. The next call may come from another thread.
  void finish_block();
  // Must precede any other access to the table's counters, except additions.
  void apply_updates(size_t table_index);

 private:
  struct Entry {
    const void* indexes = nullptr;  // Of 16 bits if the table has at most 2^16 counters.
    const uint32_t* amounts = nullptr;
    uint32_t constant_amount = 0;
    uint32_t count = 0;
  };

  struct Table {
    CounterArray array;
    std::vector<Entry> entries;
    size_t update_count = 0;

    size_t get_index_bytes() const { return array.counters.size() <= 1 << 16 ? sizeof(uint16_t) : sizeof(uint32_t); }
  };

  void* allocate_bytes(size_t size);
  const uint32_t* store_amounts(const CounterUpdates& updates);

  Reservation entry_reservation_;
  size_t max_entry_count_;
  size_t entry_count_ = 0;
  ScratchArray<uint8_t> bytes_;
  size_t used_bytes_ = 0;
  std::vector<Table> tables_;
  std::vector<std::pair<const uint32_t*, const uint32_t*>> shared_amounts_;  // With their copies.
};

}  // namespace tercet
