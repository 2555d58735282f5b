#include "metadata/supervisor/start_policy.h"

#include <algorithm>
#include <ranges>

#include "base/format.h"

namespace tercet {
namespace {

bool is_available(const MemberView& member) { return member.reachability == Reachability::kAvailable; }
bool has_log(const MemberView& member) { return member.status.log.end.index > 0; }
// The first two members to start are the only voters while the third rejoins, so they should not be about to exit.
bool has_healthy_host(const MemberView& member) {
  return !member.status.has_host_problem && !member.status.had_initial_host_problem;
}

// Returns the indexes of the members whose supervisor answered, the most recent log first. Every supervisor that sees
// the same members computes the same order, and starting a member never lowers its rank.
std::vector<size_t> rank_members(std::span<const MemberView> members) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].reachability != Reachability::kUnreachable) indexes.push_back(index);
  }
  std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) {
    const MemberStatus& status = members[index].status;
    return std::tuple(status.generation, status.log.end.term, status.log.end.index, is_available(members[index]),
                      status.is_running, has_healthy_host(members[index]));
  });
  return indexes;
}

// For a member whose log is hidden or unreadable because of a host problem.
bool may_have_newer_log(const MemberView& member, const MemberStatus& best) {
  if (!member.status.has_host_problem || has_log(member)) return false;
  const LogPosition& end = member.status.hidden_log_end;
  return end.index == 0 || std::tie(member.status.generation, end.term, end.index) >
                               std::tie(best.generation, best.log.end.term, best.log.end.index);
}

bool has_suspect(std::span<const MemberView> members) {
  return std::ranges::contains(members, Reachability::kSuspect, &MemberView::reachability);
}

StartDecision block_start(BlockCause cause, std::string reason) {
  return {.action = StartAction::kBlock, .reason = std::move(reason), .block_cause = cause};
}

// Replacing the logs also discards that of a silent member, so the workers must be known to suffice for a recovery.
StartDecision block_for_lost_log(std::string_view problem, bool is_member_silent, const CommitEvidence& evidence) {
  if (is_member_silent && evidence.silent_worker_count > 0) {
    return block_start(BlockCause::kMissingProcess,
                       format_text("{}: start the missing member; or start the {} workers that do not answer, and "
                                   "run `tercet cluster recover`",
                                   problem, evidence.silent_worker_count));
  }
  return block_start(BlockCause::kLostLog, format_text("{}: {}run `tercet cluster recover`", problem,
                                                       is_member_silent ? "start the missing member, or " : ""));
}

StartDecision decide_without_log(const MemberStatus& own_status, std::span<const MemberView> members,
                                 bool is_member_silent, const CommitEvidence& evidence) {
  const bool has_been_used = evidence.has_commit_record || std::ranges::any_of(members, [](const MemberView& member) {
                               return member.status.generation > (member.status.can_bootstrap ? kFirstGeneration : 0);
                             });
  if (has_been_used) return block_for_lost_log("no member that answers has a log", is_member_silent, evidence);
  if (is_member_silent || evidence.silent_worker_count > 0) {
    return block_start(is_member_silent ? BlockCause::kMissingProcess : BlockCause::kLostLog,
                       "a new cluster starts once all of its members and workers answer; one that has lost its "
                       "metadata needs `tercet cluster recover`");
  }
  return {own_status.can_bootstrap ? StartAction::kWait : StartAction::kMarkNew, "the cluster is new"};
}

// Returns whether every other member has a log, of an earlier generation than that of `own_index`.
bool outranks_other_logs(size_t own_index, std::span<const MemberView> members) {
  const auto has_earlier_log = [&](const MemberView& member) {
    return is_available(member) && (has_log(member) || member.status.is_serving) && member.status.generation > 0 &&
           member.status.generation < members[own_index].status.generation;
  };
  const size_t count = std::ranges::count_if(members, has_earlier_log);
  return has_log(members[own_index]) && count > 0 && count + 1 == members.size();
}

}  // namespace

std::optional<uint32_t> choose_next_voter(size_t own_index, std::span<const MemberView> members) {
  const std::vector<size_t> ranking = rank_members(members);
  if (has_suspect(members) || ranking.empty() || ranking[0] != own_index) return {};
  const std::vector<uint64_t>& voter_ids = members[own_index].voter_ids;
  auto voters = ranking | std::views::filter([&](size_t index) {
                  return is_available(members[index]) && index < voter_ids.size() && voter_ids[index] != 0;
                });
  if (std::ranges::count_if(voters, [&](size_t index) { return members[index].status.is_running; }) >= 2) return {};
  std::optional<uint32_t> fallback_index;
  for (const size_t index : voters) {
    if (members[index].status.is_running || members[index].status.has_host_problem) continue;
    if (has_healthy_host(members[index])) return index;
    if (!fallback_index) fallback_index = index;
  }
  return fallback_index;
}

bool has_voter_log(const MemberView& member, uint64_t generation, uint64_t voter_id) {
  return member.status.generation == generation && has_log(member) && member.status.log.member_id == voter_id;
}

