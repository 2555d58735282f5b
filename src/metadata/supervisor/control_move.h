#pragma once

#include "rpc/client.h"

namespace tercet {

// Returns whether a supervisor with a later configuration, or every one that answers, has another address for this
// host's etcd member. One side then has the configuration from before a `cluster init --move-control`.
bool is_control_host_moved(const ProcessConfig& config, RpcClient& client);

// Keeps a coordinator or metadata process from competing with its successor: blocks while is_control_host_moved, and
// ends the process if that becomes true later, not counting supervisors with an earlier configuration.
void monitor_control_move(const ProcessConfig& config);

}  // namespace tercet
