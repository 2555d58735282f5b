// The messages between an incremental order plan and its reducers.
//
// Partition 0 of a series' summary has rows of (bucket + bucket_offset, BucketCount). Each further partition has the
// rows of (value, net count) in a run of buckets, ascending.
#pragma once

#include "jobs/quantiles/series.h"
#include "task/summary_access.h"

namespace tercet {

inline constexpr uint16_t kKeptSeriesVersion = 1;

struct KeptSeries {
  ReducedSeries series;  // The scanned and kept counts are added to its `counts`.
  BucketLayout layout;
  uint64_t bucket_offset = 0;
};

// The stage parameters. A series has the index of its demand.
struct KeptRoundParameters {
  StageId scan = 0;
  std::vector<KeptSeries> series;
};

struct KeptRun {
  uint32_t partition_index = 0;  // If 0, the task keeps and reports the counts, and the run has no buckets.
  uint32_t begin = 0;
  uint32_t end = 0;
};

struct KeptTaskParameters {
  SummaryParameters summaries;
  std::map<uint32_t, std::vector<KeptRun>> runs;  // By series, ascending.
};

struct KeptSelectionReport {
  SelectionReport selection;
  SummaryReport summaries;
};

Bytes select_kept_percentiles(TaskContext& context);

// Returns the memory of a reducer, less its two sorters, which divide the rest evenly.
size_t get_kept_reducer_memory_bytes(const KeptRoundParameters& parameters);
// Returns the bounds of the records in its first sorter: a source's index, a slice's index, the value and its count.
std::vector<WordBounds> get_slice_sorter_bounds(const KeptRoundParameters& parameters, const KeptTaskParameters& task);

}  // namespace tercet
