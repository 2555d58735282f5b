// The percentiles of a split group. A *piece* is the range of its values that one task of the `pieces` round sorts.
//
// Only a value whose cumulative net count within its piece exceeds all earlier ones can be a percentile. The task
// writes these values, with that count, to *slices*: slice s has the value of each rank in (s, s + 1] *
// `slice_rank_count` of the piece. The last round then reads one slice per percentile. With `sum_per`, slice 0 has the
// sum of each bin.
#pragma once

#include "jobs/grouping/group_split.h"
#include "sort/block_builder.h"

namespace tercet {

struct PieceReport {
  uint32_t group_index = 0;
  uint32_t first_partition = 0;  // That of slice 0.
  int64_t net_count = 0;
  int64_t max_count = 0;  // The greatest cumulative net count, at least 0.
};

struct RankLocation {
  uint32_t partition = 0;
  int64_t rank = 0;  // Within the piece.
};

// What the last round's task knows of a split group.
struct SplitGroup {
  std::vector<Word> key;
  int64_t net_count = 0;
  // One per percentile, or with `sum_per` one per piece. Empty unless net_count is positive.
  std::vector<RankLocation> locations;
};

uint64_t choose_slice_rank_count(double record_count, uint32_t worker_count);

class PieceWriter {
 public:
  PieceWriter(TaskContext& context, JobIndex job, size_t value_word_count, uint64_t slice_rank_count);
  static size_t get_memory_bytes(size_t value_word_count);

  void start_piece(uint32_t group_index);
  // Values must be distinct and ascending.
  void add_value(Row value, int64_t net_count);
  void add_bin(Row sum, int64_t net_count);
  PieceReport finish_piece();

 private:
  void write_row(Row value, uint32_t slice_index);

  uint32_t task_index_;
  uint64_t slice_rank_count_;
  PieceReport piece_;
  Partition partition_;
  std::vector<Word> row_;  // A value and its cumulative net count.
  BlockBuilder builder_;
};

// Returns the groups of `split` in order. `pieces` are in the order of their tasks.
std::vector<SplitGroup> locate_percentiles(const GroupingSpec& spec, const GroupSplit& split,
                                           std::span<const PieceReport> pieces);

// Calls `visit` with the rows of the group's slices. Those of one partition are in order.
void read_slices(TaskContext& context, StageId stage, JobIndex job, const SplitGroup& group, size_t value_word_count,
                 const std::function<void(uint32_t partition, BlockView& rows)>& visit);

}  // namespace tercet
