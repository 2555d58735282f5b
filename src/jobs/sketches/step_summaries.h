// Connects the steps of incremental jobs to summaries.
#pragma once

#include "jobs/sketches/step.h"
#include "planning/summary_planner.h"

namespace tercet::statistics {

// What a step adds to a round's parameters, and to its reports, for its slices.
inline constexpr size_t kMaxStepSliceBytes = 3 * kKiB;

class StepSummaries {
 public:
  StepSummaries(PlanContext& context, const Resources& resources)
      : reuse_(context.get_reuse_context()), planner_(context), resources_(resources) {}

  // Chooses the summaries and slices of `steps`, and sizes the steps for those. Step i is demand i of the result.
  SummaryRound plan_round(std::span<Step> steps);
  // Returns true once, when `size` more bytes would take the new summaries of all plans past their share of the disks,
  // or leave no space for the round's `shuffle_bytes`. No further round keeps any.
  bool try_stop_keeping(double size, double shuffle_bytes);
  // `job_reports` are by partition. Returns the indexes of the steps that must be repeated.
  std::set<uint32_t> finish_round(const SummaryRound& round, std::span<const Step> steps,
                                  std::map<JobIndex, std::vector<Report>>& job_reports,
                                  std::span<const SummaryReport> summary_reports);
  void finish_job(JobIndex job);

 private:
  void slice_step(SummaryRound& round, uint32_t demand_index, Step& step);

  ReuseContext& reuse_;
  SummaryPlanner planner_;
  const Resources& resources_;
  std::map<JobIndex, std::map<RecordExtent, SliceSample>> pilots_;
  bool keeps_summaries_ = true;
};

}  // namespace tercet::statistics
