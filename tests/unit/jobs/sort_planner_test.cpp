#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "jobs/planner.h"
#include "jobs/sort/sizing.h"
#include "planning/hardware_cost.h"

namespace tercet {
namespace {

using testing::HasSubstr;

DatasetProfile build_dataset(Schema schema, uint64_t record_count, uint64_t bytes_per_record) {
  return {.schema = std::move(schema), .record_count = record_count, .stored_bytes = record_count * bytes_per_record};
}

DatasetProfile build_flows(uint64_t record_count, uint64_t bytes_per_record = 28) {
  return build_dataset(*find_builtin_schema("flow"), record_count, bytes_per_record);
}

Schema build_widest_schema() {
  Schema schema;
  for (const char* name : {"a", "b", "c", "d"}) schema.columns.push_back({name, {TypeKind::kBytes, 1016}});
  return schema;
}

JobSpec build_job(const DatasetProfile& dataset, bool is_net = false) {
  return {.kind = "sort", .fields = {{"key", Json::array({dataset.schema.columns[1].name})}, {"net", is_net}}};
}

JobEstimate estimate_job(const JobSpec& job, const DatasetProfile& dataset, const ClusterProfile& cluster) {
  return plan_sort_jobs({&job, 1}, dataset, cluster).estimates.at(0);
}

TEST(SortPlannerTest, FitsEveryClusterAndDatasetSize) {
  for (const Schema& schema : {*find_builtin_schema("flow"), *find_builtin_schema("edge"), build_widest_schema()}) {
    for (const uint64_t record_count : {0ULL, 1ULL, 100'000ULL, 100'000'000ULL, 30'000'000'000'000ULL}) {
      for (const ClusterProfile& cluster :
           {build_cluster_profile(2, 1, 32 * kMiB), build_cluster_profile(1000, 1, 32 * kMiB),
            build_cluster_profile(3, 4, 32 * kMiB), build_cluster_profile(4, 4, 420 * kMiB),
            build_cluster_profile(1000, 32, 64 * kGiB)}) {
        for (const bool is_net : {false, true}) {
          SCOPED_TRACE(format_text("word_count={} record_count={} worker_count={} thread_count={} is_net={}",
                                   schema.get_word_count(), record_count, cluster.worker_count, cluster.thread_count,
                                   is_net));
          const DatasetProfile dataset = build_dataset(schema, record_count, schema.get_raw_record_size() / 2);
          const JobSpec job = build_job(dataset, is_net);
          ClusterProfile unlimited_disk_cluster = cluster;
          unlimited_disk_cluster.free_disk_bytes = UINT64_MAX;
          const JobEstimate estimate = estimate_job(job, dataset, unlimited_disk_cluster);
          ASSERT_EQ(estimate.refusal_reason, "");
          EXPECT_EQ(estimate.planned_rounds, 2U);
          EXPECT_LE(estimate.memory_bytes, cluster.task_memory_bytes);
          EXPECT_LT(estimate.sample_bytes, 1'000'000'000U);
          // Routed rows share their leading key bits, so they are estimated at three quarters of their stored size.
          EXPECT_GE(estimate.network_bytes, 0.75 * static_cast<double>(dataset.stored_bytes));
        }
      }
    }
  }
}

TEST(SortPlannerTest, UsesFewReducersWithinTheLoadBoundWhenFetchesWouldBeTiny) {
  const DatasetProfile dataset = build_flows(100'000'000);
  const ClusterProfile cluster = build_cluster_profile(1000, 1, 32 * kMiB);
  const SortSizing sizing(parse_sort_job(build_job(dataset), dataset).spec, false, 1, dataset, cluster);
  const uint32_t part_count = sizing.get_policy().choose_range_counts(dataset.record_count).part_count;
  EXPECT_LT(part_count, 200U);
  EXPECT_LT(dataset.stored_bytes / part_count, cluster.memory_cap_bytes);
}

TEST(SortPlannerTest, DividedPartsKeepTheRangesAndThePolicysLimits) {
  const RangePolicy policy{.worker_count = 4, .max_part_count = 60};
  const auto divide_parts = [&](uint64_t row_count, uint64_t part_count) {
    const RangeCounts counts = policy.divide_parts({.part_count = 10, .ranges_per_part = 12}, row_count, part_count);
    EXPECT_EQ(counts.get_range_count(), 120U);
    return counts.part_count;
  };
  EXPECT_EQ(divide_parts(1'000'000, 10), 10U);
  EXPECT_EQ(divide_parts(1'000'000, 25), 30U);
  EXPECT_EQ(divide_parts(1'000'000, 100), 60U);
  EXPECT_EQ(divide_parts(100'000, 100), 20U);
}

TEST(SortPlannerTest, UsesFewerPartsWhenEachFetchNeedsAHandshake) {
  const DatasetProfile dataset{
      .schema = *find_builtin_schema("flow"), .record_count = 2'560'000'000, .stored_bytes = 64'000'000'000};
  const JobSpec job{.kind = "sort", .round_budget = 3, .fields = {{"key", {"src_addr"}}}};
  ClusterProfile cluster = build_cluster_profile(1000, 1, 32 * kMiB);
  const double plaintext_request_count = estimate_job(job, dataset, cluster).request_count;
  cluster.has_tls = true;
  const double request_count = estimate_job(job, dataset, cluster).request_count;
  EXPECT_LT(request_count, plaintext_request_count);
  EXPECT_EQ(request_count, (cluster.worker_count + 1) * cluster.worker_count) << "one part per worker, and the sample";
}

TEST(SortPlannerTest, WritesOnceAndReadsLargeExtentsBeyondMemory) {
  const std::array cases = {
      std::pair(build_flows(30'000'000'000'000, 29), build_cluster_profile(1000, 16, 64'000'000'000)),
      std::pair(build_flows(30'000'000'000'000, 2), build_cluster_profile(1000, 32, 64 * kGiB)),
      std::pair(build_flows(2'000'000'000'000, 30), build_cluster_profile(1000, 32, 64 * kGiB)),
      std::pair(build_flows(640'000'000, 26), build_cluster_profile(16, 2, 512 * kMiB))};
  for (const auto& [dataset, cluster] : cases) {
    for (const bool is_net : {false, true}) {
      const JobEstimate estimate = estimate_job(build_job(dataset, is_net), dataset, cluster);
      SCOPED_TRACE(estimate.explanation);
      EXPECT_EQ(estimate.temporary_bytes, estimate.output_bytes);
      // The operations include the writes.
      EXPECT_GE(2 * estimate.temporary_bytes / estimate.disk_operation_count, 256.0 * kKiB);
      EXPECT_EQ(estimate.window_count, 1U);
    }
  }
}

TEST(SortPlannerTest, UsesKeyWindowsUntilSixteenAreTooFew) {
  const DatasetProfile dataset = build_flows(1'000'000'000);
  ClusterProfile cluster = build_cluster_profile(4, 1, 256 * kMiB);
  for (const uint64_t divisor : {1, 4, 12}) {
    cluster.free_disk_bytes = dataset.stored_bytes / divisor / cluster.worker_count;
    const JobEstimate estimate = estimate_job(build_job(dataset), dataset, cluster);
    EXPECT_EQ(estimate.refusal_reason, "");
    EXPECT_EQ(estimate.planned_rounds, 2U);
    EXPECT_GT(estimate.window_count, divisor);
    EXPECT_LE(estimate.window_count, 16U);
    EXPECT_LT(estimate.disk_bytes, dataset.stored_bytes / divisor);
  }
  cluster.free_disk_bytes = 256 * kMiB;
  EXPECT_THAT(estimate_job(build_job(dataset), dataset, cluster).refusal_reason, HasSubstr("1.0 GiB free"));
}

TEST(SortPlannerTest, UsesOrderedWindowsOnlyWhereTheyGain) {
  DatasetProfile dataset = build_flows(640'000'000, 18);
  dataset.sort_key_words = list_sort_key_words(dataset.schema, get_default_sort_key(dataset.schema));
  dataset.ordered_record_count = dataset.record_count;
  dataset.sorted_run_count = 640;
  const auto estimate_sort = [&](const char* column) {
    return estimate_job({.kind = "sort", .round_budget = 3, .fields = {{"key", {column}}}}, dataset,
                        build_cluster_profile(16, 2, 512 * kMiB));
  };
  const JobEstimate ordered = estimate_sort("src_addr");
  EXPECT_GT(ordered.window_count, 1U);
  EXPECT_EQ(ordered.temporary_bytes, 0);
  EXPECT_LT(ordered.scanned_bytes, 1.05 * static_cast<double>(dataset.stored_bytes));
  EXPECT_EQ(estimate_sort("dst_addr").temporary_bytes, ordered.output_bytes);
  dataset.ordered_record_count /= 2;
  EXPECT_DOUBLE_EQ(estimate_sort("src_addr").temporary_bytes, estimate_sort("src_addr").output_bytes / 2);
  dataset.sorted_run_count = 100'000;
  EXPECT_EQ(estimate_sort("src_addr").window_count, 1U) << "short runs would be read whole by every window";
}

TEST(SortPlannerTest, MoreThreadsOnASmallWorkerKeepTheOrderedWindows) {
  DatasetProfile dataset = build_flows(100'000'000, 18);
  dataset.sort_key_words = list_sort_key_words(dataset.schema, get_default_sort_key(dataset.schema));
  dataset.ordered_record_count = dataset.record_count;
  dataset.sorted_run_count = 280;
  for (const uint64_t cap_mib : {96, 110, 128, 192}) {
    for (const uint32_t thread_count : {1, 2, 4, 8, 16}) {
      ClusterProfile cluster = build_cluster_profile(16, thread_count, cap_mib * kMiB);
      cluster.machine_count = 1;
      set_machine_rates(cluster, {});
      const JobEstimate estimate =
          estimate_job({.kind = "sort", .round_budget = 3, .fields = {{"key", {"src_addr"}}}}, dataset, cluster);
      EXPECT_EQ(estimate.temporary_bytes, 0) << "cap_mib=" << cap_mib << " thread_count=" << thread_count;
    }
  }
}

TEST(SortPlannerTest, SortInStorageOrderWritesNoScratchOnFullMachines) {
  for (const uint32_t worker_count : {10, 100, 1000}) {
    DatasetProfile dataset = build_flows(30'000'000'000ULL * worker_count, 18);
    dataset.sort_key_words = list_sort_key_words(dataset.schema, get_default_sort_key(dataset.schema));
    dataset.ordered_record_count = dataset.record_count;
    dataset.sorted_run_count = dataset.record_count >> 21;
    ClusterProfile cluster = build_cluster_profile(worker_count, 16, 64'000'000'000);
    cluster.disk_bytes_per_second = 2e9;
    const JobEstimate estimate =
        estimate_job({.kind = "sort", .round_budget = 3, .fields = {{"key", {"src_addr"}}}}, dataset, cluster);
    EXPECT_GT(estimate.window_count, 1U) << estimate.explanation;
    EXPECT_EQ(estimate.temporary_bytes, 0) << estimate.explanation;
    EXPECT_GT(estimate.scanned_bytes / estimate.disk_operation_count, 32.0 * kKiB);
  }
}

TEST(SortPlannerTest, SpillingPartsUseEveryThread) {
  for (const auto& [worker_count, memory_bytes] :
       {std::pair(1000U, 16'000'000'000ULL), {1000U, 26'000'000'000ULL}, {4000U, 32'000'000'000ULL}}) {
    const DatasetProfile dataset = build_flows(30'000'000'000ULL * worker_count);
    const JobEstimate estimate =
        estimate_job(build_job(dataset), dataset, build_cluster_profile(worker_count, 16, memory_bytes));
    EXPECT_THAT(estimate.explanation, HasSubstr("second pass on disk"));
    EXPECT_EQ(estimate.idle_thread_seconds, 0);
  }
}

TEST(SortPlannerTest, CountsTheStoredOutputOfEarlierSorts) {
  const DatasetProfile dataset = build_flows(1'000'000'000);
  ClusterProfile cluster = build_cluster_profile(4, 1, 256 * kMiB);
  cluster.free_disk_bytes = dataset.stored_bytes;
  std::array jobs = {build_job(dataset), build_job(dataset)};
  jobs[1].index = 1;
  EXPECT_EQ(plan_sort_jobs(jobs, dataset, cluster).estimates.at(1).refusal_reason, "");
  cluster.stores_output = true;
  const PlanningResult result = plan_sort_jobs(jobs, dataset, cluster);
  EXPECT_EQ(result.estimates.at(0).refusal_reason, "");
  EXPECT_THAT(result.estimates.at(1).refusal_reason, HasSubstr("stored output"));
}

TEST(SortPlannerTest, NamesAMemoryCapThatIsAccepted) {
  const DatasetProfile dataset = build_dataset(build_widest_schema(), 1000, 4000);
  const JobSpec job = build_job(dataset);
  const std::string reason = estimate_job(job, dataset, build_cluster_profile(2, 24, 32 * kMiB)).refusal_reason;
  ASSERT_THAT(reason, HasSubstr("needs "));
  const size_t cap_bytes = std::stoul(reason.substr(reason.find("needs ") + 6)) * kMiB;
  EXPECT_EQ(estimate_job(job, dataset, build_cluster_profile(2, 24, cap_bytes)).refusal_reason, "");
  EXPECT_NE(estimate_job(job, dataset, build_cluster_profile(2, 24, cap_bytes - kMiB)).refusal_reason, "");
}

}  // namespace
}  // namespace tercet
