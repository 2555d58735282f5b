// Causes for which etcd cannot run although its directory is intact.
#pragma once

#include <system_error>

#include "base/config.h"

namespace tercet {

// Returns the error of binding a listener to `address`. Only IP addresses are tried; a host name gives no error.
std::error_code try_bind(const std::string& address);

// Allocates nothing, so members that share a disk can call it at once. It misses quotas.
bool is_disk_nearly_full(const ProcessConfig& config);

// Describes a full or read-only disk, or an address that is in use, for the member `config.index`. Returns "" if there
// is no such problem.
std::string describe_host_problem(const ProcessConfig& config);

}  // namespace tercet
