// A sort with `limit` or `preview`: its first rows, without sorting the dataset. See docs/internals/job-plans.md.
#pragma once

#include "planning/job_kind.h"

namespace tercet {

// Returns whether a sort with these unvalidated fields exports its rows.
bool has_sort_parts(const Json& fields);

PlanningResult plan_top_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                             const ClusterProfile& cluster);
JobInput describe_top_input(const JobSpec& job, const DatasetProfile& dataset);
TaskFunctionTable list_top_task_functions();

}  // namespace tercet
