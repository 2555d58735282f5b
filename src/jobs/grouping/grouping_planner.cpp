// Chooses a grouped job's rounds and sizes its stages. Key counts are estimates: they affect speed, never a result.
#include "base/failpoint.h"
#include "base/message.h"
#include "base/units.h"
#include "exchange/run_buffer.h"
#include "jobs/grouping/grouping_plan.h"
#include "jobs/grouping/top_rows.h"
#include "jobs/word_bounds.h"
#include "planning/disk_demand.h"
#include "planning/memory_cap.h"
#include "planning/result_table.h"
#include "planning/time_estimate.h"
#include "sort/external_sorter.h"
#include "sort/row_layout.h"
#include "task/worker_memory.h"

namespace tercet {
namespace {

// Shares of the task memory. Several grouped jobs then fit one shared scan.
constexpr size_t kScanTableDivisor = 8;
constexpr size_t kScanRunBufferDivisor = 16;
// A round's task divides its memory among its hash table, its run buffer and its sorters.
constexpr size_t kReduceOutputDivisor = 8;
constexpr size_t kSplitterParameterDivisor = 32;  // Of the parameter limit.
// A hash table of this many rows stays in the processor's caches. Many partitions need more, for slices of some length.
constexpr size_t kPreferredTableRowCount = 65'536;
constexpr size_t kPreferredRowsPerPartition = 256;
constexpr double kMaxTasksPerSlot = 8;
constexpr double kPreferredTaskRowCount = 500'000;
constexpr double kMaxTaskCount = 16'384;
constexpr uint32_t kMinUnrepeatablePartCount = 3;
constexpr double kSampledRowsPerPart = 1024;
constexpr double kMinSampledRowCount = 262'144;
constexpr double kMaxProbeDiskShare = 0.05;  // Of the free space, for the sample of a GroupProbe.
constexpr double kScanSecondsPerRecord = 20e-9;
// An incremental job keeps its rows unless they exceed both this count and half of the records.
constexpr double kSmallSummaryRowCount = 1e6;

// In the order of preference. Each but the last takes a further round or more memory.
enum class GroupingMode : uint8_t { kKeepRows, kSplitGroups, kMinimal };

class GroupingPlanner {
 public:
  GroupingPlanner(const JobSpec& job, const DatasetProfile& dataset, const ClusterProfile& cluster, double disk_share,
                  GroupingMode mode)
      : job_(job),
        dataset_(dataset),
        cluster_(cluster),
        disk_share_(disk_share),
        record_count_(std::max(static_cast<double>(dataset.record_count) * job.scanned_share, 1.0)),
        slot_count_(cluster.worker_count * cluster.thread_count),
        plan_{.job = parse_grouped_job(job, dataset), .schema = dataset.schema} {
    if (mode == GroupingMode::kKeepRows && can_keep_rows()) plan_.incremental_job = describe_kept_job();
    choose_rounds(mode != GroupingMode::kMinimal && !plan_.incremental_job);
    if (plan_.incremental_job) plan_.rounds.front().parameters.kept.emplace();
    for (size_t index = 0; index < plan_.rounds.size(); ++index) size_round(index);
    if (plan_.job.has_parts && plan_.rounds.back().task_count > 1) plan_.sample = plan_sample(plan_.rounds.back());
    const GroupRound& first_round = plan_.rounds.front();
    CombinerOptions output = describe_input(first_round);
    if (spec_.slice_rank_count > 0) {
      GroupRound& round = plan_.pieces_round.emplace(first_round);
      round.name = "pieces";
      round.parameters.part_layout.reset();
      round.parameters.sorter_bytes *= 2;  // It needs no second sorter.
      output.partition_count += round.task_count;
    }
    plan_.scan = plan_scan(std::move(plan_.job.source), std::move(output), first_round.input_row_count);
    if (plan_.incremental_job) plan_.scan.parameters.output.run_buffer = {};  // A sliced scan renumbers the partitions.
  }

