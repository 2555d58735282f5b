// Starts and stops the processes of a cluster directory.
#pragma once

#include <functional>

#include "client/cluster_status.h"

namespace tercet {

// Receives a description of what a command is waiting for.
using ProgressCallback = std::function<void(const std::string&)>;

// Starts each managed process that is not running. A local cluster serves on return; after a timeout, or if it has lost
// all processes of a required role, those that this call started are stopped. The caller holds lock_cluster_directory.
ClusterStatus start_cluster(const ClusterLayout& layout, const ProgressCallback& show_progress);
// Starts each managed process that is not running, and returns them without waiting. The caller holds
// lock_cluster_directory.
std::vector<ProcessEntry> spawn_stopped_processes(const ClusterLayout& layout);
// Returns once the process is up, or is running but has to wait for others.
ProcessStatus start_process(const ClusterLayout& layout, const ProcessEntry& process);
// Returns the number of processes that were running. The caller holds lock_cluster_directory.
size_t stop_cluster(const ClusterLayout& layout);
// Restarts the managed processes one machine at a time, each once the cluster is healthy.
void restart_cluster(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress);

// Waits until each worker has either sent a heartbeat since this call, or is down for the leader.
void wait_for_heartbeats(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress);
// Waits until a leader serves, every process is up and every segment has all its replicas. Also waits, for a
// limited time, for tasks whose loss in a restart could abort a job.
ClusterStatus wait_until_healthy(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress);
// Polls the status until `get_unready_reason` returns "". After `timeout`, throws kUnavailable with its last result.
ClusterStatus wait_for_status(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress,
                              const std::function<std::string(const ClusterStatus&)>& get_unready_reason);

}  // namespace tercet
