// Counts the records that an incremental sort reads of each day, for its report. The catalog has no such counts, since
// a segment can span days.
#pragma once

#include "planning/plan.h"

namespace tercet {

// Adds a window to the plan's first round, which is not yet started, and returns it. The scan reads at most the time
// column.
RoundSpec plan_count_window(PlanContext& context, RoundSpec& round, const Schema& schema);
// Returns the counts of that window's `report` that lie within `times`.
std::map<DayIndex, uint64_t> decode_day_counts(ByteSpan report, WordBounds times);

TaskFunctionTable add_count_task_functions(TaskFunctionTable functions);

}  // namespace tercet
