#pragma once

#include "base/file.h"
#include "worker/leader_connection.h"

namespace tercet {

// Makes open_stored_table fetch tables from their replicas, and cache them in `directory`. `client` and `leader` must
// outlive every task.
void install_table_loader(const Path& directory, RpcClient& client, LeaderConnection& leader);

}  // namespace tercet
