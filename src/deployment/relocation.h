// The addresses of a local cluster, and what becomes of them when its directory is moved or copied.
#pragma once

#include "client/cluster_layout.h"

namespace tercet {

// Gives `process` a random address of 127.0.0.0/8 for itself, with random ports. Two processes, also of clusters that
// are stopped or start concurrently, then collide with a probability near 1e-11, and packet filters can tell them
// apart.
void assign_loopback_addresses(ProcessEntry& process);

// Makes the current directory the home of a local cluster. A copy becomes a cluster of its own, unless it replaces the
// original at its path: it gets a new ID and new addresses, and loses its credentials. cluster.json records that before
// any data directory changes, so the next call finishes an interrupted one. The caller creates the credentials and
// writes the layout. Throws kInvalidInput for a copy with links to data directories, unless `is_moved`.
void adopt_directory(ClusterLayout& layout, bool is_moved);

}  // namespace tercet