bool can_become_sole_member(size_t own_index, std::span<const MemberView> members) {
  const std::vector<size_t> ranking = rank_members(members);
  if (has_suspect(members) || ranking.empty() || ranking[0] != own_index) return false;
  const auto others = ranking | std::views::drop(1);
  return std::ranges::none_of(others, [&](size_t index) { return members[index].status.is_running; }) &&
         std::ranges::any_of(others, [&](size_t index) { return !members[index].status.has_host_problem; });
}

size_t count_usable_voters(const MemberView& view, std::span<const MemberView> members) {
  size_t count = 0;
  for (const auto& [voter_id, member] : std::views::zip(view.voter_ids, members)) {
    if (voter_id != 0 && !member.status.has_host_problem) ++count;
  }
  return count;
}

bool is_quorum_blocked_by_host_problem(std::span<const MemberView> members) {
  return std::ranges::any_of(members, [&](const MemberView& view) {
    return std::ranges::count_if(view.voter_ids, [](uint64_t id) { return id != 0; }) == 2 &&
           count_usable_voters(view, members) < 2;
  });
}

bool can_leader_choose_history(std::span<const MemberView> members) {
  const auto has_current_log = [&](const MemberView& member) {
    return has_log(member) && member.status.generation == members[rank_members(members).front()].status.generation;
  };
  const auto is_usable = [](const MemberView& member) {
    return member.reachability != Reachability::kUnreachable && !member.status.has_host_problem;
  };
  return std::ranges::all_of(members, is_usable) &&
         std::cmp_greater(2 * std::ranges::count_if(members, has_current_log), members.size());
}

StartDecision decide_start(size_t own_index, std::span<const MemberView> members,
                           const std::function<CommitEvidence(const LogPosition&)>& collect_evidence, bool is_forced) {
  const uint64_t generation =
      std::ranges::max(members | std::views::transform([](const MemberView& view) { return view.status.generation; }));
  const auto count_current = [&](auto predicate) -> size_t {
    return std::ranges::count_if(
        members, [&](const MemberView& member) { return member.status.generation == generation && predicate(member); });
  };
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].status.is_serving && members[index].status.generation == generation) {
      return {StartAction::kRejoin, "the other members have a quorum", index};
    }
  }
  const size_t majority = members.size() / 2 + 1;
  const MemberStatus& own_status = members[own_index].status;
  if (own_status.can_bootstrap && own_status.generation == generation &&
      count_current([](const MemberView& member) { return member.status.can_bootstrap; }) >=
          (generation == kFirstGeneration ? members.size() : majority)) {
    return {StartAction::kBootstrap, "the cluster is new"};
  }
  if (has_suspect(members)) return {StartAction::kDefer, "another member does not answer"};
  const std::vector<size_t> ranking = rank_members(members);
  if (ranking.size() < majority) return block_start(BlockCause::kIsolated, "no other member answers");
  const bool is_member_silent = ranking.size() < members.size();
  const size_t best_index = ranking[0];
  const MemberView& best = members[best_index];
  // The log of a member with a host problem is hidden, but intact.
  const auto hindered = std::ranges::find_if(members, [](const auto& view) { return view.status.has_host_problem; });
  if (!has_log(best)) {
    return hindered != members.end() ? block_start(BlockCause::kMissingProcess, hindered->status.detail)
                                     : decide_without_log(own_status, members, is_member_silent, collect_evidence({}));
  }
  if (!is_available(best)) {
    // Its etcd may only be slow, so `cluster recover --force` must not replace the logs.
    return {StartAction::kDefer, "the member with the most recent log does not answer: wait, or stop it"};
  }
  if (best_index != own_index && best.status.next_voter_index != own_index) {
    if (best.status.is_waiting) return {StartAction::kDefer, best.status.detail};
    return {StartAction::kWait, "other members restore the quorum first"};
  }

  const CommitEvidence evidence = collect_evidence(best.status.log.end);
  if (evidence.is_abandoned && evidence.is_complete && outranks_other_logs(own_index, members))
    return {StartAction::kAbandonLog, "a recovery has abandoned this member's log", ranking[1]};
  if (evidence.is_contradicted) {
    return block_for_lost_log("the available logs lack an acknowledged batch", is_member_silent, evidence);
  }
  if (!is_forced) {
    // The workers confirm only batches; the third log can hold other writes too.
    if (is_member_silent) {
      return block_start(BlockCause::kUnconfirmedLog,
                         "the missing member may have the most recent log: start it, or run `tercet cluster recover "
                         "--force` to proceed without the writes that only it may have");
    }
    if (std::ranges::any_of(members,
                            [&](const MemberView& member) { return may_have_newer_log(member, best.status); })) {
      return block_start(BlockCause::kUnconfirmedLog,
                         "a member that cannot start may have the most recent log: repair its host, or run `tercet "
                         "cluster recover --force` to proceed without the writes that only it may have");
    }
    if (!evidence.is_complete && count_current(has_log) < majority) {
      return block_start(
          BlockCause::kUnconfirmedLog,
          "too few workers answer to confirm the log: start them, or run `tercet cluster recover --force`");
    }
  }
  if (best_index == own_index) return {StartAction::kStartOwnLog, "this member has the most recent log", own_index};
  return {has_voter_log(members[own_index], generation, best.voter_ids[own_index]) ? StartAction::kStartOwnLog
                                                                                   : StartAction::kStartEmpty,
          "this member completes the quorum", best_index};
}

}  // namespace tercet
