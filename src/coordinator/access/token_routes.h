#pragma once

#include "coordinator/storage/catalog_service.h"
#include "rpc/http.h"

namespace tercet {

// Adds /v1/tokens, and answers every process's checks of role tokens from `catalog`.
void start_token_service(HttpServer& http_server, RpcServer& rpc_server, CatalogService& catalog);

}  // namespace tercet
