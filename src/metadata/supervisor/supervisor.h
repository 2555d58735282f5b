#pragma once

#include "base/config.h"

namespace tercet {

// Runs one etcd member as a child process, starting it only when start_policy.h permits. An etcd that exits by itself
// is started again. Killing either process stops both.
[[noreturn]] void run_metadata_supervisor(const ProcessConfig& config);

}  // namespace tercet
