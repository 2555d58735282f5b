#pragma once

#include <functional>

#include "base/config.h"

namespace tercet {

// Serves as a worker until the process is killed. `restart_process` does not return.
[[noreturn]] void run_worker(const ProcessConfig& config, const std::function<void()>& restart_process);

}  // namespace tercet
