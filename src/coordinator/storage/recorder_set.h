// The *recorders*, one worker on each of up to five machines, keep the commit records. They span as many *failure
// domains* as possible: racks, or machines in a cluster without racks. They are named in the catalog, and a change of
// them takes effect only once it is known to previous ones in two domains, or to most workers. So whatever followed any
// state of the catalog has left a trace on that state's recorders in two domains, or on most workers.
//
// In a large cluster, it has also left one on four of those recorders, or on the state's `witness_count` machines.
// A cold start that hears from nearly all machines can then do without two recorders.
#pragma once

#include "catalog/dataset_catalog.h"
#include "coordinator/storage/replica_map.h"

namespace tercet {

// A recorder that has been down for this long is replaced.
inline constexpr Duration kRecorderTimeout = 2s;

// Returns whether `worker` has reported commit records or a position. One with an empty disk has neither, and those
// of a copied directory can be of any age.
bool has_history(const StorageWorker& worker);

// Returns the next change of the recorders, if one is due.
std::optional<SetRecorders> plan_recorder_change(const DatasetCatalog& catalog, ReplicaMap& replicas);

// Returns the newest position that recorders in two failure domains have stored.
std::optional<HistoryPosition> find_recorded_position(const DatasetCatalog& catalog, ReplicaMap& replicas);

// Returns the newest index that enough recorders have stored to satisfy `witness_count`, or UINT64_MAX if that is 0.
uint64_t find_recorder_witnessed_index(const DatasetCatalog& catalog, ReplicaMap& replicas);
// The same, but also counts the positions of all other members.
uint64_t find_witnessed_index(const DatasetCatalog& catalog, ReplicaMap& replicas);

// Names the workers that have yet to report to this leader and may know of a change that `catalog` lacks. Returns ""
// if there is none. `configured_names` are the workers of the configuration, which can be newer than `catalog`.
// With `are_failed_disks_awaited`, a worker whose last state may be only on its failed disks has not reported.
std::string describe_missing_witnesses(const DatasetCatalog& catalog, ReplicaMap& replicas,
                                       const std::set<std::string>& configured_names,
                                       bool are_failed_disks_awaited = false);

}  // namespace tercet
