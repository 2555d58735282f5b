// The planner's inputs, from the live cluster.
#pragma once

#include "coordinator/membership.h"
#include "jobs/planner.h"

namespace tercet {

class StorageService;

// Counts workers that are down too, since they may return. Throws kUnavailable if none has reported.
ClusterProfile measure_cluster_profile(const Membership& membership, bool has_tls, bool stores_output);

// Returns the profile of each dataset of `manifest` that exists at `sequence`, which the caller holds.
DatasetProfiles measure_dataset_profiles(StorageService& storage, const Manifest& manifest, uint64_t sequence);

}  // namespace tercet
