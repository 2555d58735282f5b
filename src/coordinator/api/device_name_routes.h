#pragma once

#include "coordinator/jobs/batch_service.h"
#include "rpc/http.h"

namespace tercet {

// Serves ListDevicesRequest, by which an ingest reads device names without running a job of its own.
void add_device_name_routes(HttpServer& server, BatchService& batches);

}  // namespace tercet
