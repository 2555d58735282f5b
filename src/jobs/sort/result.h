#pragma once

#include "jobs/sort/tasks.h"

namespace tercet {

// Verifies the parts of `round` against the job's input and against each other, then finishes or fails the job.
void finish_sort_job(PlanContext& context, const SortSpec& spec, const SortOutput& sort_output, const Schema& schema,
                     StageId round, std::span<const PartReport> parts);

}  // namespace tercet
