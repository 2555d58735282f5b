#pragma once

#include "jobs/sort/disk_budget.h"
#include "jobs/sort/sizing.h"

namespace tercet {

// Each sort of a sample round has a share of the limit on its reports.
inline constexpr size_t kMaxSampledSortCount = 16;

// Jobs that can share a shuffle. They are sampled both together and alone, since only the sample shows which should.
struct SortFamily {
  std::vector<SortJob> jobs;
  std::vector<SortSizing> sizings;  // One per job and, if there are several, a last one for all of them.
  bool is_incremental = false;      // The dataset's record_count is then an estimate for the scanned slices.
};

bool can_share_sample(std::span<const SortFamily> families, const DatasetProfile& dataset,
                      const ClusterProfile& cluster);

// Runs the accepted sorts of one dataset. `disk` has the reservations of those without a filter.
void run_sort_families(PlanContext& context, std::span<const SortFamily> families, const DatasetProfile& dataset,
                       const ClusterProfile& cluster, const DiskBudget& disk);

}  // namespace tercet