  JobEstimate estimate_job() const {
    const bool has_sample_round = plan_.sample && !plan_.samples_in_first_round;
    JobEstimate estimate{.plan_name = has_sample_round ? "sample, " : "",
                         .explanation = explain_plan(),
                         .planned_rounds = static_cast<uint32_t>(plan_.rounds.size() + has_sample_round),
                         .scanned_bytes = kPassColumnShare * static_cast<double>(dataset_.stored_bytes),
                         .cpu_seconds = kScanSecondsPerRecord * record_count_,
                         .scan_count = 1};
    if (!plan_.job.has_parts) {
      const auto key_count = static_cast<uint64_t>(estimate_key_count(plan_.job.group_terms));
      const uint64_t row_count = spec_.limit ? std::min<uint64_t>(spec_.limit->row_count, key_count) : 1;
      estimate.result_bytes = row_count * estimate_row_text_bytes(plan_.job.output_schema.columns);
    }
    uint64_t parameter_bytes = 0;
    const auto add_stage = [&](const auto& planned) {
      estimate.memory_bytes = std::max(estimate.memory_bytes, planned.stage.memory_bytes);
      parameter_bytes = std::max(parameter_bytes, encode_message(planned.parameters).size() + get_max_range_bytes());
    };
    add_stage(plan_.scan);
    if (plan_.sample) {
      add_stage(plan_.sample->scan);
      add_stage(plan_.sample->round);
    }
    if (plan_.pieces_round) {
      estimate.plan_name += "pieces, ";
      ++estimate.planned_rounds;
    }
    for (const GroupRound& round : plan_.rounds) {
      add_stage(round);
      const double input_bytes = round.input_row_count * get_row_bytes(round.parameters.has_items);
      estimate.plan_name += round.name + (&round == &plan_.rounds.back() ? "" : ", ");
      estimate.full_shuffle_count += round.is_full_shuffle;
      estimate.network_bytes += input_bytes;
      estimate.request_count += static_cast<double>(round.task_count) * cluster_.worker_count;
      estimate.cpu_seconds += cpu_cost::kValueSort * round.input_row_count;
      if (round.parameters.part_layout) estimate.output_bytes = input_bytes;
    }
    estimate.temporary_bytes = estimate.disk_bytes = estimate.network_bytes;
    estimate.refusal_reason = describe_memory_refusal(estimate.memory_bytes, parameter_bytes);
    if (estimate.planned_rounds > job_.round_budget)
      estimate.refusal_reason = describe_round_refusal(job_, estimate.planned_rounds);
    return estimate;
  }

  // Adds a probe unless the job's worst case fits the disks, beside as large an output of each of `job_count` jobs.
  void add_probe(const JobEstimate& estimate, size_t job_count) {
    if (plan_.incremental_job) return;  // A probe would scan the days that its summaries cover.
    const double free_bytes = get_free_disk_bytes(cluster_);
    plan_.disk_model = {
        .slot_count = slot_count_,
        .retained_ratio = plan_.job.has_parts ? estimate_retained_bytes(1, cluster_) : 0,
        .max_output_row_count = spec_.limit ? estimate_prefix_count() * spec_.limit->row_count : record_count_};
    const DiskDemand demand = estimate_disk_demand(plan_, estimate_max_sizes());
    const bool fits = estimate.full_shuffle_count == 0 ||
                      demand.scratch_bytes + static_cast<double>(job_count) * demand.output_bytes <= free_bytes;
    if (fits && !evaluate_failpoint("grouping.force_probe")) return;
    const double row_count = std::min(1 + kMaxProbeDiskShare * free_bytes / get_row_bytes(false),
                                      std::min(kMinSampledRowCount, record_count_ / 2));
    const double rate = row_count / record_count_;
    // The sample has each group's count and sums, but neither its items nor the job's limit.
    GroupingSpec spec{.job = spec_.job,
                      .group_bounds = spec_.group_bounds,
                      .value_bounds = spec_.value_bounds,
                      .limb_bit_count = spec_.limb_bit_count,
                      .figures = {Figure()}};
    spec.value_bounds.resize(spec_.get_value_count(true));
    RecordMapping source = plan_.scan.parameters.source;
    source.key_words.resize(spec.group_bounds.size());
    CombinerOptions output{.job = spec.job,
                           .key_word_count = static_cast<uint32_t>(spec.group_bounds.size()),
                           .value_count = static_cast<uint32_t>(spec.value_bounds.size()),
                           .max_hash = static_cast<uint64_t>(rate * 0x1p64)};
    GroupProbe& probe = plan_.probe.emplace(plan_scan(std::move(source), output, record_count_));
    probe.sample_rate = rate;
    const size_t table_bytes = size_table(output, row_count, get_slot_bytes() / kReduceOutputDivisor);
    const size_t sorter_bytes = size_sorter(spec.list_row_bounds(false), row_count, get_slot_bytes() / 2);
    probe.round.parameters = {.spec = std::move(spec), .sorter_bytes = sorter_bytes, .output = output};
    probe.round.stage = {.function = "grouping.reduce",
                         .memory_bytes = table_bytes + sorter_bytes + get_group_reduce_bytes(probe.round.parameters)};
  }

