#pragma once

#include "planning/plan.h"

namespace tercet {

// Returns the threads per worker for which the sorts are planned. A routing scan divides its buffers among its threads,
// so many threads on a small worker allow only few, large parts, which spill or do not fit beside key windows.
// journal/design/sort-thread-choice.md has the measurements.
uint32_t choose_sort_thread_count(std::span<const JobSpec> jobs, const DatasetProfile& dataset, ClusterProfile cluster);

}  // namespace tercet
