#pragma once

#include "coordinator/membership.h"
#include "coordinator/storage/catalog_service.h"
#include "rpc/http.h"

namespace tercet {

// Serves POST /v1/finalize, which raises the cluster's feature version to this program's once every process runs this
// release. A request first calls `wait_for_migrations`, which throws unless the work is done that no leader of the new
// feature version resumes.
void start_upgrade_service(const ProcessConfig& config, const Membership& membership, CatalogService& catalog,
                           HttpServer& server, const std::function<void()>& wait_for_migrations);

}  // namespace tercet
