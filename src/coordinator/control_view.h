#pragma once

#include <atomic>

#include "rpc/client.h"
#include "rpc/http.h"
#include "rpc/server.h"

namespace tercet {

// Serves /control.json, the states of the coordinators and etcd members as this coordinator finds them. It needs
// neither the lease nor etcd, so that the status page can lead from any coordinator to the leader. It also redirects
// the queries that reach a standby. Thread-safe.
class ControlView {
 public:
  ControlView(const ProcessConfig& config, RpcServer& rpc_server, HttpServer& http_server);
  void set_leader_epoch(uint64_t epoch) { leader_epoch_ = epoch; }

 private:
  Json describe_coordinator(size_t index, const std::stop_token& stop_token = {});
  Json describe_member(const MetadataMember& member);
  Json describe_processes();
  HttpResponse redirect_to_leader(std::string_view path);

  const ProcessConfig& config_;
  RpcClient client_;
  std::atomic<uint64_t> leader_epoch_ = 0;  // 0 while this process is a standby.
};

}  // namespace tercet
