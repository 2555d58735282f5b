// When a stopped etcd member may start. A member cannot tell that its own directory is old, and Raft loses committed
// entries if a member that has forgotten them votes for one that never had them. So:
//  - With a quorum elsewhere, the member is replaced: it is removed, emptied, added as a learner and promoted.
//  - Without one, the most recent log starts first, and names exactly one other voter, which can elect only that log.
//    With at most one damaged directory of three, the most recent log holds every committed entry.
//  - If that log's voters allow no quorum, it restarts as the only member, and the others join it.
//  - The log of a silent member can be the most recent, so the others wait for it. So does a member that still
//    runs: the other two can have formed a quorum while it was paused or cut off.
//  - If only one member has a log, the workers' commit records must confirm it.
//  - A recovery can keep the logs of an earlier generation. A lone log of a later one then yields to them, if the
//    workers' commit records show that it was abandoned.
//  - Empty directories belong to a new cluster only if every worker answers, and none has a commit record.
#pragma once

#include <functional>
#include <optional>

#include "metadata/supervisor/commit_evidence.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {

enum class Reachability : uint8_t {
  kAvailable,
  kSuspect,       // The supervisor or its running etcd has just failed to answer.
  kUnresponsive,  // The supervisor answers, but its running etcd has not for some time.
  kUnreachable,   // The supervisor has not answered for some time.
};

struct MemberView {
  Reachability reachability = Reachability::kAvailable;
  MemberStatus status;
  // From an available, running member: by member index, the ID of each voter in its configuration, or 0.
  std::vector<uint64_t> voter_ids;
};

enum class StartAction : uint8_t {
  kWait,         // For another member, which is expected to act.
  kDefer,        // For a member that may yet answer.
  kBlock,        // Until a missing process returns, or `cluster recover`.
  kMarkNew,      // Write the bootstrap marker.
  kBootstrap,    // Start a new etcd cluster.
  kRejoin,       // Replace this member through the serving member `source_index`.
  kStartOwnLog,  //
  kStartEmpty,   // Take this member's identity from `source_index`, with an empty log.
  kAbandonLog,   // Set this member's log aside, and take the generation of `source_index`.
};

struct StartDecision {
  StartAction action = StartAction::kWait;
  std::string reason;
  size_t source_index = 0;
  BlockCause block_cause = BlockCause::kNone;
};

// For a running member without a quorum: returns the stopped voter that should complete it. Returns nothing unless
// this member has the most recent log and fewer than two voters run.
std::optional<uint32_t> choose_next_voter(size_t own_index, std::span<const MemberView> members);

// For a member that started on the most recent log, but has no voter to name: returns whether it may drop the other
// members from its configuration. They must be stopped, and one must be able to join it.
bool can_become_sole_member(size_t own_index, std::span<const MemberView> members);

// Counts the voters in the configuration of `view` that have a current address and no host problem.
size_t count_usable_voters(const MemberView& view, std::span<const MemberView> members);

// Returns whether a running member's configuration has two voters, as during a rejoin, and one has a host problem.
bool is_quorum_blocked_by_host_problem(std::span<const MemberView> members);

// Returns whether a recovery may start a log that the workers contradict. Their records can be from an abandoned
// history, which only the leader can tell, and it refuses to serve until it has chosen one.
bool can_leader_choose_history(std::span<const MemberView> members);

// For a stopped member. With `is_forced`, a log needs no confirmation.
StartDecision decide_start(size_t own_index, std::span<const MemberView> members,
                           const std::function<CommitEvidence(const LogPosition&)>& collect_evidence,
                           bool is_forced = false);

// Returns whether `member` can start on its own log as the voter `voter_id`. Otherwise, it must start empty.
bool has_voter_log(const MemberView& member, uint64_t generation, uint64_t voter_id);

}  // namespace tercet
