#include "coordinator/space/disk_space_ledger.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "coordinator/space/scratch_reservation.h"

namespace tercet {
namespace {

constexpr Clock::time_point kStartTime{1h};

uint64_t find_max_copy_size(const DiskSpaceLedger& ledger, WorkerId worker, CopyPurpose purpose) {
  uint64_t size = 0;
  while (ledger.has_space_for_copy(worker, size + 1, purpose)) ++size;
  return size;
}

TEST(DiskSpaceLedgerTest, EachPurposeLeavesItsHeadroom) {
  DiskSpaceLedger ledger;
  ledger.set_stored_bytes(0, 600);
  ledger.set_reports(std::vector<DiskReport>{{0, {"host", 1}, 400, 1000}}, kStartTime);
  ledger.set_output_demand({.output_bytes = 30, .scratch_bytes = 10}, kStartTime);
  EXPECT_EQ(find_max_copy_size(ledger, 0, CopyPurpose::kSubstitute), 400 - 100);
  EXPECT_EQ(find_max_copy_size(ledger, 0, CopyPurpose::kSameDomainSubstitute), 400 - 250 - 40);
  EXPECT_EQ(find_max_copy_size(ledger, 0, CopyPurpose::kMove), 400 - 20 - 40);
  EXPECT_TRUE(ledger.has_space_for_copy(0, 400, CopyPurpose::kRequired));

  ledger.set_output_demand({}, kStartTime + DiskSpaceLedger::kReportDelay);
  EXPECT_EQ(find_max_copy_size(ledger, 0, CopyPurpose::kJobOutput), 400 - 100 - 40);
  ledger.set_output_demand({}, kStartTime + 2 * DiskSpaceLedger::kReportDelay);
  EXPECT_EQ(find_max_copy_size(ledger, 0, CopyPurpose::kJobOutput), 400 - 100);
}

// Returns the most that each of workers 0 and 1 can write.
uint64_t find_max_rewrite_size(const DiskSpaceLedger& ledger, const RewriteLimits& limits) {
  uint64_t size = 0;
  while (size < 1000 && !ledger.find_worker_without_space({{0, size + 1}, {1, size + 1}}, limits)) ++size;
  return size;
}

TEST(DiskSpaceLedgerTest, RewritesOnASharedFileSystemLeaveSpaceForIngests) {
  for (const auto& [free_bytes, requested_bytes, background_bytes] :
       std::vector<std::array<uint64_t, 3>>{{400, 300, 150}, {120, 30, 10}, {40, 10, 0}}) {
    SCOPED_TRACE(free_bytes);
    DiskSpaceLedger ledger;
    ledger.set_stored_bytes(0, 1000 - free_bytes);
    ledger.set_reports(std::vector<DiskReport>{{0, {"host", 1}, free_bytes, 1000}, {1, {"host", 1}, free_bytes, 1000}},
                       kStartTime);
    const RewriteLimits limits = ledger.get_rewrite_limits(RewritePurpose::kRequested);
    EXPECT_EQ(find_max_rewrite_size(ledger, limits), requested_bytes / 2);
    EXPECT_EQ(find_max_rewrite_size(ledger, ledger.get_rewrite_limits(RewritePurpose::kBackground)),
              background_bytes / 2);
    EXPECT_EQ(find_max_rewrite_size(ledger, ledger.get_rewrite_limits(RewritePurpose::kRequired)), 1000);
    ledger.reserve_copy(1, 8);
    EXPECT_EQ(find_max_rewrite_size(ledger, limits), (requested_bytes - 8) / 2);
    ledger.cancel_copy(1, 8);
    EXPECT_EQ(find_max_rewrite_size(ledger, limits), requested_bytes / 2);
    ledger.set_stored_bytes(1, 6);
    EXPECT_EQ(find_max_rewrite_size(ledger, limits), (requested_bytes - 6) / 2);
  }
}

TEST(DiskSpaceLedgerTest, FilesOfOtherProgramsDoNotStopRepair) {
  DiskSpaceLedger ledger;
  ledger.set_stored_bytes(0, 20);
  ledger.set_reports(std::vector<DiskReport>{{0, {"host", 1}, 80, 1000}}, kStartTime);
  EXPECT_EQ(find_max_copy_size(ledger, 0, CopyPurpose::kSameDomainSubstitute), 80 - 25);
}

TEST(DiskSpaceLedgerTest, ABatchGetsTheMedianFreeSpaceBesidePendingOutput) {
  DiskSpaceLedger ledger;
  EXPECT_FALSE(ledger.get_planning_space({}));
  ledger.set_reports(
      std::vector<DiskReport>{{0, {"a", 1}, 620, 1000}, {1, {"a", 1}, 620, 1000}, {2, {"b", 2}, 5, 1000}}, kStartTime);
  ledger.set_output_demand({.output_bytes = 300}, kStartTime);
  const auto get_free_bytes = [&](const OutputDestination& output) {
    return ledger.get_planning_space(output).value().free_disk_bytes;
  };
  EXPECT_EQ(ledger.get_planning_space({}).value().total_free_disk_bytes, 625);
  EXPECT_EQ(get_free_bytes({.export_file_system_id = 3, .has_parts = true}), 310);
  EXPECT_EQ(get_free_bytes({.export_file_system_id = 2, .has_parts = true}), 210);
  EXPECT_EQ(get_free_bytes({.is_stored = true}), 300);
  EXPECT_EQ(get_free_bytes({.is_stored = true, .has_parts = true}), 200);
  EXPECT_EQ(get_free_bytes({.is_stored = true, .rewrite_purpose = RewritePurpose::kRequired, .has_parts = true}), 205);
  EXPECT_EQ(get_free_bytes({.is_stored = true, .rewrite_purpose = RewritePurpose::kRequested}), (620 - 62) / 2);
}

TEST(DiskSpaceLedgerTest, CopiesToASharedFileSystemKeepTheHeadroomDespiteLateReports) {
  constexpr uint64_t kDiskBytes = 100'000;
  constexpr uint64_t kMaxCopyBytes = 1000;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    DiskSpaceLedger ledger;
    std::vector<uint64_t> used_sizes(5, random() % (kDiskBytes / 2));  // One per second.
    for (Clock::time_point now = kStartTime; now < kStartTime + 200s; now += 1s) {
      const uint64_t reported_bytes = used_sizes[used_sizes.size() - 1 - random() % 4];
      std::vector<DiskReport> reports;
      for (const WorkerId worker : {0, 1, 2})
        reports.push_back({worker, {"host", 1}, kDiskBytes - reported_bytes, kDiskBytes});
      ledger.set_stored_bytes(0, reported_bytes);
      ledger.set_reports(reports, now);
      uint64_t used_bytes = used_sizes.back();
      for (const DiskReport& report : reports) {
        const uint64_t size = random() % kMaxCopyBytes;
        if (!ledger.has_space_for_copy(report.worker, size, CopyPurpose::kSubstitute)) continue;
        ledger.reserve_copy(report.worker, size);
        ledger.release_copy(report.worker, size, now);
        used_bytes += size;
      }
      used_sizes.push_back(used_bytes);
    }
    EXPECT_LE(used_sizes.back(), kDiskBytes / 10 * 9) << "seed=" << seed;
    EXPECT_GE(used_sizes.back(), kDiskBytes / 10 * 9 - kMaxCopyBytes) << "seed=" << seed;
  }
}

TEST(DiskSpaceLedgerTest, EachOutputIsSubtractedOnceFromABatchsFreeSpace) {
  DiskSpaceLedger ledger;
  BatchSpaceAccount first(ledger, {.worker_count = 1, .free_disk_bytes = 1000}, /*submit_unix_ms=*/1);
  first.set_output_bytes(0, 300);
  BatchSpaceAccount second(ledger, {.worker_count = 1, .free_disk_bytes = 700}, /*submit_unix_ms=*/2);
  second.set_output_bytes(0, 200);
  EXPECT_EQ(first.try_book_demand(0, {.output_bytes = 400}, 3), "");
  for (BatchSpaceAccount* account : {&first, &second})
    EXPECT_NE(account->try_book_demand(1, {.scratch_bytes = 101, .output_bytes = 300}, 4), "");
  EXPECT_EQ(second.try_book_demand(1, {.scratch_bytes = 100, .output_bytes = 300}, 5), "");
  EXPECT_NE(first.try_book_demand(1, {.output_bytes = 101}, 6), "");
  second.set_output_bytes(1, 0);
  EXPECT_EQ(first.try_book_demand(1, {.output_bytes = 400}, 7), "");
}

TEST(DiskSpaceLedgerTest, OnlyItsOwnBatchTakesTheMarginOfALargePlan) {
  DiskSpaceLedger ledger;
  const BatchSpaceAccount batch(ledger, {}, 0);
  const BatchSpaceAccount other_batch(ledger, {}, 0);
  ScratchReservation sort(batch, 0, 0.65);
  ASSERT_TRUE(sort.try_acquire_share());
  EXPECT_FALSE(ScratchReservation(other_batch, 0, 0.1).try_acquire_share());
  std::list<ScratchReservation> statistics;
  for (const bool is_granted : {true, true, false})
    EXPECT_EQ(statistics.emplace_back(batch, 0, 0.1).try_acquire_share(), is_granted);
}

TEST(DiskSpaceLedgerTest, GrantedShufflesFitTheFreeSpaceAndEveryPlanStarts) {
  struct ModelPlan {
    ModelPlan(DiskSpaceLedger& ledger, int64_t priority, double scratch_share)
        : share(scratch_share), owner(ledger, {}, 0), reservation(owner, priority, scratch_share) {}
    double share;
    BatchSpaceAccount owner;
    ScratchReservation reservation;
    bool is_running = false;
  };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    DiskSpaceLedger ledger;
    std::list<ModelPlan> plans;
    for (int step = 0; step < 50 || !plans.empty(); ++step) {
      if (step < 50) plans.emplace_back(ledger, random() % 3, std::uniform_real_distribution(0.01, 0.9)(random));
      double running_share = 0;
      for (ModelPlan& plan : plans) {
        plan.is_running = plan.is_running || plan.reservation.try_acquire_share();
        if (plan.is_running) running_share += plan.share;
      }
      ASSERT_GT(running_share, 0) << "seed=" << seed;
      ASSERT_LE(running_share, 1) << "seed=" << seed;
      if (random() % 2 == 0) plans.erase(std::ranges::find_if(plans, &ModelPlan::is_running));
    }
  }
}

}  // namespace
}  // namespace tercet
