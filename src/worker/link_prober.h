#pragma once

#include "protocol/worker_protocol.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "rpc/thread_pool.h"
#include "worker/leader_connection.h"

namespace tercet {

// Tests this worker's links to its peers, and answers their probes. Thread-safe. It lives as long as the process.
class LinkProber {
 public:
  LinkProber(const ProcessConfig& config, RpcServer& server, LeaderConnection& leader);

  // Does not block. Reports the result to the leader.
  void start_probes(LinkProbeCommand command);

 private:
  std::vector<WorkerId> find_reachable_peers(const LinkProbeCommand& command);

  RpcClient client_;  // Keeps no idle connection, since a firewall may reject only new ones.
  LeaderConnection& leader_;
  const WorkerId worker_id_;
  ThreadPool pool_;
};

}  // namespace tercet
