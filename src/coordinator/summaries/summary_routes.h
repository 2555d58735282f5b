#pragma once

#include "coordinator/jobs/leader_services.h"
#include "rpc/http.h"

namespace tercet {

// Adds GET and DELETE /v1/summaries.
void add_summary_routes(HttpServer& server, const LeaderServices& services);

}  // namespace tercet
