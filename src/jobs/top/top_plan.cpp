#include "jobs/top/top_plan.h"

#include "base/message.h"
#include "base/units.h"
#include "exchange/run_buffer.h"
#include "jobs/top/top_job.h"
#include "planning/memory_cap.h"
#include "planning/result_table.h"
#include "planning/time_estimate.h"
#include "sort/external_sorter.h"
#include "sort/row_layout.h"

namespace tercet {
namespace {

// With `net`, a scan keeps three times the limit and this many further candidates, since retractions may cancel some.
constexpr uint64_t kSpareCandidateCount = 1024;
constexpr uint32_t kShuffleRoundCount = 2;
constexpr double kPreferredTaskRowCount = 100'000;
constexpr double kMaxTaskCount = 16'384;
// Without a spare round, the loss of a shuffle's only task would abort the job.
constexpr double kMinUnrepeatableTaskCount = 3;
constexpr size_t kRowsPerPartition = 256;
constexpr size_t kScanBufferDivisor = 8;  // Of the task memory.
constexpr double kScanSecondsPerRecord = 5e-9;

class TopPlan {
 public:
  TopPlan(const JobSpec& job, const DatasetProfile& dataset, const ClusterProfile& cluster)
      : job_(parse_top_job(job, dataset)),
        cluster_(cluster),
        record_count_(std::max(static_cast<double>(dataset.record_count) * job.scanned_share, 1.0)) {
    const SortSpec& spec = job_.sort.spec;
    const Word mask = job_.get_inversion_mask();
    const uint64_t limit = std::min<uint64_t>(job_.limit, dataset.record_count + 1);
    // A retraction can remove two candidates: itself and its record.
    const uint64_t sufficient_count = limit + (spec.is_net ? 2 * dataset.retraction_count : 0);
    scan_ = {.job = job.index,
             .where = job.where,
             .inversion_mask = mask,
             .is_net = spec.is_net,
             .candidate_count = static_cast<uint32_t>(std::min(sufficient_count, 3 * limit + kSpareCandidateCount)),
             .counts_records = job.min_record_count > 0};
    merge_ = {.job = job.index,
              .is_net = spec.is_net,
              .insertion_word = 1 ^ mask,
              .drops_unmatched = job_.get_output().unmatched_policy == UnmatchedPolicy::kDrop,
              .limit = static_cast<uint32_t>(limit),
              .rank_word_count = spec.key_word_count};
    for (size_t word = 0; word < job_.get_key_word_count(); ++word) {
      const WordBounds bounds = spec.bounds[word];
      scan_.key_words.push_back(spec.source_words[word]);
      merge_.key_bounds.push_back(job_.is_descending ? WordBounds{~bounds.maximum, ~bounds.minimum} : bounds);
    }
    const bool needs_all_rows = job_.is_descending && job_.get_output().has_rank;
    const bool may_shuffle =
        needs_all_rows || scan_.candidate_count < std::min(sufficient_count, dataset.record_count + 1);
    has_candidate_round_ = !may_shuffle || (!needs_all_rows && job.round_budget > kShuffleRoundCount);
    if (may_shuffle) plan_shuffle(job.round_budget > kShuffleRoundCount + has_candidate_round_);
  }

