// What jobs of any kind need of the workers' disks. Sizes are totals over the cluster.
#pragma once

#include "planning/plan.h"

namespace tercet {

double get_free_disk_bytes(const ClusterProfile& cluster);
void subtract_free_disk_bytes(ClusterProfile& cluster, double size);

// Returns what an output of `output_bytes` occupies when its job succeeds.
double estimate_retained_bytes(double output_bytes, const ClusterProfile& cluster);

// Returns the refusal_reason of a job whose scratch files exceed the free space, or an empty string.
std::string describe_disk_refusal(const JobEstimate& estimate, const ClusterProfile& cluster);

}  // namespace tercet
