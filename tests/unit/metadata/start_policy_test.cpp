#include "metadata/supervisor/start_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tercet {
namespace {

constexpr CommitEvidence kConfirmed{.is_complete = true, .has_commit_record = true};
constexpr CommitEvidence kIncomplete{.silent_worker_count = 2};
constexpr CommitEvidence kContradicted{.is_contradicted = true, .is_complete = true, .has_commit_record = true};
const MemberView kUnreachable{.reachability = Reachability::kUnreachable};
const MemberView kEmpty{};
const MemberView kNew{.status = {.generation = kFirstGeneration, .can_bootstrap = true}};

MemberView make_stopped(uint64_t member_id, uint64_t term, uint64_t index, uint64_t generation = kFirstGeneration) {
  return {.status = {.generation = generation, .log = {member_id, {7, term, index}}}};
}

MemberView make_running(MemberView member, std::vector<uint64_t> voter_ids = {1, 2, 3}) {
  member.status.is_running = true;
  member.voter_ids = std::move(voter_ids);
  return member;
}

StartAction decide(size_t own_index, std::vector<MemberView> members, CommitEvidence evidence = kConfirmed) {
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].status.is_running) members[index].status.next_voter_index = choose_next_voter(index, members);
  }
  return decide_start(own_index, members, [&](const LogPosition&) { return evidence; }).action;
}

TEST(StartPolicyTest, RejoinsWheneverAQuorumServes) {
  const MemberView serving = make_running({.status = {.generation = kFirstGeneration, .is_serving = true}});
  for (const MemberView& own : {kEmpty, kNew, make_stopped(1, 9, 900)}) {
    EXPECT_EQ(decide(0, {own, serving, kUnreachable}), StartAction::kRejoin);
  }
}

TEST(StartPolicyTest, BootstrapsOnlyMembersThatWereJustCreated) {
  EXPECT_EQ(decide(0, {kNew, kNew, kNew}), StartAction::kBootstrap);
  EXPECT_EQ(decide(0, {kNew}), StartAction::kBootstrap);
  EXPECT_EQ(decide(0, {kNew, kNew, kUnreachable}), StartAction::kBlock);
  EXPECT_EQ(decide(0, {kNew, kNew, make_stopped(3, 2, 50)}), StartAction::kWait);
  EXPECT_EQ(decide(0, {kEmpty, kEmpty, kEmpty}), StartAction::kBlock);
  EXPECT_EQ(decide(0, {kEmpty}), StartAction::kBlock);
}

TEST(StartPolicyTest, ALaterGenerationYieldsOnlyIfTheWorkersShowThatItWasAbandoned) {
  constexpr CommitEvidence kAbandoned{.is_complete = true, .has_commit_record = true, .is_abandoned = true};
  const MemberView later = make_stopped(1, 2, 50, 9);
  const std::vector members = {later, make_stopped(2, 2, 40), make_stopped(3, 2, 40)};
  EXPECT_EQ(decide(0, members, kAbandoned), StartAction::kAbandonLog);
  EXPECT_EQ(decide(1, members, kAbandoned), StartAction::kWait);
  EXPECT_EQ(decide(0, members, kConfirmed), StartAction::kStartOwnLog);
  EXPECT_EQ(decide(0, members, {.silent_worker_count = 2, .is_abandoned = true}), StartAction::kBlock);
  // A recovery has replaced the logs, and has yet to rebuild the catalog.
  EXPECT_EQ(decide(0, {later, make_stopped(2, 2, 40, 9), make_stopped(3, 2, 40)}, kAbandoned),
            StartAction::kStartOwnLog);
  EXPECT_EQ(decide(0, {later}, kAbandoned), StartAction::kStartOwnLog);
}

TEST(StartPolicyTest, OneLogNeedsTheWorkers) {
  const std::vector members = {make_stopped(1, 2, 50), kEmpty, kEmpty};
  EXPECT_EQ(decide(0, members, kConfirmed), StartAction::kStartOwnLog);
  EXPECT_EQ(decide(0, members, kIncomplete), StartAction::kBlock);
  EXPECT_EQ(decide(0, members, kContradicted), StartAction::kBlock);
  EXPECT_EQ(decide(0, {make_stopped(1, 2, 50), make_stopped(2, 2, 40), kEmpty}, kIncomplete),
            StartAction::kStartOwnLog);
  EXPECT_EQ(decide(0, {make_stopped(1, 2, 50), kUnreachable, kUnreachable}), StartAction::kBlock);
}

