// An exporter's removal of the exports that were replaced while it was absent.
#pragma once

#include <functional>
#include <stop_token>

#include "base/file.h"
#include "protocol/missed_publication.h"
#include "rpc/client.h"

namespace tercet {

// Removes the export in `directory` if `publication` replaces it. Throws kConflict if a client has locked the
// directory.
void remove_replaced_export(const Path& directory, const MissedPublication& publication);

// Calls `apply` for each publication that this machine misses, and repeats it later if it throws. Returns once stopped.
void poll_missed_publications(const ProcessConfig& config, RpcClient& client,
                              const std::function<void(const MissedPublication&)>& apply,
                              const std::stop_token& stop_token);

}  // namespace tercet
