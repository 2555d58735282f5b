// The coordinator's read-only routes.
#pragma once

#include "coordinator/jobs/batch_service.h"

namespace tercet {

// Adds the status page, /openapi.json, /metrics and /health. `batches` is null until this process leads.
void add_standby_routes(HttpServer& server, const std::atomic<BatchService*>& batches);
// Adds /v1/cluster.
void add_cluster_route(HttpServer& server, const ProcessConfig& config, const LeaderServices& services);

// Hosts can be added while this process runs, and every leader must name the same exporters. Returns `initial_config`
// if its file has moved.
ProcessConfig reload_config(const ProcessConfig& initial_config);

}  // namespace tercet