  GroupingPlan take_plan() { return std::move(plan_); }

 private:
  double estimate_value_count(const ColumnTerm& term) const {
    double count = 1;
    for (const WordBounds bounds :
         compute_term_bounds(term, job_.tables, get_column_bounds(dataset_, term.column_index)))
      count *= std::floor(static_cast<double>(bounds.maximum - bounds.minimum) /
                          static_cast<double>(std::max<uint64_t>(term.bin_milliseconds, 1))) +
               1;
    if (dataset_.summary.bounds.empty() || term.second_column_index) return count;
    return std::min(count, dataset_.summary.estimate_value_count(std::array{size_t{term.column_index}}));
  }

  double estimate_key_count(std::span<const ColumnTerm> terms) const {
    double count = 1;
    for (const ColumnTerm& term : terms) count = std::min(count * estimate_value_count(term), record_count_);
    return count;
  }

  double estimate_prefix_count() const {
    return estimate_key_count(std::span(plan_.job.group_terms).first(plan_.job.prefix_term_count));
  }

  GroupSizes estimate_max_sizes() const {
    const GroupRound& round = plan_.rounds.front();
    const double group_count = estimate_key_count(plan_.job.group_terms);
    const double shuffle_bytes = round.input_row_count * get_row_bytes(round.parameters.has_items);
    return {.row_count = round.input_row_count,
            .shuffle_bytes = shuffle_bytes,
            .group_count = group_count,
            .group_bytes = group_count * get_row_bytes(false),
            .item_bytes = shuffle_bytes};
  }

  // Returns the rows that remain of the records after the scan's hash tables.
  double estimate_combined_row_count(double key_count) const {
    return key_count > kPreferredTableRowCount ? record_count_ : std::min(record_count_, key_count * slot_count_);
  }

  double get_row_bytes(bool has_items) const {
    return static_cast<double>(RowLayout(spec_.list_row_bounds(has_items)).get_stride() * sizeof(Word));
  }

  size_t get_splitter_word_count() const {
    return spec_.limit ? spec_.limit->prefix_word_count : spec_.group_bounds.size();
  }
  size_t get_max_splitter_bytes() const { return cluster_.max_parameter_bytes / kSplitterParameterDivisor; }
  // Returns the size of a GroupRanges, whose split has two further lists and a header.
  size_t get_max_range_bytes() const {
    return spec_.slice_rank_count > 0 ? 3 * get_max_splitter_bytes() + sizeof(GroupSplit) : get_max_splitter_bytes();
  }
  size_t get_slot_bytes() const { return cluster_.task_memory_bytes / (cluster_.thread_count + 1); }

  uint32_t choose_task_count(double row_count, double key_count) const {
    const double tasks_per_slot =
        std::min(std::ceil(row_count / kPreferredTaskRowCount / slot_count_), kMaxTasksPerSlot);
    return static_cast<uint32_t>(std::max(
        std::min({row_count / kMinGroupTaskRowCount, key_count, tasks_per_slot * slot_count_, kMaxTaskCount}), 1.0));
  }

  // `key_count` is that of the keys that choose the task.
  GroupRound& add_round(std::string name, double row_count, double key_count) {
    const bool has_scanned_rows = plan_.rounds.empty() || plan_.rounds.back().parameters.forwards_rows;
    GroupRound& round = plan_.rounds.emplace_back();
    round.parameters = {.spec = spec_, .has_items = has_scanned_rows && !spec_.item_bounds.empty()};
    round.name = std::move(name);
    round.task_count = choose_task_count(row_count, key_count);
    round.input_row_count = row_count;
    round.is_full_shuffle = row_count >= std::max(record_count_, kMinGroupTaskRowCount);
    return round;
  }

