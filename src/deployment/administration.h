// Procedures that change a running cluster.
#pragma once

#include "client/cluster_client.h"
#include "deployment/lifecycle.h"

namespace tercet {

// Waits until the other workers hold the data of `worker_ids`, then stops them and removes them from the cluster. Their
// data directories stay. Workers on other hosts cannot be stopped from here: while some run, nothing is removed, and
// their IDs are returned.
std::vector<std::string> decommission_workers(ClusterClient& cluster, std::span<const std::string> worker_ids,
                                              bool is_forced, const ProgressCallback& show_progress);

// Replaces etcd's state by an empty one if its members cannot restore a quorum, then has the leader rebuild the catalog
// from the workers' commit records. Returns the leader's report. `is_forced` proceeds although workers are missing.
Json recover_cluster(ClusterClient& cluster, bool is_forced, const ProgressCallback& show_progress);

}  // namespace tercet
