#include "planning/time_estimate.h"

#include <gtest/gtest.h>

#include "jobs/planner.h"

namespace tercet {
namespace {

ResourceSeconds estimate_resources(const JobEstimate& job, double stored_bytes, const ClusterProfile& cluster) {
  const DatasetProfiles datasets = {{"", {.stored_bytes = static_cast<uint64_t>(stored_bytes)}}};
  const JobFamily family;
  WorkEstimate work(cluster, datasets);
  work.add_job({}, family, job);
  return work.estimate_resources();
}

TEST(TimeEstimateTest, WorkersShareTheirMachine) {
  const JobEstimate job{.network_bytes = 1e12, .cpu_seconds = 1e5};
  ClusterProfile large = build_cluster_profile(100, 4, kGiB);
  ClusterProfile small = build_cluster_profile(800, 1, 32 * kMiB);
  small.machine_count = 100;
  small.machine_core_count = 4;
  for (ClusterProfile* cluster : {&large, &small}) set_machine_rates(*cluster, {.network_bytes_per_second = 99e6});
  EXPECT_DOUBLE_EQ(estimate_resources(job, 0, small).cpu, estimate_resources(job, 0, large).cpu);
  // One machine's share stays on it.
  EXPECT_DOUBLE_EQ(estimate_resources(job, 0, small).network, 100);
}

TEST(TimeEstimateTest, OnlySmallWorkersPayForHandshakes) {
  const auto get_tls_ratio = [](uint64_t memory_cap_bytes) {
    ClusterProfile cluster = build_cluster_profile(1000, 1, memory_cap_bytes);
    const double plaintext_seconds = estimate_resources({.request_count = 1e6}, 0, cluster).cpu;
    cluster.has_tls = true;
    return estimate_resources({.request_count = 1e6}, 0, cluster).cpu / plaintext_seconds;
  };
  EXPECT_EQ(get_tls_ratio(64 * kGiB), 1);
  EXPECT_GT(get_tls_ratio(32 * kMiB), 2);
}

TEST(TimeEstimateTest, FamiliesShareScansButFullShufflesDoNot) {
  const ClusterProfile cluster = build_cluster_profile(10, 1, kGiB);
  const DatasetProfiles datasets = {{"", {.stored_bytes = 1000}}};
  const JobFamily statistics;
  const JobFamily sorts{.is_cost_proportional = true};
  WorkEstimate work(cluster, datasets);
  work.add_job({}, statistics, {.scanned_bytes = 600, .scan_count = 2});
  for (const double expected_bytes : {600, 1600, 2000, 3000}) {
    EXPECT_EQ(work.estimate_io().storage_read_bytes, expected_bytes);
    work.add_job({}, sorts, {.scanned_bytes = 1000, .scan_count = 1});
  }
}

TEST(TimeEstimateTest, SmallReadsAreLimitedByTheOperationRate) {
  ClusterProfile cluster = build_cluster_profile(10, 1, kGiB);
  set_machine_rates(cluster, {.disk_bytes_per_second = 1e8, .disk_operations_per_second = 1000});
  JobEstimate job{.temporary_bytes = 1e11, .disk_bytes = 1e11, .disk_operation_count = 1e5};
  EXPECT_DOUBLE_EQ(estimate_resources(job, 0, cluster).disk, 200);
  job.disk_operation_count = 1e8;
  EXPECT_DOUBLE_EQ(estimate_resources(job, 0, cluster).disk, 10'000);
}

TEST(TimeEstimateTest, ThePageCacheAbsorbsAllButTheOutput) {
  ClusterProfile cluster = build_cluster_profile(10, 1, kGiB);
  set_machine_rates(cluster, {.disk_bytes_per_second = 1e8});
  const JobEstimate job{.scanned_bytes = 1e11, .temporary_bytes = 1e11, .disk_bytes = 1e11, .output_bytes = 1e11};
  // The input and the temporary files are read, and those and the output are written.
  EXPECT_DOUBLE_EQ(estimate_resources(job, 1e11, cluster).disk, 400);
  cluster.machine_memory_bytes = 1000 * kGiB;
  EXPECT_DOUBLE_EQ(estimate_resources(job, 1e11, cluster).disk, 100);
}

}  // namespace
}  // namespace tercet