  bool fits_one_worker(double row_count) const { return row_count * get_row_bytes(false) <= cluster_.memory_cap_bytes; }

  // Returns whether `row_count` rows can exceed the load bound in the last round, and the budget allows one before it.
  bool needs_spare_round(double row_count) const {
    return !fits_one_worker(row_count) && plan_.rounds.size() + 2 <= job_.round_budget;
  }

  // With two workers, any load is within twice the mean.
  bool can_group_exceed_load_bound(double row_count) const {
    return !spec_.percentiles.empty() && cluster_.worker_count > 2 &&
           row_count * get_row_bytes(true) > cluster_.memory_cap_bytes;
  }

  // Returns whether the first round and `row_count` further rows fit half of the job's share of the free space.
  bool fits_disks(double row_count) const {
    const double size = plan_.rounds.front().input_row_count * get_row_bytes(true) + row_count * get_row_bytes(false);
    return 2 * size <= disk_share_ * get_free_disk_bytes(cluster_);
  }

  bool can_keep_rows() const {
    const double item_count = estimate_key_count(plan_.job.item_terms);
    const double row_count = std::min(estimate_key_count(plan_.job.group_terms) * item_count, record_count_);
    return row_count <= std::max(kSmallSummaryRowCount, record_count_ / 2) &&
           !can_group_exceed_load_bound(item_count) && spec_.list_row_bounds(true).size() < kMaxRecordWordCount;
  }

  // The bounds of `sum_per` move to the filter, which names a day's summary only as far as it divides that day.
  JobSpec describe_kept_job() const {
    JobSpec job = job_;
    job.where = plan_.job.source.where;
    if (spec_.bin_count > 0) job.fields["sum_per"] = Json(job.fields["sum_per"]["bin"]);
    return job;
  }

  void choose_rounds(bool may_split_groups) {
    const GroupedJob& job = plan_.job;
    const double group_count = estimate_key_count(job.group_terms);
    const double item_count = group_count * estimate_key_count(job.item_terms);
    double row_count = estimate_combined_row_count(item_count);
    // Hashing a group together with its items spreads even the largest group over all tasks.
    if (spec_.has_distinct_count && choose_task_count(row_count, item_count) > 1) {
      GroupRound& round = add_round("distinct", row_count, item_count);
      round.parameters.has_whole_groups = false;
      row_count = std::min(row_count, group_count * round.task_count);
    }
    double range_key_count = group_count;
    if (may_split_groups && can_group_exceed_load_bound(row_count) && choose_task_count(row_count, item_count) > 1) {
      plan_.job.spec.slice_rank_count = choose_slice_rank_count(record_count_, cluster_.worker_count);
      range_key_count = item_count;
    }
    bool has_ranked_input = false;
    if (const uint32_t task_count = choose_task_count(row_count, group_count); spec_.limit && task_count > 1) {
      const double prefix_count = estimate_prefix_count();
      const double top_row_count = std::min(group_count, prefix_count * spec_.limit->row_count * task_count);
      if (plan_.rounds.empty() || !job.has_parts) {  // Several parts need a round for the sample.
        add_round("top", row_count, group_count);
        if (!job.has_parts && task_count * TopRows::get_memory_bytes(spec_) <= cluster_.max_parameter_bytes) return;
        range_key_count = prefix_count;
        row_count = top_row_count;
        has_ranked_input = !job.has_parts && !fits_one_worker(row_count);
      } else if (needs_spare_round(row_count) && fits_one_worker(top_row_count)) {
        add_round("top", row_count, group_count);
        range_key_count = 1;  // One part needs no sample.
        row_count = top_row_count;
      } else if (needs_spare_round(row_count) && cluster_.worker_count > 2 && fits_disks(row_count + top_row_count)) {
        add_round("top", row_count, group_count);
        plan_.samples_in_first_round = true;
        range_key_count = prefix_count;
        row_count = top_row_count;
      }
    }
    // A task with a part cannot read summaries, since its part may be exported before a loss is known.
    if (plan_.incremental_job && plan_.rounds.empty() && job.has_parts) {
      add_round("summaries", row_count, item_count).parameters.forwards_rows = true;
      row_count = std::min(row_count, item_count);
    }
    GroupRound& round = add_round("groups", row_count, job.has_parts ? range_key_count : 1);
    if (!job.has_parts) {
      round.parameters.has_ranked_input = has_ranked_input;
      round.is_full_shuffle &= plan_.rounds.size() == 1;  // A limit bounds the rows of an earlier round.
      return;
    }
    round.parameters.part_layout = build_group_layout(job);
    round.task_count =
        std::min<size_t>(round.task_count, 1 + get_max_splitter_bytes() / sizeof(Word) / get_splitter_word_count());
  }

