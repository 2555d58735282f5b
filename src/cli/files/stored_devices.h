#pragma once

#include <set>

#include "client/cluster_client.h"
#include "record/schema.h"

namespace tercet {

// Returns the device names in the links of `dataset`, net of retractions. Throws if the leader's job fails.
std::set<std::string> list_stored_devices(ClusterClient& cluster, const std::string& dataset, const Schema& schema);

}  // namespace tercet
