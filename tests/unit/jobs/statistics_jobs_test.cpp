#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <random>
#include <ranges>

#include "jobs/weighted_log.h"

namespace tercet {
namespace {

using testing::HasSubstr;

const ClusterProfile kSmallCluster = build_cluster_profile(3, 1, 32 * kMiB);

// Returns Zipf-like keys with heavy-tailed weights. `retraction_percent` of the records are retracted, and there are
// also some unmatched retractions.
WeightedLog generate_log(size_t record_count, uint64_t retraction_percent) {
  std::mt19937_64 random(record_count);
  WeightedLog log;
  for (size_t index = 0; index < record_count; ++index) {
    const Word key = random() >> (40 + random() % 24);
    const Word weight = 1'000'000 / (1 + random() % 100'000);
    log.add_records(key, weight);
    if (random() % 100 < retraction_percent) log.add_records(key, weight, -1);
    if (index % 1000 == 0) log.add_records(key + 1, 5, -1);
  }
  return log;
}

std::vector<JobSpec> list_mixed_jobs() {
  std::vector<JobSpec> jobs;
  for (const uint32_t round_budget : {1, 2, 3}) {
    jobs.push_back(build_statistics_job("f2", round_budget, {{"epsilon", 0.1}, {"delta", 1e-3}}));
    jobs.push_back(build_statistics_job("distinct", round_budget, {{"epsilon", 0.05}}));
    jobs.push_back(build_statistics_job("heavy_hitters", round_budget, {{"phi", 0.002}}));
  }
  return jobs;
}

std::vector<Json> list_results(const std::map<JobIndex, SimulatedJob>& jobs) {
  std::vector<Json> results;
  for (const auto& [index, job] : jobs) {
    EXPECT_EQ(job.error, "");
    results.push_back(job.result);
  }
  return results;
}

void expect_correct_result(const WeightedLog& log, const JobSpec& job, const Json& result) {
  if (job.kind == "heavy_hitters") {
    EXPECT_EQ(result, log.compute_heavy_hitters(std::lround(1 / job.fields["phi"].get<double>())));
    return;
  }
  const BigInteger expected = job.kind == "f2" ? log.compute_f2() : log.count_live_keys();
  EXPECT_NEAR(read_integer(result["estimate"]).convert_to<double>(), expected.convert_to<double>(),
              job.fields["epsilon"].get<double>() * expected.convert_to<double>());
  EXPECT_LE(read_integer(result["lower_bound"]), expected);
  EXPECT_GE(read_integer(result["upper_bound"]), expected);
}

TEST(StatisticsJobsTest, ResultsAreCorrectAndIndependentOfTheClusterAndBatch) {
  const std::vector<JobSpec> jobs = list_mixed_jobs();
  for (const uint64_t retraction_percent : {5, 60, 99}) {
    WeightedLog log = generate_log(400'000, retraction_percent);
    const std::vector<Json> results = list_results(log.run_jobs(jobs, kSmallCluster));
    EXPECT_EQ(list_results(log.run_jobs(jobs, build_cluster_profile(1, 4, kGiB))), results);
    EXPECT_EQ(list_results(log.run_jobs(jobs, build_cluster_profile(100, 1, 32 * kMiB))), results);
    for (size_t index = 0; index < jobs.size(); ++index) {
      SCOPED_TRACE(format_text("retraction_percent={} job={}", retraction_percent, index));
      expect_correct_result(log, jobs[index], results[index]);
      EXPECT_EQ(log.run_jobs({jobs[index]}, kSmallCluster).at(0).result, results[index]);
    }
  }
}

// Jobs with only selective filters hash a copy of their rows, unless a job without a filter shares their key.
TEST(StatisticsJobsTest, ResultsAreIndependentOfGatheringSelectedRows) {
  WeightedLog log = generate_log(300'000, 20);
  for (const auto& filters : std::vector<std::vector<std::string>>{
           {"weight > 50"},
           {"weight > 5000"},
           {"weight > 400", "weight between 200 and 900", "weight = 77", "weight = 0"}}) {
    std::vector<JobSpec> jobs;
    for (const std::string& where : filters) {
      for (JobSpec job : list_mixed_jobs() | std::views::drop(filters.size() > 1 ? 6 : 0)) {
        job.where = where;
        jobs.push_back(job);
      }
    }
    const std::vector<Json> results = list_results(log.run_jobs(jobs, kSmallCluster));
    jobs.append_range(list_mixed_jobs());
    std::vector<Json> expected = list_results(log.run_jobs(jobs, build_cluster_profile(3, 1, kGiB)));
    expected.resize(results.size());
    EXPECT_EQ(results, expected) << filters[0];
  }
}

TEST(StatisticsJobsTest, ResultsAreIndependentOfRunsOfEqualKeys) {
  std::mt19937_64 random(1);
  std::vector<std::tuple<Word, Word, int>> records;
  for (size_t index = 0; index < 100'000; ++index) {
    const Word key = random() >> (40 + random() % 24);
    const Word weight = key == 3 ? random() >> 31 : UINT32_MAX >> random() % 32;
    records.emplace_back(key, weight, 1);
    if (key % 5 == 0 || random() % 10 == 0) records.emplace_back(key, weight, -1);
  }
  std::vector<JobSpec> jobs = list_mixed_jobs();
  for (JobSpec& job : jobs) job.where = "weight > 5000";
  jobs.append_range(list_mixed_jobs());
  const auto compute_results = [&] {
    WeightedLog log;
    for (const auto& [key, weight, signed_count] : records) log.add_records(key, weight, signed_count);
    return list_results(log.run_jobs(jobs, kSmallCluster));
  };
  const std::vector<Json> expected = compute_results();
  std::ranges::stable_sort(records, {}, [](const auto& record) { return std::get<0>(record); });
  EXPECT_EQ(compute_results(), expected);
}

TEST(StatisticsJobsTest, ResultsAreIndependentOfTheCpuTarget) {
  WeightedLog log = generate_log(150'000, 5);
  const std::vector<Json> expected = list_results(log.run_jobs(list_mixed_jobs(), kSmallCluster));
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(list_results(log.run_jobs(list_mixed_jobs(), kSmallCluster)), expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

// A summary of only the first records makes the planner choose one small partition.
TEST(StatisticsJobsTest, NettingSpillsWhenKeysExceedMemory) {
  for (const bool has_wrong_summary : {false, true}) {
    WeightedLog log;
    for (Word key = 0; key < 1'000'000; ++key) {
      if (has_wrong_summary && key == 10) log.summarize_records();
      log.add_records(key, key % 100'000 == 0 ? 1'000'000 : 1);
    }
    const std::vector<JobSpec> jobs = {build_statistics_job("distinct", 1, Json::object()),
                                       build_statistics_job("heavy_hitters", 1, {{"phi", 0.01}})};
    const auto outcomes = log.run_jobs(jobs, build_cluster_profile(1, 1, 32 * kMiB));
    EXPECT_EQ(outcomes.at(0).result["estimate"], 1'000'000);
    EXPECT_EQ(outcomes.at(1).result, log.compute_heavy_hitters(100));
    EXPECT_EQ(outcomes.at(0).spilled_bytes > 0, has_wrong_summary);
    EXPECT_EQ(outcomes.at(1).spilled_bytes > 0, has_wrong_summary);
  }
}

TEST(StatisticsJobsTest, SketchRowsAboveMemoryAreSliced) {
  WeightedLog log = generate_log(50'000, 5);
  const JobSpec job = build_statistics_job("f2", 1, {{"epsilon", 0.006}, {"delta", 0.05}});
  const Json result = log.run_jobs({job}, kSmallCluster, 1'000'000'000).at(0).result;
  expect_correct_result(log, job, result);
  EXPECT_EQ(result["confidence"], 0.95);
  EXPECT_EQ(log.run_jobs({job}, build_cluster_profile(2, 1, kGiB), 1'000'000'000).at(0).result, result);
}

TEST(StatisticsJobsTest, EvenKeysFallBackToWideRows) {
  WeightedLog log;
  for (Word key = 0; key < 300'000; ++key) log.add_records(key, 1);
  const JobSpec job = build_statistics_job("f2", 3, {{"epsilon", 0.1}, {"delta", 1e-3}});
  const SimulatedJob outcome = log.run_jobs({job}, kSmallCluster).at(0);
  expect_correct_result(log, job, outcome.result);
  EXPECT_EQ(outcome.used_rounds, 2U);
  EXPECT_EQ(outcome.result["confidence"], 0.999);
}

TEST(StatisticsJobsTest, ASummaryWithFewKeysSavesRoundsAndChangesNoResult) {
  std::vector<JobSpec> jobs = list_mixed_jobs();
  jobs.push_back(build_statistics_job("distinct", 3, {{"epsilon", 0.02}}));
  for (const uint64_t key_count : {1, 200, 500, 1500, 3000, 10'000}) {
    std::mt19937_64 random(key_count);
    WeightedLog log;
    for (size_t index = 0; index < 150'000; ++index) {
      log.add_records(random() % key_count * 1'000'003, random() % 1000, index % 4 == 0 ? -1 : 1);
    }
    const std::vector<Json> results = list_results(log.run_jobs(jobs, kSmallCluster));
    log.summarize_records();
    const auto outcomes = log.run_jobs(jobs, kSmallCluster);
    EXPECT_EQ(list_results(outcomes), results) << "key_count=" << key_count;
    for (const auto& [index, outcome] : outcomes) {
      expect_correct_result(log, jobs[index], outcome.result);
      EXPECT_TRUE(key_count > 200 || outcome.used_rounds == 1) << "key_count=" << key_count << " job=" << index;
    }
    EXPECT_EQ(outcomes.at(jobs.size() - 1).used_rounds, key_count <= 1500 ? 1U : 2U);
  }
}

TEST(StatisticsJobsTest, KeysThatExceedATableAreEstimatedAsAShuffleOfEveryRecord) {
  WeightedLog log;
  for (Word key = 0; key < 500'000; ++key) log.add_records(key, 1);
  log.summarize_records();
  const JobSpec job = build_statistics_job("distinct", 1, Json::object());
  const auto estimate_bytes = [&](uint64_t memory_cap_bytes) {
    return plan_statistics_jobs({&job, 1}, log.build_profile(1'000'000'000),
                                build_cluster_profile(3, 1, memory_cap_bytes))
        .estimates.at(0)
        .network_bytes;
  };
  EXPECT_GT(estimate_bytes(32 * kMiB), 9e9);
  EXPECT_LT(estimate_bytes(kGiB), 1e8);
}

TEST(StatisticsJobsTest, F2NetsEvenKeysThatAreFewerThanTheSketch) {
  WeightedLog log;
  for (size_t index = 0; index < 800'000; ++index) log.add_records(index % 20'000, 1 + index % 7);
  const SimulatedJob outcome = log.run_jobs({build_statistics_job("f2", 3, {{"epsilon", 0.05}})}, kSmallCluster).at(0);
  EXPECT_EQ(read_integer(outcome.result["estimate"]), log.compute_f2());
  EXPECT_EQ(outcome.used_rounds, 2U);
}

TEST(StatisticsJobsTest, F2OnAHugeDatasetNetsNoMoreKeysThanTheLeastCapHolds) {
  for (const Word key_count : {50'000, 100'000}) {
    WeightedLog log;
    for (Word index = 0; index < 1'700'000; ++index) log.add_records(index % key_count, 1);
    const JobSpec job = build_statistics_job("f2", 3, {{"epsilon", 0.02}});
    const SimulatedJob outcome = log.run_jobs({job}, kSmallCluster, 1'000'000'000).at(0);
    expect_correct_result(log, job, outcome.result);
    EXPECT_EQ(outcome.result["confidence"] == 1, key_count == 50'000);
  }
}

TEST(StatisticsJobsTest, DistinctResamplesWhenThePilotHasNoLiveKey) {
  WeightedLog log;
  for (Word key = 0; key < 500'000; ++key) {
    log.add_records(key, 1);
    if (key % 2000 != 0) log.add_records(key, 1, -1);
  }
  const SimulatedJob outcome =
      log.run_jobs({build_statistics_job("distinct", 3, {{"epsilon", 0.5}})}, kSmallCluster).at(0);
  EXPECT_EQ(outcome.used_rounds, 3U);
  EXPECT_EQ(outcome.result["estimate"], 250);
}

TEST(StatisticsJobsTest, HeavyHittersAreExactInEverySketchShape) {
  WeightedLog log = generate_log(50'000, 30);
  log.add_records(77, UINT64_MAX, 3);
  log.add_records(78, UINT64_MAX, -3);
  for (const uint64_t record_count : {0ULL, 1'000'000ULL, 1ULL << 40}) {
    for (const double phi : {1.0, 0.1, 0.001, 0.00002}) {
      const JobSpec job = build_statistics_job("heavy_hitters", 2, {{"phi", phi}});
      expect_correct_result(log, job, log.run_jobs({job}, kSmallCluster, record_count).at(0).result);
    }
  }
}

// Without the margin for the sampling error, about half of these keys would be missed.
TEST(StatisticsJobsTest, HeavyHittersAtTheThresholdSurviveSampling) {
  for (const Word weight : {Word{1}, Word{1000}, UINT64_MAX}) {
    WeightedLog log;
    for (size_t index = 0; index < 600'000; ++index) log.add_records(index % 20, weight);
    for (const uint32_t worker_count : {1, 7}) {
      const JobSpec job = build_statistics_job("heavy_hitters", 3, {{"phi", 0.05}});
      const SimulatedJob outcome = log.run_jobs({job}, build_cluster_profile(worker_count, 1, 32 * kMiB)).at(0);
      expect_correct_result(log, job, outcome.result);
      EXPECT_EQ(outcome.result["items"].size(), 20U);
      EXPECT_EQ(outcome.full_shuffle_count, 0U);
    }
  }
}

TEST(StatisticsJobsTest, HeavyHittersSampleAgainAfterAHugeRecordIsRetracted) {
  WeightedLog log = generate_log(200'000, 5);
  log.add_records(77, UINT64_MAX);
  log.add_records(77, UINT64_MAX, -1);
  for (const uint32_t round_budget : {2, 3}) {
    const JobSpec job = build_statistics_job("heavy_hitters", round_budget, {{"phi", 0.01}});
    const SimulatedJob outcome = log.run_jobs({job}, kSmallCluster).at(0);
    expect_correct_result(log, job, outcome.result);
    EXPECT_EQ(outcome.used_rounds, round_budget);
    EXPECT_EQ(outcome.full_shuffle_count, 3 - round_budget);
  }
}

TEST(StatisticsJobsTest, NegativeKeysAreReportedOrDeniedOnlyWithProof) {
  const auto list_flags = [](WeightedLog& log, int64_t net_count) {
    std::string flags;
    for (const SimulatedJob& outcome : log.run_jobs(list_mixed_jobs(), kSmallCluster) | std::views::values) {
      flags += outcome.report_fields.at("has_negative_keys").dump()[0];
      EXPECT_EQ(outcome.selected_count, net_count);
    }
    return flags;
  };
  WeightedLog log;
  for (Word key = 0; key < 200'000; ++key) log.add_records(key, 1);
  EXPECT_EQ(list_flags(log, 200'000), "fffffffff");
  log.add_records(0, 1, -1);
  // Only the distinct count and the heavy hitters of one round net every key.
  EXPECT_EQ(list_flags(log, 199'999), "nffnnnnnn");
  for (Word key = 1; key <= 20'000; ++key) log.add_records(key, 1, -2);
  EXPECT_EQ(list_flags(log, 159'999), "nttntnntn");
}

// A key's hash continues from that of its prefix if the batch has both.
TEST(StatisticsJobsTest, ResultsAreIndependentOfKeysWithCommonPrefixes) {
  WeightedLog log = generate_log(150'000, 5);
  std::vector<JobSpec> jobs;
  for (const std::string_view columns :
       {"k", "kw", "kwk", "kwkw", "kwkww", "kwkwkk", "kwkwkkw", "kwww", "kwwwk", "wk", "wkk"}) {
    JobSpec& job = jobs.emplace_back(build_statistics_job("distinct", 3, {{"epsilon", 0.1}}, columns == "wk" ? 1 : 0));
    job.fields["key"] = columns | std::views::transform([](char letter) { return letter == 'k' ? "key" : "weight"; }) |
                        std::ranges::to<std::vector<std::string>>();
    if (columns == "kwww") job.where = "weight > 400";
  }
  const std::vector<Json> results = list_results(log.run_jobs(jobs, build_cluster_profile(2, 1, kGiB)));
  for (size_t index = 0; index < jobs.size(); ++index)
    EXPECT_EQ(log.run_jobs({jobs[index]}, kSmallCluster).at(0).result, results[index]);
}

TEST(StatisticsJobsTest, PlansForHugeDatasetsAreCorrectAndIndependentOfTheCluster) {
  WeightedLog log = generate_log(50'000, 5);
  const std::vector<JobSpec> jobs = {build_statistics_job("f2", 3, {{"epsilon", 0.01}}),
                                     build_statistics_job("distinct", 3, {{"epsilon", 0.1}})};
  const std::vector<Json> results = list_results(log.run_jobs(jobs, kSmallCluster, 30'000'000'000'000));
  for (size_t index = 0; index < jobs.size(); ++index) expect_correct_result(log, jobs[index], results[index]);
  EXPECT_EQ(list_results(log.run_jobs(jobs, build_cluster_profile(2, 4, 64 * kGiB), 30'000'000'000'000)), results);
}

TEST(StatisticsJobsTest, NetWeightsCarryInBothDirections) {
  std::mt19937_64 random(1);
  WeightedLog log;
  for (size_t index = 0; index < 20'000; ++index) {
    const Word weight = index % 7 == 0 ? Word{1} << 63 : random() >> random() % 3;
    log.add_records(random() % 50, weight, random() % 2 == 0 ? 1 : -1);
  }
  const Json result = log.run_jobs({build_statistics_job("f2", 1, Json::object())}, kSmallCluster).at(0).result;
  EXPECT_EQ(read_integer(result["estimate"]), log.compute_f2());
}

TEST(StatisticsJobsTest, ExtremeKeysAndWeightsAreNettedExactly) {
  for (const Word max_key : {UINT64_MAX - 1, UINT64_MAX}) {
    for (const Word weight : {Word{1}, Word{1} << 58, Word{1} << 62}) {
      WeightedLog log;
      for (const Word key : {Word{0}, Word{1} << 63, max_key}) log.add_records(key, weight, key == 0 ? -3 : 3);
      log.summarize_records();
      const std::vector<JobSpec> jobs = list_mixed_jobs();
      for (const auto& [index, outcome] : log.run_jobs(jobs, kSmallCluster))
        expect_correct_result(log, jobs[index], outcome.result);
    }
  }
}

TEST(StatisticsJobsTest, PhiIsADecimalFraction) {
  WeightedLog log;
  log.add_records(1, 7);
  log.add_records(2, 93);
  // In binary floating point, 0.07 * 100 is above 7.
  const Json result =
      log.run_jobs({build_statistics_job("heavy_hitters", 3, {{"phi", 0.07}})}, kSmallCluster).at(0).result;
  EXPECT_EQ(result["items"].size(), 2U);
}

TEST(StatisticsJobsTest, HeavyHittersHandleZeroNegativeAndTinyTotals) {
  for (const uint64_t record_count : {0, 1'000'000}) {
    WeightedLog log;
    const auto run_job = [&] {
      return log.run_jobs({build_statistics_job("heavy_hitters", 3, {{"phi", 0.5}})}, kSmallCluster, record_count)
          .at(0);
    };
    for (Word key = 0; key < 11'000; ++key) log.add_records(key, 1);
    log.add_records(UINT64_MAX, 11'001, -1);
    EXPECT_THAT(run_job().error, HasSubstr("total_weight=-1 is negative"));
    log.add_records(0, 1);
    EXPECT_EQ(run_job().result["items"], Json::array());
    log.add_records(0, 1);
    EXPECT_THAT(run_job().error, HasSubstr("limit of 10002 items"));
  }
}

TEST(StatisticsJobsTest, HeavyHitterItemLimitIsIndependentOfTheMemoryCap) {
  constexpr Word kMaxItemCount = 28'086;
  const JobSpec job = build_statistics_job("heavy_hitters", 2, {{"phi", 0.00002}});
  for (const ClusterProfile& cluster : {kSmallCluster, build_cluster_profile(2, 1, kGiB)}) {
    WeightedLog log;
    for (Word key = 0; key < kMaxItemCount; ++key) log.add_records(key, 1);
    expect_correct_result(log, job, log.run_jobs({job}, cluster, 1'000'000).at(0).result);
    log.add_records(kMaxItemCount, 1);
    EXPECT_THAT(log.run_jobs({job}, cluster, 1'000'000).at(0).error, HasSubstr("limit of 28086 items"));
  }
}

// SimulatedCluster checks the memory of every stage.
TEST(StatisticsJobsTest, WideKeysFitEveryRoundUnderTheLeastCap) {
  WeightedLog log;
  for (Word key = 0; key < 5'000; ++key) log.add_records(key, key < 40 ? 100'000 : 1);

  for (const size_t word_count : {250, 350, 380, 400, 512}) {
    JobSpec job = build_statistics_job("heavy_hitters", 2, {{"phi", 0.01}});
    job.fields["key"] = std::vector<std::string>(word_count, "key");
    SimulatedJob outcome = log.run_jobs({job}, kSmallCluster, 100'000'000).at(0);
    EXPECT_EQ(outcome.result["items"].size(), 40U) << outcome.error;
  }
}

// SimulatedCluster checks the size of every round's reports.
TEST(StatisticsJobsTest, F2ReportsFitWhenWeightsSpanEveryClass) {
  WeightedLog log;
  for (Word key = 0; key < 2'000; ++key) log.add_records(key, (Word{4} + key % 4) << (key / 4 % 62));
  const std::vector<JobSpec> jobs(100, build_statistics_job("f2", 3, {{"epsilon", 0.1}}));
  for (const Json& result : list_results(log.run_jobs(jobs, kSmallCluster, 1'000'000))) {
    expect_correct_result(log, jobs[0], result);
  }
}

TEST(StatisticsJobsTest, EmptyInputGivesZero) {
  WeightedLog log;
  const std::vector<JobSpec> jobs = list_mixed_jobs();
  for (const uint64_t record_count : {0, 1'000'000}) {
    const std::vector<Json> results = list_results(log.run_jobs(jobs, kSmallCluster, record_count));
    for (size_t index = 0; index < jobs.size(); ++index) expect_correct_result(log, jobs[index], results[index]);
  }
}

JobEstimate estimate_flow_job(const std::string& kind, uint32_t round_budget, Json fields, uint64_t record_count,
                              const ClusterProfile& cluster) {
  fields["key"] = {"src_addr", "dst_addr", "dst_port"};
  const JobSpec job{.kind = kind, .round_budget = round_budget, .fields = std::move(fields)};
  const DatasetProfile dataset{
      .schema = *find_builtin_schema("flow"), .record_count = record_count, .segment_count = record_count / 10'000};
  return plan_statistics_jobs({&job, 1}, dataset, cluster).estimates.at(0);
}

TEST(StatisticsPlannerTest, FitsEveryClusterAndDatasetSize) {
  for (const uint64_t record_count : {0ULL, 10'000ULL, 100'000'000ULL, 30'000'000'000'000ULL}) {
    for (const ClusterProfile& cluster :
         {kSmallCluster, build_cluster_profile(1000, 1, 32 * kMiB), build_cluster_profile(2, 8, 32 * kMiB),
          build_cluster_profile(1000, 32, 64 * kGiB)}) {
      for (const std::string kind : {"f2", "distinct", "heavy_hitters"}) {
        SCOPED_TRACE(format_text("{} record_count={} worker_count={}", kind, record_count, cluster.worker_count));
        const Json fields = kind == "heavy_hitters" ? Json{{"phi", 0.001}} : Json::object();
        const JobEstimate estimate = estimate_flow_job(kind, 2, fields, record_count, cluster);
        EXPECT_EQ(estimate.invalid_reason + estimate.refusal_reason, "");
        EXPECT_LE(estimate.planned_rounds, 2U);
        EXPECT_LE(estimate.memory_bytes,
                  record_count <= 10'000 ? cluster.interactive_memory_bytes : cluster.task_memory_bytes);
      }
    }
  }
}

TEST(StatisticsPlannerTest, RefusalsNameTheLimit) {
  const auto get_refusal = [](const std::string& kind, Json fields, uint64_t record_count = 1'000'000'000'000) {
    ClusterProfile cluster = kSmallCluster;
    cluster.free_disk_bytes = 100 * kGiB;
    return estimate_flow_job(kind, 1, std::move(fields), record_count, cluster).refusal_reason;
  };
  EXPECT_THAT(get_refusal("f2", {{"epsilon", 1e-9}}), HasSubstr("limit of 0.0001"));
  EXPECT_THAT(get_refusal("distinct", {{"delta", 1e-300}}), HasSubstr("limit of 1e-18"));
  EXPECT_THAT(get_refusal("heavy_hitters", {{"phi", 1e-9}}), HasSubstr("limit of 1e-06"));
  EXPECT_THAT(get_refusal("f2", {{"epsilon", 0.001}}), HasSubstr("a memory cap of"));
  EXPECT_THAT(get_refusal("f2", {{"epsilon", 0.0001}}), HasSubstr("above the limit"));
  EXPECT_THAT(get_refusal("distinct", Json::object()), HasSubstr("planned_rounds=2"));
  EXPECT_EQ(get_refusal("f2", {{"epsilon", 0.0001}}, 100'000'000), "");
}

}  // namespace
}  // namespace tercet
