#include "metadata/supervisor/start_policy.h"

#include <algorithm>
#include <ranges>

namespace tercet {
namespace {

bool is_available(const MemberView& member) { return member.reachability == Reachability::kAvailable; }
bool has_log(const MemberView& member) { return member.status.log.end.index > 0; }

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
                      status.is_running);
  });
  return indexes;
}

bool has_suspect(std::span<const MemberView> members) {
  return std::ranges::contains(members, Reachability::kSuspect, &MemberView::reachability);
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
  const auto next = std::ranges::find_if(voters, [&](size_t index) { return !members[index].status.is_running; });
  return next == voters.end() ? std::optional<uint32_t>() : *next;
}

StartDecision decide_start(size_t own_index, std::span<const MemberView> members,
                           const std::function<CommitEvidence(const LogPosition&)>& collect_evidence) {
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
  if (ranking.size() < majority) return {StartAction::kBlock, "no other member answers"};
  const size_t best_index = ranking[0];
  const MemberView& best = members[best_index];
  // The log of a member with a host problem is hidden, but intact.
  const auto hindered = std::ranges::find_if(members, [](const auto& view) { return view.status.has_host_problem; });
  if (!has_log(best) && hindered != members.end()) return {StartAction::kBlock, hindered->status.detail};
  if (!has_log(best)) {
    return {StartAction::kBlock, own_status.can_bootstrap
                                     ? "a new cluster starts once all of its members answer"
                                     : "no member that answers has a log: run `tercet cluster recover`"};
  }
  if (!is_available(best)) return {StartAction::kBlock, "the member with the most recent log does not answer"};
  if (best_index != own_index && best.status.next_voter_index != own_index) {
    if (best.status.is_waiting) return {StartAction::kDefer, best.status.detail};
    return {StartAction::kWait, "other members restore the quorum first"};
  }

  const CommitEvidence evidence = collect_evidence(best.status.log.end);
  if (evidence.is_contradicted) {
    return {StartAction::kBlock,
            "the available logs lack an acknowledged batch: start the missing member, or run `tercet cluster recover`"};
  }
  if (!evidence.is_complete && (ranking.size() < members.size() || count_current(has_log) < majority)) {
    return {StartAction::kBlock, "too few workers answer to confirm the log: start them, or the missing member"};
  }
  if (best_index == own_index) {
    // The workers confirm only batches; the third log can hold other writes too.
    if (ranking.size() < members.size() && std::ranges::none_of(members, &MemberView::is_overdue)) {
      return {StartAction::kDefer, "the missing member has a few more seconds to answer"};
    }
    return {StartAction::kStartOwnLog, "this member has the most recent log"};
  }
  const bool is_current_identity = own_status.generation == generation && has_log(members[own_index]) &&
                                   own_status.log.member_id == best.voter_ids[own_index];
  return {is_current_identity ? StartAction::kStartOwnLog : StartAction::kStartEmpty,
          "this member completes the quorum", best_index};
}

}  // namespace tercet