TEST(StartPolicyTest, TwoMembersWaitForTheThirdUnlessForced) {
  const std::vector members = {make_stopped(1, 2, 50), make_stopped(2, 2, 40), kUnreachable};
  const auto decide_with = [&](CommitEvidence evidence, bool is_forced) {
    return decide_start(0, members, [&](const LogPosition&) { return evidence; }, is_forced);
  };
  EXPECT_EQ(decide_with(kConfirmed, false).block_cause, BlockCause::kUnconfirmedLog);
  EXPECT_EQ(decide_with(kIncomplete, false).block_cause, BlockCause::kUnconfirmedLog);
  EXPECT_EQ(decide_with(kIncomplete, true).action, StartAction::kStartOwnLog);
  EXPECT_EQ(decide_with(kContradicted, true).block_cause, BlockCause::kLostLog);
  EXPECT_EQ(decide_with({.is_contradicted = true, .silent_worker_count = 1}, false).block_cause,
            BlockCause::kMissingProcess);
}

TEST(StartPolicyTest, ARunningMemberDoesNotReplaceTheThird) {
  EXPECT_EQ(decide(1, {make_running(make_stopped(1, 2, 50)), kEmpty, kUnreachable}), StartAction::kBlock);
}

TEST(StartPolicyTest, EmptyMembersAreNewOnlyIfEveryWorkerIs) {
  EXPECT_EQ(decide(0, {kEmpty, kNew, kEmpty}, {}), StartAction::kMarkNew);
  EXPECT_EQ(decide(0, {kEmpty, kEmpty, kUnreachable}, {}), StartAction::kBlock);
  EXPECT_EQ(decide(0, {kEmpty}, {.silent_worker_count = 1}), StartAction::kBlock);
}

TEST(StartPolicyTest, NeverStartsWithoutAMoreRecentLogThatIsKnown) {
  MemberView paused = make_running(make_stopped(3, 2, 60));
  paused.reachability = Reachability::kUnresponsive;
  EXPECT_EQ(decide(0, {make_stopped(1, 2, 50), make_stopped(2, 2, 40), paused}), StartAction::kDefer);
}

TEST(StartPolicyTest, FollowsTheConfigurationOfTheMostRecentLog) {
  // Member 2 was removed before the crash, and member 1 has an old directory with an earlier identity.
  const std::vector members = {make_running(make_stopped(1, 2, 50), {1, 20, 0}), make_stopped(2, 1, 5),
                               make_stopped(3, 2, 49)};
  EXPECT_EQ(decide(1, members), StartAction::kStartEmpty);
  EXPECT_EQ(decide(2, members), StartAction::kWait);
}

TEST(StartPolicyTest, OnlyTheNamedMemberStarts) {
  std::vector members = {make_running(make_stopped(1, 2, 50)), make_stopped(2, 2, 49), make_stopped(3, 1, 5)};
  members[0].status.next_voter_index = 2;  // Named while the configuration lacked member 1.
  const auto confirm_log = [](const LogPosition&) { return kConfirmed; };
  EXPECT_EQ(decide_start(1, members, confirm_log).action, StartAction::kWait);
  EXPECT_EQ(decide_start(2, members, confirm_log).action, StartAction::kStartOwnLog);
}

TEST(StartPolicyTest, ALogFromBeforeARecoveryNeverWins) {
  const std::vector members = {make_stopped(1, 90, 9000), make_stopped(2, 2, 40, 5), make_stopped(3, 2, 41, 5)};
  EXPECT_EQ(decide(0, members), StartAction::kWait);
  EXPECT_EQ(decide(2, members), StartAction::kStartOwnLog);
}

// In any order of decisions, a cold start runs two members, the most recent log first.
TEST(StartPolicyTest, ColdStartRunsTheMostRecentLogAndOneOther) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<MemberView> members;
    for (uint64_t id = 1; id <= 3; ++id) members.push_back(make_stopped(id, 1 + random() % 2, 1 + random() % 3));
    if (random() % 3 == 0) members[random() % 3] = kEmpty;
    const auto get_end = [](const MemberView& member) {
      return std::pair(member.status.log.end.term, member.status.log.end.index);
    };
    const auto most_recent_end = get_end(std::ranges::max(members, {}, get_end));
    std::vector<size_t> started;
    for (int step = 0; step < 200; ++step) {
      const size_t index = random() % 3;
      if (members[index].status.is_running || decide(index, members) == StartAction::kWait) continue;
      members[index] = make_running(members[index]);
      started.push_back(index);
    }
    ASSERT_EQ(started.size(), 2U) << "trial " << trial;
    ASSERT_EQ(get_end(members[started[0]]), most_recent_end) << "trial " << trial;
  }
}

}  // namespace
}  // namespace tercet
