#pragma once

#include "coordinator/membership.h"
#include "coordinator/storage/catalog_service.h"
#include "rpc/http.h"

namespace tercet {

// Serves POST /v1/finalize, which raises the cluster's feature version to this program's once every process runs this
// release. A cluster that this leader has created is finalized without a request.
void start_upgrade_service(const ProcessConfig& config, const Membership& membership, CatalogService& catalog,
                           HttpServer& server);

}  // namespace tercet
