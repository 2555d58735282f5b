// Messages to the supervisor of an etcd member.
#pragma once

#include <optional>
#include <string>

#include "metadata/supervisor/raft_log.h"

namespace tercet {

// The generation of a new cluster. Each `cluster recover` that replaces etcd's state starts a higher one.
inline constexpr uint64_t kFirstGeneration = 1;

// Why a stopped member stays stopped. No timeout ends the wait.
enum class BlockCause : uint8_t {
  kNone,
  kUnconfirmedLog,  // A log can start, but may lack committed writes. `cluster recover --force` starts it.
  kMissingProcess,  // No log can start without a process that is down. `cluster recover --force` replaces them.
  kIsolated,        // The member reaches no other supervisor, which replacing the logs would not change.
  kLostLog,         // `cluster recover` replaces the logs.
};

struct MemberStatus {
  uint64_t generation = 0;     // 0 for an empty data directory.
  bool can_bootstrap = false;  // The member was created for this generation, and has not served yet.
  bool is_running = false;
  bool is_serving = false;  // The member is a voter, and has just answered a linearizable read.
  bool is_raft_leader = false;
  bool is_waiting = false;  // The member waits for a process that does not answer, or is blocked.
  BlockCause block_cause = BlockCause::kNone;
  bool has_host_problem = false;  // etcd cannot start for a cause other than its directory, such as a full disk.
  bool had_initial_host_problem = false;  // Found when the supervisor started, so etcd may exit soon after a start.
  bool has_unresolvable_peer = false;     // The member could not start empty, because a host name did not resolve.
  // Without a quorum, the running member with the most recent log names the one member that may start.
  std::optional<uint32_t> next_voter_index;
  RaftLogSummary log;          // Empty while the member serves, and for a directory on which etcd cannot start.
  LogPosition hidden_log_end;  // Of the log in such a directory, if it is readable.
  std::string detail;          // For operators.
};

struct ReadMemberStatusRequest {
  static constexpr std::string_view kMethod = "metadata.read_status";
  using Response = MemberStatus;
};

// A run ID is random for each start of etcd, and 0 while etcd is stopped.
struct ReadRunIdRequest {
  static constexpr std::string_view kMethod = "metadata.read_run_id";
  struct Response {
    uint64_t run_id = 0;
    // The runs of the quorum that this run joined as a new member, or restored with a member that had every commit.
    std::vector<uint64_t> joined_run_ids;
  };
};

// Asks for the address of member `index` in the supervisor's configuration.
struct ReadPeerAddressRequest {
  static constexpr std::string_view kMethod = "metadata.read_peer_address";
  struct Response {
    std::string peer_address;
    uint32_t control_move_count = 0;
  };
  uint32_t index = 0;
};

// Asks whether the member's entries have been verified since etcd started, and since the last suspicion.
struct VerifyMemberRequest {
  static constexpr std::string_view kMethod = "metadata.verify";
  struct Response {
    bool is_verified = false;
  };
  bool is_damage_suspected = false;
};

// Begins `cluster recover`: lets etcd start on a directory on which it has repeatedly exited, or on a contradicted log.
struct RetryMemberRequest {
  static constexpr std::string_view kMethod = "metadata.retry";
  struct Response {};
};

// Ends a wait with BlockCause::kUnconfirmedLog. It applies only to the supervisor's next decision.
struct ForceMemberStartRequest {
  static constexpr std::string_view kMethod = "metadata.force_start";
  struct Response {};
};

// Sets the member's state aside and permits a new, empty etcd cluster. Idempotent for one `generation`.
struct ResetMemberRequest {
  static constexpr std::string_view kMethod = "metadata.reset";
  struct Response {};
  uint64_t generation = 0;
};

}  // namespace tercet
