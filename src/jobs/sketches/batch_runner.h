#pragma once

#include "jobs/sketches/algorithm.h"

namespace tercet::statistics {

// Runs `queries` to their outcomes. Step i of all of them shares one scan and one round, as far as they fit.
void run_queries(PlanContext& context, const Resources& resources, std::span<const Query> queries);

}  // namespace tercet::statistics
