#include "coordinator/storage/copyset_planner.h"

#include <gmock/gmock.h>

#include <ranges>
#include <set>

namespace tercet {
namespace {

// Consecutive workers share a rack; with `rack_count` 0 there are none.
std::vector<CopysetMember> make_members(uint32_t worker_count, uint32_t rack_count = 0) {
  std::vector<CopysetMember> members(worker_count);
  for (uint32_t id = 0; id < worker_count; ++id) {
    members[id] = {.id = id, .machine = id, .domain = rack_count == 0 ? id : id * rack_count / worker_count};
  }
  return members;
}

std::ranges::minmax_result<size_t> get_slot_count_range(const CopysetTable& table,
                                                        std::span<const CopysetMember> members) {
  std::map<WorkerId, size_t> counts;
  for (const CopysetMember& member : members) counts[member.id] = 0;
  for (const CopysetSlot& slot : table.copysets | std::views::join) ++counts.at(slot.worker);
  return std::ranges::minmax(counts | std::views::values);
}

size_t count_moved_slots(const CopysetTable& before, const CopysetTable& after) {
  return std::ranges::count(
      std::views::zip_transform([](const auto& left, const auto& right) { return left.worker != right.worker; },
                                before.copysets | std::views::join, after.copysets | std::views::join),
      true);
}

void expect_distinct_domains(const CopysetTable& table, std::span<const CopysetMember> members) {
  for (const auto& copyset : table.copysets) {
    std::set<uint32_t> domains;
    for (const CopysetSlot& slot : copyset)
      domains.insert(std::ranges::find(members, slot.worker, &CopysetMember::id)->domain);
    ASSERT_EQ(domains.size(), std::min<size_t>(members.size(), 3)) << "worker_count=" << members.size();
  }
}

TEST(CopysetPlannerTest, WorkersOwnEqualSharesAndNeighborsShareNoCopyset) {
  for (const uint32_t worker_count : {2, 3, 4, 5, 6, 7, 8, 9, 12, 16, 17, 40, 120, 1000}) {
    const std::vector<CopysetMember> members = make_members(worker_count);
    const CopysetTable table = plan_copysets({}, members);
    expect_distinct_domains(table, members);
    const auto [min_count, max_count] = get_slot_count_range(table, members);
    EXPECT_EQ(min_count, max_count) << "worker_count=" << worker_count;
    std::set<std::pair<WorkerId, WorkerId>> pairs;
    for (const auto& copyset : table.copysets) {
      for (const auto& [left, right] : std::views::cartesian_product(copyset, copyset)) {
        if (left.worker >= right.worker) continue;
        ASSERT_GT(right.worker - left.worker, worker_count / 6) << "worker_count=" << worker_count;
        pairs.emplace(left.worker, right.worker);
      }
    }
    EXPECT_TRUE(worker_count < 40 || 2 * pairs.size() > size_t{11} * worker_count) << "worker_count=" << worker_count;
    EXPECT_EQ(plan_copysets(table, members), table);
  }
}

TEST(CopysetPlannerTest, CopysetsSpanRacksAlsoIfTheseAreDeclaredLater) {
  for (const auto& [worker_count, rack_count] :
       {std::pair(6, 3), {7, 3}, {9, 3}, {10, 4}, {120, 3}, {999, 3}, {1000, 25}}) {
    const std::vector<CopysetMember> members = make_members(worker_count, rack_count);
    const CopysetTable table = plan_copysets({}, members);
    const CopysetTable adapted_table = plan_copysets(plan_copysets({}, make_members(worker_count)), members);
    expect_distinct_domains(table, members);
    expect_distinct_domains(adapted_table, members);
    if (worker_count % rack_count != 0) continue;
    EXPECT_EQ(get_slot_count_range(table, members).max, 6) << "worker_count=" << worker_count;
    EXPECT_LE(get_slot_count_range(adapted_table, members).max, 7) << "worker_count=" << worker_count;
  }
}

TEST(CopysetPlannerTest, WorkersOfOneMachineShareNoCopyset) {
  std::vector<CopysetMember> members = make_members(12);
  for (CopysetMember& member : members | std::views::take(9)) member.machine = member.domain = 0;
  expect_distinct_domains(plan_copysets({}, members), members);
}

TEST(CopysetPlannerTest, OnlyTheSlotsOfAChangedWorkerMove) {
  std::vector<CopysetMember> members = make_members(100, 5);
  const CopysetTable table = plan_copysets({}, members);
  members[7].availability = Availability::kDown;
  EXPECT_EQ(plan_copysets(table, members), table);
  members[7].availability = Availability::kLost;
  const CopysetTable repaired_table = plan_copysets(table, members);
  expect_distinct_domains(repaired_table, members);
  EXPECT_EQ(count_moved_slots(table, repaired_table), 6);
  EXPECT_EQ(get_slot_count_range(repaired_table, members).max, 7);
  // A new leader has not seen the worker down for long.
  members[7].availability = Availability::kDown;
  EXPECT_EQ(plan_copysets(repaired_table, members), repaired_table);
  members[7].availability = Availability::kUp;
  EXPECT_EQ(plan_copysets(repaired_table, members), table);

  members.erase(members.begin() + 7);
  const CopysetTable shrunk_table = plan_copysets(repaired_table, members);
  EXPECT_EQ(count_moved_slots(repaired_table, shrunk_table), 0);
  members.push_back({.id = 100, .machine = 100, .domain = 0});
  const CopysetTable grown_table = plan_copysets(shrunk_table, members);
  expect_distinct_domains(grown_table, members);
  EXPECT_EQ(count_moved_slots(shrunk_table, grown_table), 6);
}

TEST(CopysetPlannerTest, GroupsSpreadEvenlyOverAGrownTableAndMoveOnlyToNewCopysets) {
  std::vector<size_t> counts(50);
  for (GroupId id = 0; id < 100'000; ++id) {
    const GroupPlacement placement{.copyset_index = static_cast<uint32_t>(id % 6), .copyset_count = 6};
    ASSERT_EQ(resolve_copyset(placement, id, 6), placement.copyset_index);
    const uint32_t index = resolve_copyset(placement, id, counts.size());
    ASSERT_TRUE(index >= 20 || index == resolve_copyset(placement, id, 20));
    ++counts[index];
  }
  EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Gt(1800), testing::Lt(2200))));
}

}  // namespace
}  // namespace tercet
