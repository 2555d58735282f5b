#pragma once

#include "coordinator/jobs/batch_service.h"
#include "rpc/http.h"

namespace tercet {

// Adds the routes under /v1/batches, /v1/jobs and /v1/plan.
void add_batch_routes(HttpServer& server, BatchService& batches);

}  // namespace tercet
