#include "jobs/sketches/batch_runner.h"

#include <deque>
#include <ranges>

#include "base/message.h"
#include "jobs/row_count.h"
#include "jobs/sketches/round_builder.h"
#include "jobs/sketches/step_summaries.h"
#include "planning/disk_demand.h"

namespace tercet::statistics {
namespace {

// The workers keep a round's reports, outside every task's budget, until the plan releases the round.
constexpr size_t kMaxOpenRoundCount = 2;
// The summaries of a round can take three times the space of its input.
constexpr double kIncrementalShuffleDivisor = 2;

class BatchRunner {
 public:
  BatchRunner(PlanContext& context, const Resources& resources) : context_(context), resources_(resources) {
    if (resources.is_incremental) summaries_ = std::make_unique<StepSummaries>(context, resources);
  }

  void run_queries(std::span<const Query> queries) {
    for (const Query& query : queries) {
      JobState& job = jobs_[query.job.index] = {.algorithm = create_algorithm(query, resources_)};
      Step step = job.algorithm->build_first_step();
      uint32_t& totals_partition_count = step.aggregations[0].second.totals_partition_count;
      totals_partition_count = std::max(totals_partition_count, 1U);
      queue_step(job, std::move(step));
    }
    while (!next_steps_.empty()) {
      run_steps(std::exchange(next_steps_, {}), false);
      while (!repeated_steps_.empty()) {
        std::vector<Step> steps = std::move(repeated_steps_.front());
        repeated_steps_.pop_front();
        run_steps(std::move(steps), true);
      }
    }
  }

 private:
  struct JobState {
    std::unique_ptr<Algorithm> algorithm;
    bool is_first_step = true;
    bool nets_all_keys = false;  // In the current step.
    std::optional<bool> has_negative_keys;
    std::optional<uint64_t> selected_row_count;  // An estimate, for a first step that is a filtered full shuffle.
  };

  struct OpenRound {
    StageId id = 0;
    double expected_bytes = 0;
    std::vector<std::vector<Partition>> task_partitions;
    // Only for incremental jobs. The steps are as before their division into slices.
    std::vector<Step> steps;
    std::unique_ptr<SummaryRound> summaries;
    std::unique_ptr<RoundSpaceRequest> space;
  };

  void run_steps(std::vector<Step> steps, bool is_repetition) {
    // If the steps need several rounds, those with the same key stay together and share its hashes.
    std::ranges::stable_sort(steps, {}, [](const Step& step) -> const KeySpec& { return step.aggregations[0].first; });
    for (const std::span<const Step> group : divide_steps(steps, resources_)) start_round(group, is_repetition);
    while (!open_rounds_.empty()) finish_oldest_round();
  }

  double estimate_step_bytes(const Step& step) const {
    const JobState& job = jobs_.at(step.query->job.index);
    if (!job.is_first_step || !job.selected_row_count) return step.expected_bytes;
    const auto& netting = std::get<NettingSpec>(step.aggregations[0].second.table);
    const NettingLoad load{static_cast<double>(*job.selected_row_count), step.load.key_count};
    return std::min(step.expected_bytes, estimate_netting_bytes(*step.query, resources_, netting, load));
  }

  double sum_expected_bytes(std::span<const Step> steps) const {
    double size = 0;
    for (const Step& step : steps) size += estimate_step_bytes(step);
    return size;
  }

  double estimate_summary_bytes(std::span<const Step> steps) const {
    double size = 0;
    for (const Step& step : steps) size += std::min(estimate_step_bytes(step), step.merged_bytes * step.slices.size());
    return size;
  }

  // A first step assumes that its filter selects every record. Estimates those of full shuffles, and returns whether
  // there were any. The round of `steps` is then open.
  bool try_estimate_selected_rows(std::span<const Step> steps, bool is_repetition) {
    RoundSpec round{.name = get_round_name(steps), .is_repetition = is_repetition};
    std::map<JobIndex, std::string> filters;
    for (const Step& step : steps) {
      const JobSpec& spec = step.query->job;
      round.jobs.push_back(spec.index);
      if (const JobState& job = jobs_.at(spec.index);
          step.is_full_shuffle && spec.has_filter() && job.is_first_step && !job.selected_row_count)
        filters[spec.index] = spec.where;
    }
    if (filters.empty()) return false;
    auto row_counts =
        estimate_selected_rows(context_, std::move(round), filters, resources_.schema, resources_.cluster);
    for (const JobIndex index : filters | std::views::keys) jobs_.at(index).selected_row_count = row_counts[index];
    return true;
  }

  double sum_open_round_bytes() const {
    return std::ranges::fold_left(open_rounds_ | std::views::transform(&OpenRound::expected_bytes), 0.0, std::plus());
  }

