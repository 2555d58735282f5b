// Key windows read only the blocks of their key ranges, so their totals would not show a block that all of them skip.
// A scan without a key range therefore counts the rows that a filtered or incremental sort selects.
#pragma once

#include "jobs/sort/sort_spec.h"

namespace tercet {

inline constexpr const char* kRowCountScanFunction = "sort.count_rows";
inline constexpr const char* kRowCountSumFunction = "sort.sum_row_counts";

// Returns the selected rows, including retractions, of each job that has not ended. Each of `specs` has one output, and
// one routing scan can serve them all. The count is a further window of each job's latest round.
std::map<JobIndex, uint64_t> count_selected_rows(PlanContext& context, const std::vector<SortSpec>& specs,
                                                 const Schema& schema, const ClusterProfile& cluster);

std::unique_ptr<ScanConsumer> create_row_count_consumer(TaskContext& context);
Bytes sum_row_counts(TaskContext& context);

}  // namespace tercet
