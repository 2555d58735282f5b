#include "coordinator/storage/repair_planner.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

namespace tercet {
namespace {

// The replica map and the planner, with workers that copy at the rate of their task, in steps of virtual time.
class ModelCluster {
 public:
  ModelCluster(uint32_t worker_count, uint32_t rack_count) : workers_(worker_count) {
    for (WorkerId id = 0; id < worker_count; ++id) {
      workers_[id].description.id = id;
      workers_[id].description.incarnation = 1;
      workers_[id].description.machine = std::to_string(id);
      workers_[id].state = WorkerState::kUp;
      replicas.set_incarnation(id, 1);
      replicas.mark_reconciled(id);
    }
    declare_racks(rack_count);
    advance_time(kStep);
  }

  void declare_racks(uint32_t rack_count) {
    for (WorkerInfo& worker : workers_ | std::views::take(rack_count == 0 ? 0 : workers_.size())) {
      worker.description.rack = std::to_string(size_t{worker.description.id} * rack_count / workers_.size());
    }
  }

  void add_groups(size_t groups_per_copyset, uint64_t size, uint32_t replica_count = kDefaultReplicaCount) {
    const auto& copysets = replicas.get_copyset_table().copysets;
    for (GroupId id = 0; id < groups_per_copyset * copysets.size(); ++id) {
      const auto count = static_cast<uint32_t>(copysets.size());
      const auto index = static_cast<uint32_t>(id % count);
      replicas.set_reference({.id = id, .member_count = 2, .size = size}, {index, count, replica_count});
      for (const CopysetSlot& slot : copysets[index]) replicas.add_holder(id, slot.worker);
    }
  }

  void set_state(WorkerId id, WorkerState state) {
    std::tie(workers_[id].state, workers_[id].state_time) = std::pair(state, now_);
  }

  void skip_time(Duration duration) { now_ += duration; }

  void advance_time(Duration duration) {
    for (const Clock::time_point end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      replicas.set_members(workers_);
      const CopysetTable table =
          plan_copysets(replicas.get_copyset_table(), replicas.list_copyset_members(policy.grace));
      if (table != replicas.get_copyset_table()) replicas.set_copyset_table(table);
      if (disk_bytes != 0) report_disks();
      planner.set_policy(policy);
      planner.retry_deferred_groups();
      while (planner.plan_repairs()) {
      }
      for (auto& [id, worker] : replicas.get_workers()) {
        worker.is_up ? run_copies(id) : planner.cancel_copies(id);
        if (worker.is_up) worker.deletions.clear();
      }
    }
  }

  uint64_t count_under_replicated() const { return replicas.count_segments(GroupHealth::kUnderReplicated); }

  uint64_t get_max_stored_bytes() {
    return std::ranges::max(replicas.get_workers() | std::views::values |
                            std::views::transform(&StorageWorker::stored_bytes));
  }

  std::set<std::set<WorkerId>> list_up_holder_sets() {
    std::set<std::set<WorkerId>> sets;
    for (const GroupState& group : replicas.get_groups() | std::views::values) {
      sets.emplace(std::from_range,
                   group.holders | std::views::filter([&](WorkerId id) { return replicas.get_worker(id).is_up; }));
    }
    return sets;
  }

 private:
  static constexpr std::chrono::seconds kStep = 30s;

  void report_disks() {
    std::vector<DiskReport> reports;
    for (const auto& [id, worker] : replicas.get_workers()) {
      disk_space.set_stored_bytes(id, worker.stored_bytes);
      reports.push_back({id, {"host", id}, disk_bytes - worker.stored_bytes, disk_bytes});
    }
    disk_space.set_reports(reports, now_);
  }

