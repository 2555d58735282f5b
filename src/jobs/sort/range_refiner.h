// A scan divides its rows into at most kMaxRangeCount ranges, so the ranges of a very large sort have hundreds of
// millions of rows. Their tasks divide them again, in memory, into ranges that the threads sort independently.
#pragma once

#include "jobs/sort/tasks.h"
#include "sort/external_sorter.h"
#include "sort/slice_store.h"

namespace tercet {

class RangeRefiner {
 public:
  // Received slices wait in this many ranges of the store, after the refined ones. A thread frees one at a time.
  static constexpr size_t kInputRangeCount = 256;

  // `store` has parameters.refined_range_count + kInputRangeCount ranges.
  RangeRefiner(TaskContext& context, const PartParameters& parameters, SliceStore& store);
  // Returns the memory apart from the threads' partition buffers, which take that of the sorters.
  static size_t get_memory_bytes(const SortSpec& spec, size_t thread_count, size_t range_count);

  void add_slice(ByteSpan slice, uint32_t source);
  // Moves the rows of the added slices to the refined ranges of the store, which then ascend.
  void divide_rows();

 private:
  TaskContext& context_;
  const PartParameters& parameters_;
  SliceStore& store_;
  uint64_t slice_count_ = 0;
  Block slice_;
  std::unique_ptr<ExternalSorter> sample_;
  BlockBuilder sample_builder_;
  uint64_t sample_count_ = 0;
  uint64_t sample_interval_;
  uint64_t next_sampled_row_ = 0;  // Counted from the start of the next slice.
};

}  // namespace tercet