  JobEstimate estimate_job(const JobSpec& job, const DatasetProfile& dataset) const {
    const double row_bytes = static_cast<double>((RowLayout(merge_.key_bounds).get_stride() + 1) * sizeof(Word));
    // The shuffle after a round of candidates is rare, so it has no share in the costs.
    const double row_count = has_candidate_round_ ? estimate_candidate_count() : record_count_;
    JobEstimate estimate{
        .plan_name = !shuffle_              ? "candidates"
                     : has_candidate_round_ ? "candidates, shuffle, merge"
                                            : "shuffle, merge",
        .explanation =
            !has_candidate_round_
                ? "Tasks add up equal records, and one task merges their first rows"
                : format_text("One task merges the first {} records of each scan{}", scan_.candidate_count,
                              shuffle_ ? ". The other rounds run only if retractions cancel too many of them" : ""),
        .planned_rounds = (has_candidate_round_ ? 1 : 0) + (shuffle_ ? kShuffleRoundCount : 0),
        .full_shuffle_count = shuffle_ ? 1U : 0U,
        .network_bytes = row_count * row_bytes,
        .request_count =
            static_cast<double>(cluster_.worker_count) * (has_candidate_round_ ? 1 : shuffle_.value().partition_count),
        .scanned_bytes = static_cast<double>(dataset.stored_bytes),
        .temporary_bytes = row_count * row_bytes,
        .disk_bytes = row_count * row_bytes,
        .cpu_seconds = kScanSecondsPerRecord * record_count_ + cpu_cost::kValueSort * row_count,
        .scan_count = 1,
        .result_bytes = merge_.limit * estimate_row_text_bytes(job_.sort.layout.schema.columns)};
    if (has_candidate_round_)
      estimate.memory_bytes = std::max(plan_scan({}).memory_bytes, plan_merge(merge_, row_count).memory_bytes);
    if (shuffle_)
      estimate.memory_bytes = std::max(
          {estimate.memory_bytes, plan_scan(shuffle_).memory_bytes, plan_merge(merge_, record_count_).memory_bytes});
    if (estimate.planned_rounds > job.round_budget) {
      estimate.refusal_reason = describe_round_refusal(job, estimate.planned_rounds);
    } else if (estimate.memory_bytes > cluster_.task_memory_bytes) {
      // The margin is for the buffers that grow with the cap.
      estimate.refusal_reason = format_text(
          "a task needs {} of memory, but workers with a memory cap of {} allow {}; lower \"limit\" or list fewer "
          "\"columns\", or a memory cap of {} MiB would do",
          format_byte_size(estimate.memory_bytes), format_byte_size(cluster_.memory_cap_bytes),
          format_byte_size(cluster_.task_memory_bytes),
          find_sufficient_cap(cluster_, estimate.memory_bytes + estimate.memory_bytes / 2, 0) / kMiB);
    }
    return estimate;
  }

  void run_plan(PlanContext& context) const {
    TopMergeParameters merge = merge_;
    TopReport report{.is_complete = false};
    if (has_candidate_round_) {
      merge.input = context.define_scan(plan_scan({}));
      merge.has_candidates = true;
      if (!run_round(context, "candidates", merge, 1, estimate_candidate_count(), report)) return;
    }
    if (!report.is_complete) {
      check_invariant(shuffle_.has_value(), "candidate_count={} does not suffice for limit={}", scan_.candidate_count,
                      merge.limit);
      const uint32_t task_count = shuffle_.value().partition_count;
      merge.input = context.define_scan(plan_scan(shuffle_));
      merge.has_candidates = merge.is_last = false;
      if (!run_round(context, "shuffle", merge, task_count, record_count_, report)) return;
      merge.is_last = true;
      TopReport merged;
      if (!run_round(context, "merge", merge, 1, static_cast<double>(task_count) * merge.limit, merged)) return;
      report.rows = std::move(merged.rows);
    }
    if (scan_.counts_records) context.record_selected_count(merge.job, report.net_record_count);
    finish_top_job(context, job_, report);
  }

 private:
  // Replaces `merge.input` by the round, and `total` by the sum of its reports. Returns false if the job has ended.
  bool run_round(PlanContext& context, std::string name, TopMergeParameters& merge, uint32_t task_count,
                 double row_count, TopReport& total) const {
    const StageId round =
        context.start_round({.name = std::move(name),
                             .jobs = {merge.job},
                             .full_shuffle_jobs = std::vector<JobIndex>(merge.is_last ? 0 : 1, merge.job),
                             .inputs = {merge.input},
                             .stage = plan_merge(merge, row_count / task_count),
                             .task_parameters = std::vector<Bytes>(task_count)});
    context.release_stage(std::exchange(merge.input, round));
    const std::optional<std::vector<Bytes>> reports = context.wait_for_round(round);
    if (!reports) return false;
    total = {};
    for (const Bytes& bytes : *reports) {
      auto report = decode_message<TopReport>(bytes);
      report.net_record_count += total.net_record_count;
      report.output_record_count += total.output_record_count;
      total = std::move(report);
    }
    return true;
  }

  double estimate_candidate_count() const {
    return std::min(record_count_,
                    static_cast<double>(scan_.candidate_count) * cluster_.worker_count * cluster_.thread_count);
  }

