// The planner's inputs, from the live cluster.
#pragma once

#include "coordinator/jobs/leader_services.h"
#include "coordinator/space/disk_space_ledger.h"
#include "jobs/planner.h"

namespace tercet {

// Counts workers that are down too, since they may return. A rate that `rates` lacks is the one that the cluster's
// configuration declares, or else the leader's own link rate. Throws kUnavailable if no worker has reported.
ClusterProfile measure_cluster_profile(const LeaderServices& services, const OutputDestination& output,
                                       MachineRates rates = {});

DatasetProfiles measure_dataset_profiles(const DatasetSnapshots& snapshots);
// Returns `profile` with the workers' current memory and threads, or nullopt unless a worker's cap is now lower.
std::optional<ClusterProfile> try_lower_memory_cap(const LeaderServices& services, ClusterProfile profile);

}  // namespace tercet
