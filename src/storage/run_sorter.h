// Turns rows into the sorted runs of a segment.
#pragma once

#include "sort/block_builder.h"
#include "sort/external_sorter.h"
#include "storage/segment.h"
#include "storage/time_bucket.h"

namespace tercet {

// Packs rows into the full blocks of a writer's sorted runs. Here and below, a row has the layout's sequence word too.
class RunWriter {
 public:
  RunWriter(MemoryBudget& budget, size_t word_count, const SegmentLayout& layout, SegmentWriter& writer);
  static size_t get_memory_bytes(size_t word_count) {
    return BlockBuilder::get_memory_bytes(word_count + 1, get_block_capacity(word_count));
  }

  // The rows [`begin`, `end`) continue the open run.
  void append_rows(BlockView& block, size_t begin, size_t end);
  // Appends all rows, and starts a run at each that is below its predecessor.
  void append_runs(BlockView& block);
  void finish_run();

 private:
  SegmentWriter& writer_;
  std::vector<uint32_t> order_words_;
  std::vector<Word> last_row_;  // Of append_runs, by word.
  BlockBuilder builder_;
};

// Sorts rows into one run per time bucket.
class RunSorter {
 public:
  // `options.bounds` has the bounds of the rows' words, then those of their buckets.
  RunSorter(MemoryBudget& budget, const SegmentLayout& layout, SorterOptions options);

  void add_rows(TimeBucket bucket, BlockView& block, size_t begin, size_t end);
  void write_runs(RunWriter& writer);

 private:
  std::vector<uint32_t> order_words_;
  ExternalSorter sorter_;  // Of the bucket, then the words in their order.
  Array<Word> buckets_{get_unlimited_budget(), kMaxBlockRowCount};
};

}  // namespace tercet
