#pragma once

#include <memory>

#include "base/json.h"
#include "client/cluster_layout.h"
#include "rpc/client.h"

namespace tercet {

// A connection to a cluster's leader, wherever it moves. Thread-safe.
class ClusterClient {
 public:
  // `location` is a cluster directory, or coordinators' URLs separated by commas. URLs take their credentials from the
  // directory TERCET_CREDENTIALS; http:// URLs also from TERCET_TOKEN.
  explicit ClusterClient(const std::string& location);
  ~ClusterClient();

  // Sends an idempotent API request and returns the response's body. Retries on other coordinators through
  // kUnavailable and kNotLeader until none has led for a minute, and through kUnauthenticated from a minority; throws
  // any other Error at once. The server must answer within `response_timeout`, which is also what a paused leader
  // costs.
  Json call_api(std::string_view method, const std::string& target, const Json& body = nullptr,
                Duration response_timeout = 3s);
  // For calls to workers.
  RpcClient& get_rpc_client();
  const Credentials& get_credentials() const;
  // For URLs, it has no directory and lists only those coordinators.
  const ClusterLayout& get_layout() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Raises the cluster's feature version to its programs', and returns the leader's report.
Json request_finalization(ClusterClient& cluster);
// Returns the `machine` and `address` of each exporter process. Throws kInvalidInput if the cluster has none.
Json list_exporters(ClusterClient& cluster);
// The leader has accepted the client's credentials, so an exporter with other credentials counts as down.
bool is_exporter_unavailable(const Error& error);

}  // namespace tercet
