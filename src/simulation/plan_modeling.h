// Turns the plans of the real planner into models for the simulation.
#pragma once

#include "jobs/planner.h"
#include "jobs/sort/tasks.h"
#include "simulation/scenario.h"

namespace tercet::simulation {

// What a small real run has measured for a sort job.
struct SortSample {
  double selectivity = 1;
  // Of the shuffle, as in SortShape.
  double mean_row_bytes = 0;
  double max_row_bytes = 0;
  double exported_row_bytes = 0;
  std::vector<RegionRowBytes> regions;
};

using SortSamples = std::map<JobIndex, SortSample>;

// Returns one model per plan; a dataset's index is its position in `datasets`. Throws if a job is refused.
//
// A sort's plan runs to its end, on sample reports that follow from `samples`, so its scans, windows and
// parts are the real ones. The later rounds of other plans depend on their data, so they are taken to repeat the first.
// Their work, and the sorts' CPU time, come from the planner's estimates.
std::vector<PlanModel> model_plans(const Manifest& manifest, const DatasetProfiles& datasets,
                                   const ClusterProfile& cluster, const SortSamples& samples);

}  // namespace tercet::simulation
