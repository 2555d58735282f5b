#pragma once

#include "coordinator/storage/table_store.h"
#include "rpc/http.h"

namespace tercet {

// Adds the routes below /v1/tables.
void add_table_routes(HttpServer& server, TableStore& tables);

}  // namespace tercet
