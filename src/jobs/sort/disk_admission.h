#pragma once

#include "jobs/sort/disk_budget.h"
#include "jobs/sort/sizing.h"

namespace tercet {

// One job after its sample round.
struct SampledJob {
  const SortJob& job;
  const SortSizing& sizing;
  const SplitterReport& sample;
  const DatasetProfile& dataset;
  const ClusterProfile& cluster;
};

// Replaces the planner's reservation in `disk` by one of the measured size. Returns false if the job is refused or has
// ended. It may run the round `probe`.
bool admit_sampled_job(PlanContext& context, DiskBudget& disk, const SampledJob& sampled);

}  // namespace tercet
