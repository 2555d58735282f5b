// The *recorders*, one worker on each of up to five machines, keep the commit records. They span as many *failure
// domains* as possible: racks, or machines in a cluster without racks. They are named in the catalog, and a change of
// them takes effect only once it is known to previous ones in two domains, or to most workers. So whatever followed any
// state of the catalog has left a trace on that state's recorders in two domains, or on most workers.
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

// Names the workers that have yet to report to this leader and may know of a change that `catalog` lacks. Returns ""
// if there is none. `configured_names` are the workers of the configuration, which can be newer than `catalog`.
std::string describe_missing_witnesses(const DatasetCatalog& catalog, ReplicaMap& replicas,
                                       const std::set<std::string>& configured_names);

}  // namespace tercet
