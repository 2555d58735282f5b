// Which roles may use each HTTP route and RPC method.
#pragma once

#include "rpc/caller.h"

namespace tercet {

// An *operation* is an RPC method, or an HTTP method and pattern such as "GET /v1/datasets/{name}".
// Only Role::kCluster may use one that has no permission.
bool is_permitted(Role role, std::string_view operation);
// Returns the operation's `action` in the audit log.
std::string_view get_action_name(std::string_view operation);
// Logs the event `permission_missing` unless `operation` has a permission.
void report_missing_permission(std::string_view operation);

}  // namespace tercet
