// An exporter's removal of the exports that later publications have replaced while it was absent.
#pragma once

#include <stop_token>

#include "base/config.h"
#include "client/export/roots.h"
#include "rpc/client.h"

namespace tercet {

// Asks the leader for this machine's missed publications and applies them, until `stop_token` is stopped.
void remove_replaced_exports(const ProcessConfig& config, const ExportRoots& roots, RpcClient& client,
                             const std::stop_token& stop_token);

}  // namespace tercet
