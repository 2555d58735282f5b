#pragma once

#include <functional>

#include "base/page_pool.h"
#include "sort/row_layout.h"
#include "sort/splitter_tree.h"

namespace tercet {

struct PartitionBufferOptions {
  size_t row_capacity = 0;
  size_t max_sink_row_count = 0;
  // Rows outside the ranges [first_range, end_range) are dropped.
  size_t first_range = 0;
  size_t end_range = 0;
  // If not null, so are the rows of the ranges that it marks, counted from `first_range`. It outlives the buffer.
  const std::vector<bool>* dropped_ranges = nullptr;
};

// Collects packed rows by range, in small pages. When no page is free, the next few ranges in cyclic order are flushed.
// Each has then waited for a whole cycle, and has twice its share of the capacity.
class PartitionBuffer {
 public:
  // `indexes` select from `rows`; the sink may change them.
  using Sink = std::function<void(size_t range, const Word* rows, std::span<uint32_t> indexes)>;

  PartitionBuffer(MemoryBudget& budget, const RowLayout& layout, const SplitterTree& tree,
                  const PartitionBufferOptions& options, Sink sink);
  static size_t get_bytes_per_row(size_t stride) { return stride * sizeof(Word) + 1; }
  // Returns the memory apart from that of the rows.
  static size_t get_fixed_bytes(size_t stride, size_t range_count);
  // Returns the mean number of rows that the sink gets from a long, unordered input.
  static double estimate_sink_row_count(size_t row_capacity, size_t range_count);
  static size_t estimate_row_capacity(size_t sink_row_count, size_t range_count) {
    return static_cast<size_t>(static_cast<double>(sink_row_count) / estimate_sink_row_count(1, range_count));
  }

  void add_block(BlockView& block);
  void flush_rows();
  // For the sink: returns `indexes`, a part of its argument, and those of its next calls, which it may prefetch.
  std::span<const uint32_t> extend_indexes(std::span<const uint32_t> indexes) const {
    return {indexes.data(), indexes_.data() + index_count_};
  }

 private:
  // A range has a page exactly if it has rows.
  struct PageList {
    uint32_t first_page = 0;
    uint32_t page_count = 0;
  };

  // Flushes ranges if no page is free.
  void free_pages();
  // Writes each row's index in rows_ to `targets`, until a row finds no free page. Returns their number.
  size_t assign_rows(std::span<const uint32_t> ranges, uint32_t* targets);
  // Appends a page to a range whose last page is full, and returns its first row.
  uint32_t add_page(size_t range);
  size_t count_rows(size_t range) const;
  // Flushes ranges from `first_range` on, until `min_row_count` rows are flushed. Returns the range after the last.
  size_t flush_ranges(size_t first_range, size_t min_row_count);

  const RowLayout& layout_;
  const SplitterTree& tree_;
  PartitionBufferOptions options_;
  Sink sink_;
  // In the remaining members, ranges are counted from options_.first_range.
  Array<uint32_t> next_rows_;
  Array<PageList> page_lists_;
  uint32_t page_row_count_;
  ScratchArray<Word> rows_;  // The last row receives the dropped ones.
  ScratchArray<uint32_t> next_pages_;
  Array<Word> batch_rows_;
  Array<uint32_t> indexes_;
  size_t index_count_ = 0;
  uint32_t first_free_page_ = 0;
  size_t free_page_count_;
  std::vector<size_t> full_ranges_;  // Those that have reached kMaxBlockRowCount rows in this batch.
  size_t next_flushed_range_ = 0;
};

}  // namespace tercet