  CombinerOptions describe_input(const GroupRound& round) const {
    CombinerOptions options{
        .job = spec_.job,
        .key_word_count = static_cast<uint32_t>(spec_.get_key_word_count(round.parameters.has_items)),
        .value_count = static_cast<uint32_t>(spec_.get_value_count(round.parameters.has_items)),
        .partition_count = round.task_count};
    if (!round.parameters.has_ranked_input) return options;
    // Groups are hashed, so a task of `top` hardly ever holds over twice its share of the result, plus this margin.
    constexpr uint32_t kMarginRowCount = 32;
    const uint32_t row_count = 2 * spec_.limit.value().row_count / plan_.rounds.end()[-2].task_count + kMarginRowCount;
    options.leading_row_count = evaluate_failpoint("grouping.underestimate") ? row_count / 2 : row_count;
    options.partition_count = kRankPartitionCount;
    return options;
  }

  // size_table and size_run_buffer size an output of `row_count` rows, exceed `preferred_bytes` only by its minimum,
  // and return its memory.
  static size_t size_table(CombinerOptions& output, double row_count, size_t preferred_bytes) {
    const size_t word_count = output.key_word_count + output.value_count;
    const size_t row_bytes = RowCombiner::get_bytes_per_row(word_count);
    output.row_capacity =
        RowCombiner::kBatchRowCount +
        std::min({static_cast<size_t>(row_count), preferred_bytes / row_bytes,
                  std::max(kPreferredTableRowCount, kPreferredRowsPerPartition * output.partition_count),
                  RowCombiner::kMaxRowCapacity - RowCombiner::kBatchRowCount});
    return RowCombiner::get_fixed_bytes(word_count, output.partition_count) + output.row_capacity * row_bytes;
  }

  size_t size_run_buffer(CombinerOptions& output, double row_count, size_t preferred_bytes) const {
    const auto expected_bytes = static_cast<uint64_t>(row_count * get_row_bytes(true));
    output.run_buffer = {.memory_bytes = RunBuffer::get_min_memory_bytes(output.partition_count) +
                                         std::min(expected_bytes, preferred_bytes),
                         .partitions = {{spec_.job, 0, output.partition_count}},
                         .expected_bytes = expected_bytes};
    return output.run_buffer.memory_bytes + get_max_range_bytes();
  }

  static size_t size_sorter(std::span<const WordBounds> bounds, double row_count, size_t preferred_bytes) {
    // The sorter of a group's percentiles has up to 3 words.
    size_t min_bytes = 0;
    for (size_t word_count = 1; word_count <= std::max<size_t>(bounds.size(), 3); ++word_count)
      min_bytes = std::max(min_bytes, ExternalSorter::get_min_memory_bytes(word_count));
    constexpr size_t kMinRowBytes = 512 * kKiB;
    constexpr double kSkewMargin = 2;
    return std::max(min_bytes + kMinRowBytes,
                    std::min(ExternalSorter::get_memory_bytes(bounds, static_cast<uint64_t>(kSkewMargin * row_count)),
                             preferred_bytes));
  }

  void size_round(size_t index) {
    GroupRound& round = plan_.rounds[index];
    GroupReduceParameters& parameters = round.parameters;
    size_t memory_bytes = 0;
    if (index + 1 < plan_.rounds.size()) {
      const GroupRound& next_round = plan_.rounds[index + 1];
      CombinerOptions& output = parameters.output.emplace(describe_input(next_round));
      const double row_count = next_round.input_row_count / round.task_count;
      memory_bytes = size_table(output, row_count, get_slot_bytes() / kReduceOutputDivisor) +
                     size_run_buffer(output, row_count, get_slot_bytes() / kReduceOutputDivisor);
    }
    memory_bytes += get_group_reduce_bytes(parameters);
    const size_t sorter_count = spec_.percentiles.empty() && !parameters.kept ? 1 : 2;
    // The sample can choose as few as one part per slot for many rows.
    const uint32_t task_count = parameters.part_layout ? std::min(round.task_count, slot_count_) : round.task_count;
    parameters.sorter_bytes =
        size_sorter(spec_.list_row_bounds(parameters.has_items), round.input_row_count / task_count,
                    (get_slot_bytes() - std::min(memory_bytes, get_slot_bytes())) / sorter_count);
    round.stage = {.function = "grouping.reduce",
                   .memory_bytes = memory_bytes + sorter_count * parameters.sorter_bytes};
  }

