// Tells a local cluster's own directory from its copies, which have the same ID, addresses and credentials.
#pragma once

#include <optional>

#include "client/cluster_layout.h"

namespace tercet {

// Returns an ID that a rename of `directory` keeps, and that no copy of it has.
std::string read_directory_id(const Path& directory);

// Returns the cluster with the ID of `layout` at another path where that cluster has been started.
std::optional<ClusterLayout> find_original(const ClusterLayout& layout);

// Whether the directory is not the one in which the cluster last ran, whatever its path.
bool is_copied(const ClusterLayout& layout);

// Whether `cluster up` has assigned the ID and addresses of `layout` to this directory, and to no other since.
bool is_at_home(const ClusterLayout& layout);

}  // namespace tercet
