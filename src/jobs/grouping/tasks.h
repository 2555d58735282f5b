// The parameters and reports of a grouped job's stages.
#pragma once

#include "jobs/grouping/group_pieces.h"
#include "jobs/grouping/group_writer.h"
#include "jobs/grouping/row_combiner.h"
#include "task/summary_access.h"

namespace tercet {

struct GroupScanParameters {
  RecordMapping source;
  CombinerOptions output;  // Without values for a sample.
};

// The report is a GroupRanges.
struct GroupSplitterParameters {
  JobIndex job = 0;
  StageId input = 0;
  std::vector<WordBounds> key_bounds;
  uint32_t splitter_word_count = 0;
  uint64_t sorter_bytes = 0;
  double rows_per_key = 1;  // The most rows that one sampled key stands for.
  uint32_t slot_count = 1;  // The tasks that the cluster runs at once.
  uint32_t max_part_count = 1;
  uint32_t min_part_count = 1;  // Above 1, one part results only if all retained keys are equal.
  std::optional<SplitPolicy> split_policy;

  uint32_t choose_part_count(double row_count) const;
  // The get_retained_* methods describe the keys that the task retains, at most.
  size_t get_retained_key_count() const {
    constexpr size_t kKeysPerPart = 16;
    constexpr size_t kMinSplitKeyCount = 1024;  // The groups that are not split can have a small share of the keys.
    return std::max(kKeysPerPart * max_part_count, split_policy ? kMinSplitKeyCount : 0);
  }
  size_t get_retained_word_count() const { return split_policy ? key_bounds.size() : splitter_word_count; }
};

struct KeptGroups {
  SummaryParameters summaries;
  uint32_t task_count = 1;
};

// A task passes its groups to the next round, writes them as a part, or with neither reports them.
struct GroupReduceParameters {
  GroupingSpec spec;
  StageId input = 0;
  bool has_items = false;        // Whether the input is item rows.
  bool has_whole_groups = true;  // False if a group's items are spread over the tasks.
  uint64_t sorter_bytes = 0;     // Percentiles, and a task with `kept`, use two sorters of this size.
  std::optional<CombinerOptions> output;
  std::optional<GroupLayout> part_layout;
  bool has_ranked_input = false;        // Whether the only task's input is divided by RankPartition.
  std::optional<GroupSplit> split;      // Set in the `pieces` round, whose tasks write and report pieces.
  uint32_t first_partition = 0;         // That of task 0.
  std::optional<StageId> pieces_stage;  // If set, a task's parameters are its part's std::vector<SplitGroup>.
  std::optional<KeptGroups> kept;       // Set in the first round of an incremental job. Its input is hashed.
  bool forwards_rows = false;           // Whether `output` gets the input's rows, items included.
};

struct GroupReport {
  int64_t net_record_count = 0;
  uint64_t output_row_count = 0;
  std::vector<std::vector<Word>> rows;
  std::vector<Word> negative_group;  // For percentiles: the key of a group with a negative net count.
  std::vector<PieceReport> pieces;
  SummaryReport summaries;
};

// A further task pays off from this many rows on.
inline constexpr double kMinGroupTaskRowCount = 32'768;

std::unique_ptr<ScanConsumer> create_group_scan(TaskContext& context);
// Returns the memory of a scan's thread, apart from its RowCombiner.
size_t get_group_scan_thread_bytes(const Schema& schema, const RecordMapping& source);
// Returns the memory of a task, apart from its sorters and its RowCombiner.
size_t get_group_reduce_bytes(const GroupReduceParameters& parameters);
// Returns the memory with which a task reads rows into its sorter.
size_t get_group_input_bytes(size_t word_count);

}  // namespace tercet
