// Turns the plans for one new day into those of a repeat night.
#pragma once

#include "simulation/plan_modeling.h"

namespace tercet::simulation {

// What a small real repeat night has measured.
struct ReuseSample {
  uint32_t kept_day_count = 0;
  double day_summary_bytes = 0;                     // Of all jobs, for one copy.
  std::map<JobIndex, double> rescanned_day_counts;  // Of the jobs that scanned kept days too.
};

// Adds the reads of the summaries and the scans of kept days to `models`, which model_plans has returned for the other
// arguments.
void add_reuse_work(std::span<PlanModel> models, const Manifest& manifest, const DatasetProfiles& datasets,
                    const ClusterProfile& cluster, const MachineModel& machine, const ReuseSample& sample);

}  // namespace tercet::simulation
