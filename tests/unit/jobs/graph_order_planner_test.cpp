// Plans for hypothetical datasets and clusters, up to production size.
#include <gmock/gmock.h>

#include "jobs/planner.h"
#include "jobs/quantiles/order_job.h"

namespace tercet {
namespace {

using testing::HasSubstr;

constexpr uint64_t kProductionRecordCount = 30'000'000'000'000;

JobEstimate estimate_job(const std::string& kind, const Json& fields, uint32_t round_budget,
                         const DatasetProfile& dataset, const ClusterProfile& cluster) {
  const JobSpec job{.kind = kind, .round_budget = round_budget, .fields = fields};
  const PlanningResult result =
      (kind == "components" ? plan_components_jobs : plan_order_jobs)({&job, 1}, dataset, cluster);
  const JobEstimate& estimate = result.estimates.at(0);
  EXPECT_EQ(estimate.invalid_reason, "");
  EXPECT_EQ(result.plans.size(), estimate.refusal_reason.empty() ? 1 : 0);
  EXPECT_LE(estimate.memory_bytes, cluster.task_memory_bytes);
  EXPECT_TRUE(std::isfinite(estimate.network_bytes + estimate.disk_bytes + estimate.cpu_seconds));
  if (estimate.refusal_reason.empty()) {
    EXPECT_LE(estimate.planned_rounds, round_budget);
  }
  return estimate;
}

// The devices are 0 to `device_count` - 1, which bounds their number.
DatasetProfile make_link_profile(uint64_t record_count, uint64_t device_count) {
  return {.schema = *find_builtin_schema("edge"),
          .record_count = record_count,
          .summary = {.bounds = {{0, device_count - 1}, {0, device_count - 1}, {0, 1}}}};
}

TEST(PercentileRankTest, IsExactAtAnyCount) {
  const auto compute_rank = [](std::string_view text, uint64_t count) {
    return compute_percentile_rank(*parse_decimal(text), count);
  };
  EXPECT_EQ(compute_rank("0", 10), 1);
  EXPECT_EQ(compute_rank("100.0", kProductionRecordCount), kProductionRecordCount);
  EXPECT_EQ(compute_rank("1e-2000000000", kProductionRecordCount), 1);
  for (uint64_t thousandths = 1; thousandths <= 100000; thousandths += 7) {
    for (const uint64_t count : {uint64_t{1000}, uint64_t{99999}, kProductionRecordCount + 1}) {
      ASSERT_EQ(compute_rank(format_text("{}e-3", thousandths), count),
                divide_rounding_up(thousandths * count, 100000));
    }
  }
}

TEST(OrderPlannerTest, FitsEveryBudgetOrRefuses) {
  const Json wide_fields = {{"column", "bytes"}, {"percentiles", {50, 99}}};
  for (const uint64_t memory_cap_bytes : {32 * kMiB, 64 * kGiB}) {
    const ClusterProfile cluster = build_cluster_profile(1000, memory_cap_bytes > kGiB ? 16 : 1, memory_cap_bytes);
    const DatasetProfile dataset{*find_builtin_schema("flow"), kProductionRecordCount, kProductionRecordCount / 20};
    EXPECT_THAT(estimate_job("percentiles", wide_fields, 1, dataset, cluster).refusal_reason,
                HasSubstr("planned_rounds=2"));
    EXPECT_EQ(estimate_job("percentiles", wide_fields, 2, dataset, cluster).full_shuffle_count, 1);
    const JobEstimate estimate = estimate_job("percentiles", wide_fields, 3, dataset, cluster);
    EXPECT_EQ(estimate.full_shuffle_count, 0);
    EXPECT_LT(estimate.sample_bytes, memory_cap_bytes);
    EXPECT_EQ(
        estimate_job("percentiles", {{"column", "dst_port"}, {"percentiles", {50}}}, 1, dataset, cluster).plan_name,
        "narrow");
    EXPECT_EQ(estimate_job("ranks", {{"column", "bytes"}, {"values", {1}}}, 1, dataset, cluster).refusal_reason, "");
  }
}

TEST(ComponentsPlannerTest, ChoosesByRoundsMemoryAndBytes) {
  ClusterProfile cluster = build_cluster_profile(1000, 16, 64 * kGiB);
  cluster.free_disk_bytes = 1000 * kGiB;
  const auto estimate_graph = [&](uint64_t record_count, uint64_t device_count, uint32_t round_budget) {
    return estimate_job("components", Json::object(), round_budget, make_link_profile(record_count, device_count),
                        cluster);
  };
  EXPECT_EQ(estimate_graph(0, 1, 3).plan_name, "single");
  EXPECT_EQ(estimate_graph(10'000'000, 100'000, 3).plan_name, "forests");
  EXPECT_EQ(estimate_graph(kProductionRecordCount, 100'000'000, 3).plan_name, "two_level_forests");
  EXPECT_EQ(estimate_graph(kProductionRecordCount, 100'000, 1).plan_name, "sketches");
  EXPECT_EQ(estimate_graph(10'000'000'000, 5'000'000'000, 3).plan_name, "contraction");

  // A refusal names a budget with which the job is accepted.
  const std::string refusal = estimate_graph(100'000'000'000, 100'000'000'000, 3).refusal_reason;
  ASSERT_THAT(refusal, HasSubstr("set \"rounds\" to "));
  const uint32_t round_budget = std::stoul(refusal.substr(refusal.find("\" to ") + 5));
  EXPECT_EQ(estimate_graph(100'000'000'000, 100'000'000'000, round_budget).refusal_reason, "");
  EXPECT_NE(estimate_graph(100'000'000'000, 100'000'000'000, round_budget - 1).refusal_reason, "");
}

TEST(ComponentsPlannerTest, LastMergeUsesTheWholeFileSystem) {
  ClusterProfile cluster = build_cluster_profile(1000, 1, 32 * kMiB);
  cluster.free_disk_bytes = 700 * kMiB;
  const auto get_refusal = [&] {
    return estimate_job("components", Json::object(), 3, make_link_profile(256'000'000, 12'800'000), cluster)
        .refusal_reason;
  };
  EXPECT_THAT(get_refusal(), HasSubstr("of disk on one worker"));
  cluster.file_system_worker_count = 16;
  EXPECT_EQ(get_refusal(), "");
}

// Records the first scan and round of a plan, and then ends the plan.
struct FirstRoundContext : PlanContext {
  StageId define_scan(StageSpec stage) override {
    stages.push_back(std::move(stage));
    return stages.size();
  }
  StageId start_round(RoundSpec round) override { return define_scan(std::move(round.stage)); }
  std::optional<std::vector<Bytes>> wait_for_round(StageId) override { return std::nullopt; }
  void release_stage(StageId) override {}
  void wait_for_release(StageId) override {}
  void record_selected_count(JobIndex, int64_t) override {}
  void add_report_field(JobIndex, const std::string&, const Json&) override {}
  void finish_job(JobIndex, Json) override {}
  void finish_job_with_parts(JobIndex, Json, StageId, std::vector<RankOffsets>) override {}
  void fail_job(JobIndex, std::string) override {}

  std::vector<StageSpec> stages;
};

TEST(GraphOrderPlannerTest, StagesFitTheWorkerAndSmallJobsAreInteractive) {
  const std::vector<std::pair<std::string, Json>> jobs = {
      {"ranks", {{"column", "bytes"}, {"values", {1}}}},
      {"percentiles", {{"column", "bytes"}, {"percentiles", {50}}}},
      {"percentiles", {{"column", "src_port"}, {"percentiles", {50}}}},
      {"components", {{"columns", {"packets", "bytes"}}}}};
  for (const uint64_t record_count : {uint64_t{10000}, uint64_t{1'000'000'000}, kProductionRecordCount}) {
    for (const ClusterProfile& cluster :
         {build_cluster_profile(3, 1, 32 * kMiB), build_cluster_profile(1000, 4, 32 * kMiB),
          build_cluster_profile(1000, 32, 64 * kGiB)}) {
      for (const auto& [kind, fields] : jobs) {
        SCOPED_TRACE(format_text("{} {} record_count={} worker_count={}", kind, format_json(fields), record_count,
                                 cluster.worker_count));
        const JobSpec job{.kind = kind, .fields = fields};
        const auto plan_jobs = kind == "components" ? plan_components_jobs : plan_order_jobs;
        FirstRoundContext context;
        for (const Plan& plan : plan_jobs({&job, 1}, {*find_builtin_schema("flow"), record_count}, cluster).plans)
          plan.run(context);
        for (const StageSpec& stage : context.stages) {
          EXPECT_LE(stage.memory_bytes,
                    record_count == 10000 ? cluster.interactive_memory_bytes : cluster.task_memory_bytes);
          EXPECT_LE(stage.parameters.size(), cluster.max_parameter_bytes);
        }
      }
    }
  }
}

}  // namespace
}  // namespace tercet
