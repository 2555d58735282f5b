// The state and the rounds of a running OrderPlan.
#pragma once

#include <set>

#include "jobs/quantiles/order_plan.h"

namespace tercet {

class OrderExecution {
 public:
  OrderExecution(const OrderPlan& plan, PlanContext& context);

  void run_rounds();

 protected:
  // Runs with their expected numbers of rows, in the order of their series and buckets.
  struct RoundWork {
    std::vector<std::pair<BucketRun, double>> runs;
    std::set<JobIndex> jobs;
    std::set<JobIndex> full_shuffle_jobs;
  };

  struct SeriesState {
    BucketLayout layout;  // Empty if the series is not scanned.
    std::vector<BucketCount> counts;
    std::vector<Boundary> results;            // Per percentile: the smallest value so far that reaches its rank.
    double spooled_share = 1;                 // Of the dataset's records, by the sample.
    std::optional<double> min_shuffle_bytes;  // Of a kRoute series, from its sample.
  };

  void run_divided_job();
  // Samples the filters of kGather series if their values might not fit the disks together. That opens the next round.
  void estimate_gathered_shares();
  double get_spooled_bytes(size_t series_index) const;
  // Returns the sizes of groups of consecutive series whose spooled values, by the sample, fit the disks together.
  std::vector<size_t> divide_series() const;
  // Runs the rounds after the sample. Returns their first scan, or nullopt if no series is scanned.
  std::optional<StageId> scan_records();
  // It depends on the layouts, so they must not change between a scan and its rounds.
  uint32_t get_first_partition(size_t series_index) const;
  // Both return nullopt if every layout is empty.
  std::optional<StageId> define_scan(const std::vector<BucketLayout>& layouts, std::optional<uint64_t> threshold);
  std::optional<StageSpec> build_scan(const std::vector<BucketLayout>& layouts,
                                      std::optional<uint64_t> threshold) const;
  void add_run(RoundWork& work, BucketRun run, double row_count, bool is_full_shuffle = false) const;
  // Divides the runs among tasks. Each task sends a request to every worker, which a task's share must justify.
  // The load bound applies to each job, and a filter may leave the other series without rows, so a large series spreads
  // over the tasks in rotation. Samples have one run per series, and keep their order.
  std::vector<std::vector<BucketRun>> assign_runs(const RoundWork& work, bool is_sample, double& max_row_count) const;
  // Returns nullopt if the round's jobs have ended.
  std::optional<std::vector<Bytes>> run_round(std::string name, const RoundWork& work, bool is_sample,
                                              std::span<const StageId> final_inputs);
  void choose_layouts(const std::vector<bool>& is_sampled);
  // Only the sample shows how many records pass a filter. The smallest series keep their share of the scan.
  void fail_oversized_series();
  // `scans` has one entry per series. Returns false if the round's jobs have ended.
  bool count_buckets(std::span<const StageId> scans);
  bool merge_reports(const std::optional<std::vector<Bytes>>& reports);
  void record_match(const PercentileMatch& match);
  // Returns the buckets whose values must be gathered, and records the percentiles that the counts alone decide.
  std::vector<uint32_t> find_candidate_buckets(uint32_t series_index);
  void gather_buckets(StageId scan);
  Json format_ranks(const OrderJob& job, const SeriesState& state) const;
  void finish_jobs(size_t series_index);

  const OrderPlan& plan_;
  PlanContext& context_;
  size_t word_count_;
  std::vector<SeriesState> states_;
  bool has_open_round_ = false;  // Whether the next stage is a further window of the jobs' latest round.
};

}  // namespace tercet