  void plan_shuffle(bool has_spare_round) {
    const size_t word_count = scan_.key_words.size() + 1;
    const double preferred_count =
        std::max(std::ceil(record_count_ / kPreferredTaskRowCount), has_spare_round ? 1 : kMinUnrepeatableTaskCount);
    const auto task_count = static_cast<uint32_t>(
        std::min({preferred_count, kMaxTaskCount, static_cast<double>(cluster_.worker_count) * cluster_.thread_count}));
    const size_t buffer_bytes = cluster_.task_memory_bytes / kScanBufferDivisor;
    const size_t row_count =
        std::min(kMaxBlockRowCount + kRowsPerPartition * task_count,
                 buffer_bytes / cluster_.thread_count / RowCombiner::get_bytes_per_row(word_count));
    const auto expected_bytes =
        static_cast<uint64_t>(record_count_ / cluster_.worker_count) * word_count * sizeof(Word);
    shuffle_ = {.job = scan_.job,
                .key_word_count = static_cast<uint32_t>(word_count - 1),
                .value_count = 1,
                .row_capacity = static_cast<uint32_t>(
                    std::clamp(row_count, RowCombiner::kBatchRowCount, RowCombiner::kMaxRowCapacity)),
                .partition_count = task_count,
                .run_buffer = {.memory_bytes =
                                   RunBuffer::get_min_memory_bytes(task_count) + std::min(expected_bytes, buffer_bytes),
                               .partitions = {{scan_.job, 0, task_count}},
                               .expected_bytes = expected_bytes}};
  }

  // Lets a query's candidates stay in memory, if there is plenty.
  RunBufferOptions plan_candidate_buffer() const {
    const size_t size = RunBuffer::get_min_memory_bytes(kCandidatePartitionCount);
    if (size + cluster_.thread_count * get_top_scan_thread_bytes(job_.schema, scan_) >
        cluster_.interactive_memory_bytes)
      return {};
    return {.memory_bytes = size, .partitions = {{scan_.job, 0, kCandidatePartitionCount}}};
  }

  StageSpec plan_scan(const std::optional<CombinerOptions>& shuffle) const {
    TopScanParameters parameters = scan_;
    parameters.shuffle = shuffle;
    if (!shuffle) parameters.candidate_buffer = plan_candidate_buffer();
    const size_t shared_bytes = (shuffle ? shuffle->run_buffer : parameters.candidate_buffer).memory_bytes;
    const size_t thread_bytes = get_top_scan_thread_bytes(job_.schema, parameters);
    const size_t available_bytes = cluster_.task_memory_bytes - std::min(shared_bytes, cluster_.task_memory_bytes);
    const auto thread_count =
        static_cast<uint32_t>(std::clamp<size_t>(available_bytes / thread_bytes, 1, cluster_.thread_count));
    return {.function = "top.scan",
            .parameters = encode_message(parameters),
            .memory_bytes = shared_bytes + thread_count * thread_bytes,
            .thread_count = thread_count};
  }

  // `row_count` is that of one task's input. More rows spill.
  StageSpec plan_merge(TopMergeParameters parameters, double row_count) const {
    constexpr size_t kMinRowBytes = 512 * kKiB;
    std::vector<WordBounds> bounds = parameters.key_bounds;
    bounds.emplace_back();
    parameters.sorter_bytes =
        std::max(ExternalSorter::get_min_memory_bytes(bounds.size()) + kMinRowBytes,
                 std::min(ExternalSorter::get_memory_bytes(bounds, static_cast<uint64_t>(2 * row_count)),
                          cluster_.task_memory_bytes / (cluster_.thread_count + 2)));
    return {.function = "top.merge",
            .parameters = encode_message(parameters),
            .memory_bytes = get_top_merge_bytes(parameters)};
  }

  TopJob job_;
  ClusterProfile cluster_;
  double record_count_;
  TopScanParameters scan_;
  TopMergeParameters merge_;
  bool has_candidate_round_ = true;
  std::optional<CombinerOptions> shuffle_;
};

}  // namespace

PlanningResult plan_top_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                             const ClusterProfile& cluster) {
  PlanningResult result;
  for (const JobSpec& job : jobs) {
    JobEstimate& estimate = result.estimates[job.index];
    try {
      TopPlan plan(job, dataset, cluster);
      estimate = plan.estimate_job(job, dataset);
      if (estimate.refusal_reason.empty())
        result.plans.push_back({{job.index}, std::bind_front(&TopPlan::run_plan, std::move(plan))});
    } catch (const Error& error) {
      estimate.invalid_reason = error.what();
    }
  }
  return result;
}

TaskFunctionTable list_top_task_functions() { return {{"top.scan", create_top_scan}, {"top.merge", run_top_merge}}; }

}  // namespace tercet
