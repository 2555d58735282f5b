// Keeps a program from joining a rolling upgrade too early. Its messages would raise the feature version of every
// process that reads them, to one that the programs of two releases ago cannot read.
#pragma once

#include "rpc/server.h"

namespace tercet {

// Lets check_upgrade_order ask this process.
void add_upgrade_probe(RpcServer& server);
// Called by the leader once it has loaded the catalog. Only its feature version shows whether an upgrade is finalized.
void publish_cluster_feature_version();

// Throws kInvalidInput if a running process is more than one feature version behind this program, or if the leader has
// another release and its upgrade is not finalized. It must precede every other message of this process.
void check_upgrade_order(const ProcessConfig& config);

}  // namespace tercet
