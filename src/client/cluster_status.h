#pragma once

#include <optional>

#include "base/json.h"
#include "client/cluster_layout.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {

enum class ProcessState : uint8_t { kDown, kRecovering, kUp };

struct ProcessStatus {
  ProcessEntry process;
  ProcessState state = ProcessState::kDown;
  std::optional<int> pid;  // For the role "metadata": etcd's while it runs, and otherwise the supervisor's.
  std::optional<int> supervisor_pid;
  bool is_leader = false;  // Among the coordinators, or among the etcd members.
  bool is_paused = false;
  bool is_draining = false;
  bool has_failed_disk = false;
  bool is_removed = false;  // A decommissioned worker that the layout still lists.
  uint64_t generation = 0;  // Of an etcd member's state.
  bool is_answering = false;
  bool is_rejecting = false;  // It has other credentials than the caller.
  bool is_waiting = false;    // As in MemberStatus, like `block_cause` and `has_host_problem`.
  BlockCause block_cause = BlockCause::kNone;
  bool has_host_problem = false;
  uint64_t peak_memory_bytes = 0;
  std::string detail;
  std::optional<std::string> version;  // For a worker that is down, that of its last run.

  bool is_blocked() const { return block_cause != BlockCause::kNone; }
};

struct ClusterStatus {
  std::vector<ProcessStatus> processes;
  Json leader_view;     // The leader's answer to GET /v1/cluster; null if none answered.
  std::string refusal;  // Why the leader refuses to serve its catalog, if it does.

  const ProcessStatus& get_process(std::string_view id) const;
};

// Asks each coordinator and supervisor once, concurrently. Takes at most about a second.
ClusterStatus read_cluster_status(const ClusterLayout& layout, const Credentials& credentials);

std::string_view get_state_name(ProcessState state);
// Returns the address at which clients reach `process`.
const std::string& get_public_address(const ProcessEntry& process);
Json describe_process(const ClusterLayout& layout, const ProcessStatus& status);
// Returns the document of `cluster status --json`.
Json describe_status(const ClusterLayout& layout, const ClusterStatus& status);

}  // namespace tercet
