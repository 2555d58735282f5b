// Turns the plans of the real planner into models for the simulation.
#pragma once

#include "jobs/planner.h"
#include "simulation/scenario.h"

namespace tercet::simulation {

// Returns one model per plan; a dataset's index is its position in `datasets`. Throws if a job is refused.
//
// A sort's plan runs to its end, on sample reports that follow from `selectivities`, by job, so its scans, windows and
// parts are the real ones. The later rounds of other plans depend on their data, so they are taken to repeat the first.
// All work comes from the planner's estimates.
std::vector<PlanModel> model_plans(const Manifest& manifest, const DatasetProfiles& datasets,
                                   const ClusterProfile& cluster, std::span<const double> selectivities);

}  // namespace tercet::simulation
