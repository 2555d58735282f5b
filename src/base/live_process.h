#pragma once

#include <optional>

#include "base/file.h"

namespace tercet {

struct LiveProcess {
  int pid = 0;
  int parent_pid = 0;
  uint64_t start_ticks = 0;
  bool is_paused = false;
  bool is_exiting = false;  // Killed, but it may still hold its sockets and locks.
};

std::optional<LiveProcess> read_live_process(int pid);

std::string format_pid_file(const LiveProcess& process);
// Returns nullopt unless the very process that the file names is running.
std::optional<LiveProcess> read_pid_file(const Path& path);

}  // namespace tercet
