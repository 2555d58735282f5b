// The *recorders*, one worker on each of up to five machines, keep the commit records. They are named in the catalog,
// and a change of them takes effect only once it is known to two of the previous ones, or to most workers. So whatever
// followed any state of the catalog has left a trace on two of that state's recorders, or on most workers.
#pragma once

#include "coordinator/storage/replica_map.h"

namespace tercet {

// A recorder that has been down for this long is replaced.
inline constexpr Duration kRecorderTimeout = 2s;

// Returns the next change of the recorders, if one is due.
std::optional<SetRecorders> plan_recorder_change(const DatasetCatalog& catalog, ReplicaMap& replicas);

// Names the workers that have yet to report to this leader and may know of a change that `catalog` lacks. Returns ""
// if the others' reports exclude such a change, with at most `spare_count` of the recorders missing. `worker_count` is
// the configured number, which includes workers that joined after `catalog`.
std::string describe_missing_witnesses(const DatasetCatalog& catalog, ReplicaMap& replicas, size_t worker_count,
                                       size_t spare_count);

}  // namespace tercet
