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
  LinkProber(const ProcessConfig& config, RpcServer& server, const RpcClient& fetch_client, LeaderConnection& leader);

  // Does not block. Reports the result to the leader.
  void start_probes(LinkProbeCommand command);

 private:
  void find_reachable_peers(const LinkProbeCommand& command, LinkProbeResult& result);
  void measure_delays(const LinkProbeCommand& command, LinkProbeResult& result);

  RpcClient client_;  // Keeps no idle connection, since a firewall may reject only new ones.
  const RpcClient& fetch_client_;
  LeaderConnection& leader_;
  const WorkerId worker_id_;
  ThreadPool survey_pool_{0, 1};
  ThreadPool delay_pool_{0, 1};
};

}  // namespace tercet
