#include <gtest/gtest.h>

#include "jobs/grouping/grouping_spec.h"
#include "jobs/planner.h"

namespace tercet {
namespace {

// The plan allows 8 parts per task slot, but the sample can choose one.
TEST(GroupingPlannerTest, SorterFitsOnePartPerTaskSlot) {
  constexpr uint64_t kRecordCount = 16'000'000;
  constexpr uint32_t kWorkerCount = 4;
  constexpr uint64_t kKeyBytes = 32;
  constexpr uint64_t kSkewMargin = 2;
  const DatasetProfile dataset{.schema = *find_builtin_schema("flow"), .record_count = kRecordCount};
  JobSpec job{.kind = "totals", .fields = {{"group_by", Json::array({"src_addr", "dst_addr"})}}};
  job.has_parts = true;
  const JobEstimate estimate =
      plan_grouped_jobs({&job, 1}, dataset, build_cluster_profile(kWorkerCount, 1, 2 * kGiB)).estimates.at(0);
  ASSERT_EQ(estimate.invalid_reason + estimate.refusal_reason, "");
  EXPECT_GE(estimate.memory_bytes, kSkewMargin * kRecordCount / kWorkerCount * kKeyBytes);
}

}  // namespace
}  // namespace tercet