  PlannedStage<GroupScanParameters> plan_scan(RecordMapping source, CombinerOptions output, double row_count) const {
    const size_t task_bytes = cluster_.task_memory_bytes;
    const double worker_row_count = row_count / cluster_.worker_count;
    const size_t shared_bytes = TermEvaluator::get_memory_bytes(source.terms) +
                                size_run_buffer(output, worker_row_count, task_bytes / kScanRunBufferDivisor);
    const size_t thread_bytes =
        get_group_scan_thread_bytes(dataset_.schema, source) +
        size_table(output, worker_row_count, task_bytes / kScanTableDivisor / cluster_.thread_count);
    const auto thread_count = static_cast<uint32_t>(
        std::clamp<size_t>((task_bytes - std::min(shared_bytes, task_bytes)) / thread_bytes, 1, cluster_.thread_count));
    return {.stage = {.function = "grouping.scan",
                      .memory_bytes = shared_bytes + thread_count * thread_bytes,
                      .thread_count = thread_count},
            .parameters = {std::move(source), std::move(output)}};
  }

  GroupSample plan_sample(const GroupRound& round) const {
    // A limit leaves about the same number of rows for each of its prefixes.
    const size_t key_word_count =
        spec_.limit ? get_splitter_word_count() : spec_.get_key_word_count(round.parameters.has_items);
    const double source_row_count = record_count_ / kSampleInterval;
    const double row_count =
        std::min({source_row_count, std::max(kMinSampledRowCount, kSampledRowsPerPart * round.task_count),
                  static_cast<double>(kMaxSampleBytes) /
                      static_cast<double>(std::max<size_t>(key_word_count, 1) * sizeof(Word))});
    const double rate = row_count / source_row_count;
    RecordMapping source = plan_.job.source;
    source.key_words.resize(key_word_count);
    source.limbs.clear();
    GroupSample sample{.scan = plan_scan(std::move(source),
                                         {.job = spec_.job,
                                          .key_word_count = static_cast<uint32_t>(key_word_count),
                                          .max_hash = rate < 1 ? static_cast<uint64_t>(rate * 0x1p64) : UINT64_MAX},
                                         source_row_count)};
    sample.scan.stage.block_kind = BlockKind::kSample;

    std::vector<WordBounds> key_bounds = spec_.list_row_bounds(round.parameters.has_items);
    key_bounds.resize(key_word_count);
    const size_t sorter_bytes = size_sorter(key_bounds, row_count, get_slot_bytes());
    sample.round = {.stage = {.function = "grouping.splitters",
                              .memory_bytes = sorter_bytes + get_group_input_bytes(key_word_count)},
                    .parameters = {.job = spec_.job,
                                   .key_bounds = std::move(key_bounds),
                                   .splitter_word_count = static_cast<uint32_t>(get_splitter_word_count()),
                                   .sorter_bytes = sorter_bytes,
                                   .rows_per_key = kSampleInterval / rate * (spec_.limit ? spec_.limit->row_count : 1),
                                   .slot_count = slot_count_,
                                   .max_part_count = round.task_count}};
    GroupSplitterParameters& parameters = sample.round.parameters;
    // The loss of a full shuffle's only task takes a spare round.
    if (round.is_full_shuffle && plan_.rounds.size() + !plan_.samples_in_first_round >= job_.round_budget)
      parameters.min_part_count = std::min(kMinUnrepeatablePartCount, round.task_count);
    if (spec_.slice_rank_count > 0) {
      parameters.split_policy = {
          .worker_count = cluster_.worker_count,
          .cap_row_count = cluster_.memory_cap_bytes / get_row_bytes(true),
          .fetched_row_count = static_cast<double>(
              spec_.bin_count > 0 ? spec_.bin_count : spec_.percentiles.size() * spec_.slice_rank_count),
          .max_word_count = get_max_splitter_bytes() / sizeof(Word)};
    }
    sample.round.stage.memory_bytes +=
        parameters.get_retained_key_count() *
        (parameters.get_retained_word_count() * sizeof(Word) + (parameters.split_policy ? kSplitBytesPerKey : 0));
    return sample;
  }