  // Starts several rounds if the steps do not fit the disks together. Their sizes are known only after their slices.
  void start_round(const std::span<const Step> whole_steps, bool is_repetition) {
    OpenRound round;
    std::span<const Step> steps = whole_steps;
    std::vector<Step> sliced_steps;
    if (summaries_) {
      round.steps.assign_range(steps);
      steps = sliced_steps = round.steps;
      round.summaries = std::make_unique<SummaryRound>(summaries_->plan_round(sliced_steps));
    }
    const double max_bytes =
        get_max_shared_shuffle_bytes(resources_.cluster) / (summaries_ ? kIncrementalShuffleDivisor : 1);
    round.expected_bytes = sum_expected_bytes(steps);
    if (round.expected_bytes > max_bytes && (steps.size() > 1 || summaries_) &&
        try_estimate_selected_rows(steps, is_repetition))
      return start_round(whole_steps, true);
    if (round.expected_bytes > max_bytes && steps.size() > 1) {
      const auto step_count = static_cast<size_t>(static_cast<double>(steps.size()) * max_bytes / round.expected_bytes);
      for (const std::span<const Step> group :
           whole_steps | std::views::chunk(std::clamp<size_t>(step_count, 1, steps.size() - 1)))
        start_round(group, is_repetition);
      return;
    }
    std::vector<PackedScan> scans = pack_scans(steps, resources_);
    while (open_rounds_.size() == kMaxOpenRoundCount ||
           (!open_rounds_.empty() && sum_open_round_bytes() + round.expected_bytes > max_bytes))
      finish_oldest_round();
    if (summaries_) {
      round.space = acquire_round_space(round.expected_bytes, max_bytes);
      if (summaries_->try_stop_keeping(estimate_summary_bytes(steps), round.expected_bytes)) {
        round = {};
        return start_round(whole_steps, is_repetition);
      }
    }
    std::vector<StageId> scan_ids;
    for (PackedScan& scan : scans) {
      const auto demand_indexes =
          scan.reductions | std::views::values | std::views::transform(&Reduction::demand_index);
      if (round.summaries) round.summaries->restrict_scan(scan.stage, std::vector(std::from_range, demand_indexes));
      scan_ids.push_back(context_.define_scan(scan.stage));
    }
    PackedRound packed = pack_round(steps, scans, scan_ids, resources_, round.summaries.get());
    packed.round.is_repetition = is_repetition;
    round.id = context_.start_round(std::move(packed.round));
    round.task_partitions = std::move(packed.task_partitions);
    open_rounds_.push_back(std::move(round));
    for (const StageId scan : scan_ids) context_.release_stage(scan);
  }

  // The planner cannot estimate sliced steps, so the plan's scratch reservation does not cover them.
  std::unique_ptr<RoundSpaceRequest> acquire_round_space(double size, double max_size) {
    ReuseContext& reuse = context_.get_reuse_context();
    auto request = reuse.request_round_space(size, max_size);
    while (!request->try_acquire_space() && !open_rounds_.empty()) finish_oldest_round();
    reuse.wait_for_space(*request);
    return request;
  }

  void finish_oldest_round() {
    const OpenRound& round = open_rounds_.front();
    if (const auto reports = context_.wait_for_round(round.id)) process_round(round, *reports);
    context_.release_stage(round.id);
    open_rounds_.pop_front();
  }

  void queue_step(JobState& job, Step step) {
    job.nets_all_keys = step.nets_all_keys;
    std::vector<Step>& steps = step.is_repetition ? repeated_steps_.back() : next_steps_;
    steps.push_back(std::move(step));
  }

  void process_round(const OpenRound& round, std::span<const Bytes> task_reports) {
    std::map<JobIndex, std::vector<Report>> job_reports;
    std::vector<SummaryReport> summary_reports;
    for (const auto& [partitions, message] : std::views::zip(round.task_partitions, task_reports)) {
      auto [reports, summary_report] = decode_message<TaskReport>(message);
      check_invariant(reports.size() == partitions.size(), "a task reported on {} of {} partitions", reports.size(),
                      partitions.size());
      for (auto [partition, report] : std::views::zip(partitions, reports)) {
        std::vector<Report>& target = job_reports[partition.job];
        target.resize(std::max<size_t>(target.size(), partition.index + 1));
        target[partition.index] = std::move(report);
      }
      if (round.summaries) summary_reports.push_back(std::move(summary_report));
    }
    repeated_steps_.emplace_back();
    if (round.summaries) {
      for (const uint32_t index : summaries_->finish_round(*round.summaries, round.steps, job_reports, summary_reports))
        job_reports.erase(repeated_steps_.back().emplace_back(round.steps[index]).query->job.index);
    }
    for (const auto& [index, reports] : job_reports) process_step(index, reports);
    if (repeated_steps_.back().empty()) repeated_steps_.pop_back();
  }

  void process_step(JobIndex index, std::span<const Report> reports) {
    JobState& job = jobs_.at(index);
    if (std::exchange(job.is_first_step, false)) {
      context_.record_selected_count(index, reports[0].totals.get_net_count());
      if (reports[0].totals.retraction_count == 0 && !job.algorithm->get_query().may_have_negative_weights)
        job.has_negative_keys = false;
    }
    if (job.nets_all_keys && reports[0].sample.is_complete()) job.has_negative_keys = false;
    if (std::ranges::any_of(reports, &Report::has_negative_keys)) job.has_negative_keys = true;
    Outcome outcome = job.algorithm->process_reports(reports);
    if (auto* step = std::get_if<Step>(&outcome)) return queue_step(job, std::move(*step));
    context_.add_report_field(index, "has_negative_keys",
                              job.has_negative_keys ? Json(*job.has_negative_keys) : Json());
    if (summaries_) summaries_->finish_job(index);
    if (auto* result = std::get_if<Json>(&outcome)) return context_.finish_job(index, std::move(*result));
    context_.fail_job(index, std::get<Failure>(outcome).message);
  }

  PlanContext& context_;
  const Resources& resources_;
  std::unique_ptr<StepSummaries> summaries_;  // Only for incremental jobs.
  std::map<JobIndex, JobState> jobs_;
  std::vector<Step> next_steps_;
  std::deque<std::vector<Step>> repeated_steps_;  // Those of each round whose summaries were lost or insufficient.
  std::deque<OpenRound> open_rounds_;
};

}  // namespace

void run_queries(PlanContext& context, const Resources& resources, std::span<const Query> queries) {
  BatchRunner(context, resources).run_queries(queries);
}

}  // namespace tercet::statistics
