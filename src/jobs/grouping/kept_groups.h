// The summaries of a grouped job. Each holds the added-up rows of a slice, partitioned by the hash of their keys.
#pragma once

#include "jobs/grouping/tasks.h"
#include "sort/external_sorter.h"

namespace tercet {

inline constexpr uint16_t kKeptGroupsVersion = 1;

// Adds the task's partition of the scanned slices and of the kept summaries to `sorter`, and keeps the slices. It needs
// a second sorter of `parameters.sorter_bytes`, and get_kept_groups_bytes.
SummaryReport merge_kept_groups(TaskContext& context, const GroupReduceParameters& parameters, ExternalSorter& sorter);
size_t get_kept_groups_bytes(size_t word_count);

}  // namespace tercet