  void run_copies(WorkerId target) {
    for (uint64_t byte_count = policy.bytes_per_second * kStep.count(); byte_count > 0;) {
      const std::optional<CopyTask> task = planner.get_next_copy(target);
      if (!task) return;
      uint64_t& progress = progress_[{target, task->id}];
      const uint64_t size = std::min(byte_count, task->size - progress);
      byte_count -= size;
      for (const ReplicaSource& source : task->sources) sent_bytes[source.worker] += size / task->sources.size();
      progress = (progress + size) % task->size;
      planner.finish_copy(target, task->id, progress == 0 ? CopyOutcome::kSucceeded : CopyOutcome::kUnfinished);
    }
  }

  Clock::time_point now_;
  std::vector<WorkerInfo> workers_;
  std::map<std::pair<WorkerId, GroupId>, uint64_t> progress_;

 public:
  RepairPolicy policy{.bytes_per_second = get_default_repair_rate({})};
  ReplicaMap replicas{[this] { return now_; }};
  std::map<WorkerId, uint64_t> sent_bytes;
  uint64_t disk_bytes = 0;  // Of each worker; 0 for no limit.
  DiskSpaceLedger disk_space;
  RepairPlanner planner{replicas, disk_space};
};

TEST(RepairPlannerTest, RebootCopiesNothing) {
  ModelCluster cluster(40, 4);
  cluster.add_groups(3, kGiB);
  cluster.set_state(5, WorkerState::kDown);
  cluster.advance_time(6min);
  EXPECT_EQ(cluster.count_under_replicated(), 6 * 3 * 2);
  cluster.set_state(5, WorkerState::kUp);
  cluster.advance_time(20min);
  EXPECT_EQ(cluster.count_under_replicated(), 0);
  EXPECT_THAT(cluster.sent_bytes, testing::IsEmpty());
}

TEST(RepairPlannerTest, FourthCopyOfALargeClusterAddsPeersButNoSetOfHolders) {
  EXPECT_EQ(ModelCluster(499, 10).replicas.get_default_replica_count(), 3);
  EXPECT_EQ(ModelCluster(500, 0).replicas.get_default_replica_count(), 3);
  EXPECT_EQ(ModelCluster(501, 3).replicas.get_default_replica_count(), 3);
  ModelCluster cluster(500, 25);
  cluster.add_groups(2, kGiB, cluster.replicas.get_default_replica_count());
  cluster.advance_time(2min);
  const std::set<std::set<WorkerId>> holder_sets = cluster.list_up_holder_sets();
  EXPECT_THAT(holder_sets, testing::AllOf(testing::SizeIs(1000), testing::Each(testing::SizeIs(4))));
  std::set<std::pair<WorkerId, WorkerId>> peers;
  for (const std::set<WorkerId>& holders : holder_sets) {
    for (const auto [worker, peer] : std::views::cartesian_product(holders, holders)) {
      if (worker != peer) peers.emplace(worker, peer);
    }
  }
  EXPECT_GT(peers.size(), 23 * 500);
  EXPECT_LE(cluster.get_max_stored_bytes(), 12 * (2 * kGiB));  // The mean worker is in 8 sets.
}

TEST(RepairPlannerTest, LastCopyDoesNotWaitForTheGracePeriod) {
  ModelCluster cluster(40, 4);
  cluster.add_groups(3, kGiB);
  const std::set<std::set<WorkerId>> holder_sets = cluster.list_up_holder_sets();
  const std::vector<CopysetSlot> copyset = cluster.replicas.get_copyset_table().copysets[0];
  for (const CopysetSlot& slot : copyset | std::views::take(2)) cluster.set_state(slot.worker, WorkerState::kDown);
  cluster.advance_time(1min);
  EXPECT_THAT(cluster.list_up_holder_sets(), testing::Each(testing::SizeIs(testing::Ge(2))));
  for (const CopysetSlot& slot : copyset) cluster.set_state(slot.worker, WorkerState::kUp);
  cluster.advance_time(2min);
  EXPECT_EQ(cluster.list_up_holder_sets(), holder_sets);
}

TEST(RepairPlannerTest, DataMovesToNewRacksWhileJobsRun) {
  ModelCluster cluster(30, 0);
  cluster.add_groups(4, kGiB);
  cluster.declare_racks(3);
  cluster.policy.are_jobs_running = true;
  cluster.advance_time(5min);
  for (const std::set<WorkerId>& holders : cluster.list_up_holder_sets()) {
    EXPECT_EQ(std::set(std::from_range, holders | std::views::transform([](WorkerId id) { return id / 10; })).size(),
              3);
  }
  cluster.policy.are_jobs_running = false;
  cluster.advance_time(5min);
  EXPECT_THAT(cluster.list_up_holder_sets(), testing::Each(testing::SizeIs(3)));
}

TEST(RepairPlannerTest, RepairAfterARackOutageLeavesHeadroom) {
  // With three racks, no substitute copy adds a rack.
  for (const auto& [rack_count, max_gibibytes] : {std::pair(3U, 75U), std::pair(4U, 90U)}) {
    ModelCluster cluster(12, rack_count);
    cluster.disk_bytes = 100 * kGiB;
    cluster.add_groups(12, kGiB);
    ASSERT_EQ(cluster.get_max_stored_bytes(), 72 * kGiB);
    for (WorkerId id = 0; id < 12 / rack_count; ++id) cluster.set_state(id, WorkerState::kDown);
    cluster.advance_time(1h);
    EXPECT_EQ(cluster.get_max_stored_bytes(), max_gibibytes * kGiB);
    for (WorkerId id = 0; id < 12 / rack_count; ++id) cluster.set_state(id, WorkerState::kUp);
    cluster.advance_time(5min);
    EXPECT_EQ(cluster.get_max_stored_bytes(), 72 * kGiB);
  }
}

TEST(RepairPlannerTest, ALongOutageTakesTheHeadroomOnlyIfAllSubstitutesFit) {
  // The share of the remaining disks that all copies need.
  for (const uint64_t required_percent : {93, 97, 105}) {
    SCOPED_TRACE(required_percent);
    ModelCluster cluster(12, 0);
    cluster.add_groups(12, kGiB);
    cluster.disk_bytes = cluster.get_max_stored_bytes() * 12 / 11 * 100 / required_percent;
    cluster.set_state(0, WorkerState::kDown);
    cluster.advance_time(15min);
    const uint64_t early_bytes = cluster.get_max_stored_bytes();
    EXPECT_GT(cluster.count_under_replicated(), 0);
    cluster.skip_time(2h);
    cluster.advance_time(20min);
    if (required_percent < 95) {
      EXPECT_THAT(cluster.list_up_holder_sets(), testing::Each(testing::SizeIs(3)));
    }
    EXPECT_LE(cluster.get_max_stored_bytes(), required_percent < 95 ? cluster.disk_bytes * 95 / 100 : early_bytes);
  }
}

TEST(RepairPlannerTest, NoOutageOfARackTakesTheHeadroom) {
  for (const uint32_t rack_count : {3U, 4U, 6U}) {
    // The share of the remaining disks that all copies need.
    for (const uint64_t required_percent : {93, 97, 105}) {
      SCOPED_TRACE(testing::Message() << rack_count << " racks, " << required_percent << "%");
      ModelCluster cluster(12, rack_count);
      cluster.add_groups(12, kGiB);
      cluster.disk_bytes = cluster.get_max_stored_bytes() * rack_count / (rack_count - 1) * 100 / required_percent;
      for (WorkerId id = 0; id < 12 / rack_count; ++id) cluster.set_state(id, WorkerState::kDown);
      cluster.advance_time(15min);
      cluster.skip_time(30 * 24h);
      cluster.advance_time(20min);
      EXPECT_LE(cluster.get_max_stored_bytes(), cluster.disk_bytes * (rack_count == 3 ? 75 : 90) / 100);
    }
  }
}

TEST(RepairPlannerTest, ALongOutageOfPartOfARackTakesTheHeadroomAfterTwelveGracePeriods) {
  ModelCluster cluster(12, 4);
  cluster.add_groups(12, kGiB);
  cluster.disk_bytes = cluster.get_max_stored_bytes() * 12 / 10 * 100 / 93;
  for (const WorkerId id : {0, 1}) cluster.set_state(id, WorkerState::kDown);
  cluster.advance_time(15min);
  cluster.skip_time(90min);
  cluster.advance_time(5min);
  EXPECT_GT(cluster.count_under_replicated(), 0);
  cluster.advance_time(20min);
  EXPECT_THAT(cluster.list_up_holder_sets(), testing::Each(testing::SizeIs(3)));
}

TEST(RepairPlannerTest, ASecondCopyMayTakeTheHeadroom) {
  ModelCluster cluster(40, 4);
  cluster.add_groups(3, kGiB);
  cluster.disk_bytes = cluster.get_max_stored_bytes() + 3 * kGiB;
  const std::vector<CopysetSlot> copyset = cluster.replicas.get_copyset_table().copysets[0];
  for (const CopysetSlot& slot : copyset | std::views::take(2)) cluster.set_state(slot.worker, WorkerState::kDown);
  cluster.advance_time(20min);
  EXPECT_THAT(cluster.list_up_holder_sets(), testing::Each(testing::SizeIs(testing::Ge(2))));
  EXPECT_GT(cluster.count_under_replicated(), 0);
}

TEST(RepairPlannerTest, JobsKeepOnlyTheSurplusCopiesThatTheyScan) {
  ModelCluster cluster(4, 0);
  cluster.add_groups(1, kGiB);
  cluster.policy.are_jobs_running = true;
  const std::vector<WorkerId> owners = cluster.planner.list_readable_holders(0);
  for (WorkerId worker = 0; worker < 4; ++worker) {
    for (const GroupId id : {0, 1}) cluster.replicas.add_holder(id, worker);
  }
  cluster.advance_time(1min);
  cluster.planner.delete_surplus_copies([](GroupId id, WorkerId) { return id == 0; });
  EXPECT_THAT(cluster.replicas.get_group(0).holders, testing::SizeIs(4));
  EXPECT_THAT(cluster.replicas.get_group(1).holders, testing::SizeIs(3));
  EXPECT_EQ(cluster.planner.list_readable_holders(0), owners);

  // The copy is needed again, although the planner has not examined its group since.
  cluster.replicas.remove_holder(0, owners[0]);
  cluster.planner.delete_surplus_copies([](GroupId, WorkerId) { return false; });
  EXPECT_THAT(cluster.planner.list_readable_holders(0), testing::SizeIs(3));
}

// 1,000 machines with 2.6 TB each, in groups of one day.
TEST(RepairPlannerTest, EachOfAHundredMachinesIsRepairedInHalfAnHourWithoutNewCopysets) {
  ModelCluster cluster(1000, 25);
  cluster.add_groups(30, 14'500'000'000);
  cluster.policy.are_jobs_running = true;
  std::vector<WorkerId> workers(std::from_range, std::views::iota(0U, 1000U));
  std::ranges::shuffle(workers, std::mt19937_64(1));
  // Five fail at a time, so that their repairs compete.
  for (const auto lost_workers : workers | std::views::take(100) | std::views::chunk(5)) {
    cluster.sent_bytes.clear();
    for (const WorkerId worker : lost_workers) cluster.set_state(worker, WorkerState::kDown);
    cluster.advance_time(30min);
    ASSERT_EQ(cluster.count_under_replicated(), 0);
    EXPECT_GE(cluster.sent_bytes.size(), 10 * lost_workers.size());
  }
  EXPECT_LE(cluster.list_up_holder_sets().size(), 2050);
}

}  // namespace
}  // namespace tercet
