#pragma once

#include "jobs/sketches/partial_log.h"
#include "jobs/sketches/protocol.h"

namespace tercet::statistics {

using PartialConsumer = std::function<void(ByteSpan partial)>;

// Nets the entries of one reduction in bounded memory.
class KeyNetter {
 public:
  using PartialSource = std::function<void(const PartialConsumer&)>;
  using TableConsumer = std::function<void(NetTable&)>;

  KeyNetter(MemoryBudget& budget, size_t table_bytes, PartialLog& log, const Reduction& reduction)
      : budget_(budget), table_bytes_(table_bytes), log_(log), reduction_(reduction) {}

  // Passes tables to `consume` that have each key once, with its sum over `partials` and `other_partials`, which may
  // be null. Returns the KeySample::max_hash of a pilot, and otherwise UINT64_MAX.
  uint64_t net_keys(PartialLog::List partials, const PartialSource& other_partials, const TableConsumer& consume,
                    uint64_t depth = 1);

 private:
  MemoryBudget& budget_;
  size_t table_bytes_;
  PartialLog& log_;
  const Reduction& reduction_;
};

}  // namespace tercet::statistics
