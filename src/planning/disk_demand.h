// What jobs of any kind need of the workers' disks, and whether it fits. Sizes are totals over the cluster.
#pragma once

#include "planning/plan.h"

namespace tercet {

struct DiskDemand {
  double scratch_bytes = 0;  // The least with which the job runs.
  double output_bytes = 0;   // What stays on the disks.
  std::string advice;        // Ends a refusal.
};

double get_free_disk_bytes(const ClusterProfile& cluster);
// Returns that, or a size whose shuffles stay in memory if it is more.
double get_shuffle_space_bytes(const ClusterProfile& cluster);
// Returns the size above which the shuffles of a plan's jobs run one group after another.
double get_max_shared_shuffle_bytes(const ClusterProfile& cluster);
void subtract_free_disk_bytes(ClusterProfile& cluster, double size);

// Returns what an output of `output_bytes` occupies when its job succeeds.
double estimate_retained_bytes(double output_bytes, const ClusterProfile& cluster);

// Returns why `demand` does not fit the free space beside `reserved_bytes` of other jobs, or an empty string.
std::string describe_disk_refusal(const DiskDemand& demand, const ClusterProfile& cluster, double reserved_bytes = 0);

}  // namespace tercet
