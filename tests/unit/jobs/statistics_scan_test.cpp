#include "base/hash.h"
#include "jobs/weighted_log.h"

namespace tercet {
namespace {

// Returns `group_count` jobs of each kind, with distinct seeds.
std::vector<JobSpec> list_sketch_jobs(size_t group_count) {
  std::vector<JobSpec> jobs;
  for (uint64_t seed = 0; seed < group_count; ++seed) {
    jobs.push_back(build_statistics_job("f2", 3, Json::object(), seed));
    jobs.push_back(build_statistics_job("distinct", 3, Json::object(), seed));
    jobs.push_back(build_statistics_job("heavy_hitters", 3, {{"phi", 0.001}}, seed));
  }
  for (size_t index = 0; index < jobs.size(); ++index) jobs[index].index = index;
  return jobs;
}

double estimate_scan_count(const ClusterProfile& cluster, uint64_t stored_bytes) {
  DatasetProfile dataset = WeightedLog().build_profile(640'000'000);
  dataset.segment_count = 1000;
  dataset.stored_bytes = stored_bytes;
  return plan_statistics_jobs(list_sketch_jobs(60), dataset, cluster).estimates.at(0).scan_count;
}

TEST(StatisticsScanTest, EachRoundTakesOneScanOfDataThatExceedsMemory) {
  for (const uint64_t cap_bytes : {128 * kMiB, 192 * kMiB, 256 * kMiB, 512 * kMiB, kGiB}) {
    for (const uint32_t thread_count : {1, 2, 3, 4, 8, 16}) {
      EXPECT_EQ(estimate_scan_count(build_cluster_profile(16, thread_count, cap_bytes), 100 * kGiB), 2)
          << "cap_bytes=" << cap_bytes << " thread_count=" << thread_count;
    }
  }
}

TEST(StatisticsScanTest, ScansAreNotMinimizedForDataThatFitsMemory) {
  const ClusterProfile cluster = build_cluster_profile(16, 1, 64 * kMiB);
  EXPECT_GT(estimate_scan_count(cluster, 64 * kMiB), estimate_scan_count(cluster, 100 * kGiB));
}

TEST(StatisticsScanTest, MoreThreadsAddNoScan) {
  for (const uint32_t thread_count : {1, 2, 4, 16})
    EXPECT_EQ(estimate_scan_count(build_cluster_profile(16, thread_count, 512 * kMiB), kGiB), 2) << thread_count;
}

TEST(StatisticsScanTest, MinimizingScansChangesNoResult) {
  WeightedLog log;
  for (Word index = 0; index < 150'000; ++index) log.add_records(mix_bits(index) >> (44 + index % 20), 1 + index % 99);
  const std::vector<JobSpec> jobs = list_sketch_jobs(40);
  const ClusterProfile cluster = build_cluster_profile(1, 6, 128 * kMiB);
  const auto expected = log.run_jobs(jobs, cluster, 40'000'000);
  log.set_stored_bytes(kGiB);
  for (const auto& [index, job] : log.run_jobs(jobs, cluster, 40'000'000)) {
    EXPECT_EQ(job.error, "");
    EXPECT_EQ(job.result, expected.at(index).result);
  }
}

}  // namespace
}  // namespace tercet
