// The operating-system processes of a cluster directory. run/ID.pid records a pid with its start time and the boot ID,
// so a reused pid is never mistaken for a cluster process. A process belongs to its working directory, so a copy of
// the pid files controls nothing.
#pragma once

#include <optional>

#include "base/live_process.h"
#include "client/cluster_layout.h"

namespace tercet {

// Whether this directory has started `process` since it was last stopped by stop_processes.
bool has_pid_file(const ClusterLayout& layout, const ProcessEntry& process);
std::optional<LiveProcess> find_live_process(const ClusterLayout& layout, const ProcessEntry& process);
// Returns the etcd process of a supervisor.
std::optional<LiveProcess> find_child_process(const LiveProcess& parent);

// Starts `processes` outside the caller's session, with their output appended to their logs. It may fork, so no other
// thread may be running.
void spawn_processes(const ClusterLayout& layout, std::span<const ProcessEntry> processes);
// Kills `processes` and their children, paused or not, and returns once they have exited. Servers keep no state that
// needs a shutdown.
void stop_processes(const ClusterLayout& layout, std::span<const ProcessEntry> processes);

}  // namespace tercet
