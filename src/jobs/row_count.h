// Scans that count the rows that filters select.
#pragma once

#include "jobs/sort/sort_spec.h"

namespace tercet {

inline constexpr const char* kRowCountScanFunction = "sort.count_rows";
inline constexpr const char* kRowCountSumFunction = "sort.sum_row_counts";

// Key windows read only the blocks of their key ranges, so their totals would not show a block that all of them skip.
// Returns the selected rows, including retractions, of each job that has not ended. Each of `specs` has one output, and
// one routing scan can serve them all. The count is a further window of each job's latest round.
std::map<JobIndex, uint64_t> count_selected_rows(PlanContext& context, const std::vector<SortSpec>& specs,
                                                 const Schema& schema, const ClusterProfile& cluster);

// Estimates the selected rows of each job of `filters` from the stored sample, before shuffles that may not fit the
// disks together. It is a window of `round`, which needs only its name, jobs and is_repetition. The jobs' shuffles
// follow as further windows, with is_repetition. Returns no count if all jobs of `round` have ended.
std::map<JobIndex, uint64_t> estimate_selected_rows(PlanContext& context, RoundSpec round,
                                                    const std::map<JobIndex, std::string>& filters,
                                                    const Schema& schema, const ClusterProfile& cluster);

std::unique_ptr<ScanConsumer> create_row_count_consumer(TaskContext& context);
Bytes sum_row_counts(TaskContext& context);

}  // namespace tercet
