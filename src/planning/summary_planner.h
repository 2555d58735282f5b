// The plan's side of rounds that reuse summaries. For each such round, a plan
//   1. describes what its jobs need as SummaryDemands, and calls plan_round;
//   2. passes each scan through restrict_scan. A consumer is created once per slice, and serves the demands whose
//      series lists TaskContext::get_slice_index;
//   3. gives each reducer its get_task_parameters, for a SummaryAccess (task/summary_access.h);
//   4. passes the reducers' SummaryReports to finish_round;
//   5. does all this again for the demands that lost a summary, with RoundSpec::is_repetition.
// It calls report_reuse before it ends a job. No result may depend on how the records are divided among summaries.
#pragma once

#include "planning/plan.h"
#include "planning/summary_cover.h"
#include "task/summary_access.h"

namespace tercet {

// A round's choice of summaries and slices, as stored in the ledger.
struct SummaryDecision {
  std::vector<RecordExtent> slices;
  std::vector<std::vector<WorkerId>> slice_holders;
  std::vector<std::vector<std::string>> holder_lists;  // See SummaryParameters.
  std::vector<SummarySeries> series;                   // By demand.
  std::vector<uint64_t> kept_record_counts;            // By demand.
  std::vector<Bytes> merged_tags;                      // By demand.
};

// Returns how much of the leader's memory its index of summaries may take.
uint64_t get_max_summary_index_bytes();

size_t get_summary_copy_count(size_t worker_count);

class SummaryRound {
 public:
  const SummarySeries& get_series(uint32_t demand_index) const { return decision_.series[demand_index]; }
  const RecordExtent& get_slice(uint32_t slice_index) const { return decision_.slices[slice_index]; }
  // See SummaryDemand::merge_tags.
  const Bytes& get_merged_tag(uint32_t demand_index) const { return decision_.merged_tags[demand_index]; }
  // Judges by the layout, so it may size tables and tasks, but must not choose an estimator.
  double estimate_record_count(uint32_t slice_index) const { return record_counts_[slice_index]; }

  // The partitions of each new summary of the demand. The default is 1.
  void set_partition_count(uint32_t demand_index, uint32_t count) { partition_counts_[demand_index] = count; }
  // The default is empty. A summary whose tag exceeds kMaxTagBytes is not kept.
  void set_tag(uint32_t demand_index, uint32_t slice_index, Bytes tag) {
    tags_[{demand_index, slice_index}] = std::move(tag);
  }
  // Sets the tag of all new summaries of the demand.
  void set_common_tag(uint32_t demand_index, Bytes tag) { common_tags_[demand_index] = std::move(tag); }
  static constexpr size_t kMaxTagBytes = 16 * kKiB;

  // Makes `scan` read the slices of `demand_indexes`.
  void restrict_scan(StageSpec& scan, std::span<const uint32_t> demand_indexes) const;
  // Each restricted scan must be in the `counted_scans` of at least one task.
  SummaryParameters get_task_parameters(std::span<const uint32_t> demand_indexes,
                                        std::vector<StageId> counted_scans) const;

 private:
  friend class SummaryPlanner;

  ByteSpan get_tag(uint32_t demand_index, uint32_t slice_index) const;

  std::vector<SummaryDemand> demands_;
  SummaryDecision decision_;
  uint64_t writer_id_ = 0;
  uint32_t first_set_index_ = 0;
  std::vector<Word> count_boundaries_;
  std::vector<double> record_counts_;
  std::vector<uint32_t> partition_counts_;
  std::map<std::pair<uint32_t, uint32_t>, Bytes> tags_;
  std::map<uint32_t, Bytes> common_tags_;
};

// A plan has at most one.
class SummaryPlanner {
 public:
  explicit SummaryPlanner(PlanContext& context);

  // Returns the tags of the summaries that plan_round would use for each demand, from the newest summary to the oldest.
  std::vector<std::vector<Bytes>> list_kept_tags(std::span<const SummaryDemand> demands);
  SummaryRound plan_round(std::vector<SummaryDemand> demands);
  // Adds the new summaries to the index. Returns the indexes of the demands whose results lack a lost summary.
  std::set<uint32_t> finish_round(const SummaryRound& round, std::span<const SummaryReport> reports);
  // Adds the field "reuse" to the job's report.
  void report_reuse(JobIndex job);

 private:
  struct JobFilter {
    DayFilter days;
    WordBounds time_bounds;
  };
  struct JobUsage {
    uint32_t loss_count = 0;
    uint64_t record_count = 0;
    std::map<DayIndex, std::map<RecordExtent, uint64_t>> scanned_counts;
    bool has_used_summaries = false;
    std::string unkept_reason;
  };

  const JobFilter& get_filter(const JobSpec& job);
  SummaryDecision decide_round(std::span<const SummaryDemand> demands);
  // Returns the slice's records within the time bounds of `demand`.
  uint64_t record_scan(const SummaryDemand& demand, const RecordExtent& slice, const std::map<Word, uint64_t>& counts);

  PlanContext& context_;
  ReuseContext& reuse_;
  const SnapshotCells cells_;
  uint32_t next_index_ = 0;  // Of a SummaryId.
  std::map<const JobSpec*, JobFilter> filters_;
  std::map<JobIndex, JobUsage> usages_;
};

}  // namespace tercet
