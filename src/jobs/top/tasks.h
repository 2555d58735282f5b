// The tasks of a sort with a limit move *rows*: key words, then a count as an encoded i64. The key is the sort record
// of sort_spec.h, with every bit inverted for `descending`. With `net` it lacks the sign, and a retraction counts as
// -1.
#pragma once

#include "jobs/grouping/row_combiner.h"
#include "task/scan_consumer.h"

namespace tercet {

// The partitions of a scan for candidates.
enum CandidatePartition : uint8_t { kCandidatePartition, kSummaryPartition, kCandidatePartitionCount };

struct CandidateSummary {
  int64_t net_record_count = 0;  // Of all selected records.
  std::vector<Word> threshold;   // No record up to this key was omitted. Empty if none was omitted at all.
};

struct TopScanParameters {
  JobIndex job = 0;
  std::string where;
  std::vector<uint32_t> key_words;
  Word inversion_mask = 0;
  bool is_net = false;
  uint32_t candidate_count = 0;
  std::optional<CombinerOptions> shuffle;  // If set, the scan sends all rows, partitioned by a hash.
  bool counts_records = false;             // Otherwise the scan skips blocks, and its net_record_count is meaningless.
  RunBufferOptions candidate_buffer;
};

struct TopMergeParameters {
  JobIndex job = 0;
  StageId input = 0;
  std::vector<WordBounds> key_bounds;
  bool is_net = false;
  Word insertion_word = 1;  // Without `net`: the last key word of an insertion.
  bool drops_unmatched = false;
  uint32_t limit = 0;
  uint32_t rank_word_count = 0;
  uint64_t sorter_bytes = 0;
  bool has_candidates = false;  // Whether the input is a scan for candidates.
  bool is_last = true;          // Whether the rows go to the report, or else to partition 0.
};

struct TopReport {
  int64_t net_record_count = 0;
  uint64_t output_record_count = 0;  // Without the limit, up to the threshold.
  bool is_complete = true;           // False if fewer than `limit` records remain up to the threshold.
  // Ascending. The last one's count also has the later records that equal it in their first `rank_word_count` words.
  std::vector<Word> rows;
};

std::unique_ptr<ScanConsumer> create_top_scan(TaskContext& context);
size_t get_top_scan_thread_bytes(const Schema& schema, const TopScanParameters& parameters);
Bytes run_top_merge(TaskContext& context);
size_t get_top_merge_bytes(const TopMergeParameters& parameters);

}  // namespace tercet