  // Returns why the workers cannot hold the largest task and parameters, or an empty string.
  std::string describe_memory_refusal(uint64_t task_bytes, uint64_t parameter_bytes) const {
    const bool has_parameter_memory = parameter_bytes <= cluster_.max_parameter_bytes;
    if (has_parameter_memory && task_bytes <= cluster_.task_memory_bytes) return {};
    std::string reason = format_text(
        "a task needs {} of {}, but workers with a memory cap of {} allow {}; use larger workers, or smaller tables "
        "and rows",
        format_byte_size(has_parameter_memory ? task_bytes : parameter_bytes),
        has_parameter_memory ? "memory" : "tables and other parameters", format_byte_size(cluster_.memory_cap_bytes),
        format_byte_size(has_parameter_memory ? cluster_.task_memory_bytes : cluster_.max_parameter_bytes));
    // The margins are for the scan's buffers and the splitters, which grow with the cap.
    parameter_bytes += parameter_bytes / (kSplitterParameterDivisor - 1);
    if (parameter_bytes > kMaxParameterBytes) return reason;
    return format_text("{}; a memory cap of {} MiB would do", reason,
                       find_sufficient_cap(cluster_, task_bytes + task_bytes / 4, parameter_bytes) / kMiB);
  }

  std::string explain_plan() const {
    return format_text("The scan combines the records into about {:.0f} rows at most, which up to {} tasks add up{}",
                       plan_.rounds.front().input_row_count, plan_.rounds.front().task_count,
                       spec_.percentiles.empty() ? ""
                       : plan_.pieces_round
                           ? ". The round `pieces` runs only if the sample shows a group that is too large for one task"
                           : ". One task receives all values of a group, so a worker can receive over twice the mean");
  }

  const JobSpec& job_;
  const DatasetProfile& dataset_;
  const ClusterProfile& cluster_;
  double disk_share_;
  double record_count_;
  uint32_t slot_count_;
  GroupingPlan plan_;
  const GroupingSpec& spec_ = plan_.job.spec;
};

// Also returns the number of jobs that plan a third shuffle.
std::pair<PlanningResult, size_t> plan_with_disk_share(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                                                       const ClusterProfile& cluster, double disk_share) {
  PlanningResult result;
  size_t third_shuffle_count = 0;
  for (const JobSpec& job : jobs) {
    JobEstimate& estimate = result.estimates[job.index];
    try {
      std::optional<GroupingPlanner> planner;
      using enum GroupingMode;
      for (const GroupingMode mode : {kKeepRows, kSplitGroups, kMinimal}) {
        if (mode == kKeepRows && !job.is_incremental) continue;
        estimate = planner.emplace(job, dataset, cluster, disk_share, mode).estimate_job();
        if (estimate.refusal_reason.empty()) break;
      }
      if (!estimate.refusal_reason.empty()) continue;
      planner.value().add_probe(estimate, jobs.size());
      GroupingPlan plan = planner.value().take_plan();
      third_shuffle_count += plan.samples_in_first_round ? 1 : 0;
      result.plans.push_back(
          {{job.index}, [plan = std::move(plan)](PlanContext& context) { run_grouping_plan(context, plan); }});
    } catch (const Error& error) {
      estimate.invalid_reason = error.what();
    }
  }
  return {std::move(result), third_shuffle_count};
}

}  // namespace

PlanningResult plan_grouped_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                                 const ClusterProfile& cluster) {
  auto [result, third_shuffle_count] = plan_with_disk_share(jobs, dataset, cluster, 1);
  if (third_shuffle_count <= 1) return std::move(result);
  // The output of such a job can be as large as its shuffle, and remains while the next one runs.
  result = {};
  return plan_with_disk_share(jobs, dataset, cluster, 1 / static_cast<double>(third_shuffle_count)).first;
}

}  // namespace tercet
