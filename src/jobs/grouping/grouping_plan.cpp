#include "jobs/grouping/grouping_plan.h"

#include <cmath>
#include <ranges>

#include "base/hash.h"
#include "base/message.h"
#include "jobs/grouping/kept_groups.h"
#include "jobs/grouping/top_rows.h"
#include "jobs/size_probe.h"
#include "planning/job_kind.h"
#include "planning/row_formatter.h"
#include "planning/summary_planner.h"

namespace tercet {
namespace {

template <class Parameters>
StageSpec encode_stage(const PlannedStage<Parameters>& planned) {
  StageSpec stage = planned.stage;
  stage.parameters = encode_message(planned.parameters);
  return stage;
}

// Reserves the job's disk space. Returns false if the job has ended before that.
bool run_probe(PlanContext& context, GroupProbe& probe, GroupingPlan& plan) {
  const JobIndex job = plan.job.spec.job;
  const StageId shuffle = context.define_scan(plan_scan_probe(encode_stage(plan.scan)));
  const StageId sample = probe.round.parameters.input = context.define_scan(encode_stage(probe.scan));
  const StageId round =
      context.start_round({.name = plan.sample && !plan.samples_in_first_round ? "sample" : plan.rounds.front().name,
                           .jobs = {job},
                           .inputs = {shuffle, sample},
                           .stage = plan_task_probe(encode_stage(probe.round), 0, shuffle),
                           .task_parameters = std::vector<Bytes>(1),
                           .window_count = plan.sample && plan.samples_in_first_round ? 3U : 2U});
  plan.started_window_count = 1;
  for (const StageId scan : {shuffle, sample}) context.release_stage(scan);
  const std::optional<std::vector<Bytes>> reports = context.wait_for_round(round);
  if (!reports) return false;
  const auto report = decode_message<ProbeReport>(reports->at(0));
  // The sampled keys are further apart than all keys, so each takes up to this much more.
  const double gap_bytes = -std::log2(probe.sample_rate) / 8;
  const auto groups = decode_message<GroupReport>(report.task_report);
  const auto row_count = static_cast<double>(groups.output_row_count);
  const double group_bytes =
      std::max(static_cast<double>(report.task_bytes) - gap_bytes * row_count, 0.0) / probe.sample_rate;
  const GroupSizes sizes{
      .row_count = std::max(std::abs(static_cast<double>(groups.net_record_count)), row_count) / probe.sample_rate,
      .shuffle_bytes = static_cast<double>(report.scan_bytes),
      .group_count = row_count / probe.sample_rate,
      .group_bytes = group_bytes,
      .item_bytes = std::max(static_cast<double>(report.scan_bytes) - group_bytes, 0.0)};
  context.reserve_disk_space(job, estimate_disk_demand(plan, sizes));
  return true;
}

// Starts `spec` as the next window of the round that the probe has opened, or else as it is.
StageId start_window(PlanContext& context, GroupingPlan& plan, RoundSpec spec) {
  spec.window_index += std::exchange(plan.started_window_count, 0);
  return context.start_round(std::move(spec));
}

// For a job without a spare round whose sample has one key, so that its last round has one task.
void avoid_undivided_shuffle(GroupingPlan& plan) {
  if (plan.rounds.size() == 1) return;
  const GroupRound& previous_round = plan.rounds.end()[-2];
  if (previous_round.parameters.forwards_rows) {  // The summaries would not shrink the rows, but take the spare round.
    plan.incremental_job.reset();
    plan.rounds.erase(plan.rounds.begin());
    return;
  }
  // Each task of the previous round sends one row for the key, or as many as the limit.
  const std::optional<RowLimit>& limit = plan.job.spec.limit;
  const bool has_limited_rows = previous_round.parameters.has_whole_groups || !limit;
  const double row_count = 1.0 * previous_round.task_count * (limit ? limit->row_count : 1);
  if (has_limited_rows && row_count < plan.rounds.back().input_row_count) plan.rounds.back().is_full_shuffle = false;
}

// Sets the last round's splitters and task count, and the split groups. Returns false if the job has ended.
bool run_sample(PlanContext& context, GroupSample& sample, GroupingPlan& plan) {
  const StageId scan = sample.round.parameters.input = context.define_scan(encode_stage(sample.scan));
  const StageId round = start_window(context, plan,
                                     {.name = "sample",
                                      .jobs = {plan.job.spec.job},
                                      .inputs = {scan},
                                      .stage = encode_stage(sample.round),
                                      .task_parameters = std::vector<Bytes>(1),
                                      .window_index = plan.samples_in_first_round ? 1U + plan.probe.has_value() : 0U});
  context.release_stage(scan);
  const std::optional<std::vector<Bytes>> reports = context.wait_for_round(round);
  if (!reports) return false;
  auto ranges = decode_message<GroupRanges>(reports->at(0));
  if (ranges.splitters.empty() && sample.round.parameters.min_part_count > 1) avoid_undivided_shuffle(plan);
  CombinerOptions& output =
      plan.rounds.size() > 1 ? plan.rounds.end()[-2].parameters.output.value() : plan.scan.parameters.output;
  output.splitters = std::move(ranges.splitters);
  output.partition_count = output.splitters.size() / sample.round.parameters.splitter_word_count + 1;
  plan.rounds.back().task_count = output.partition_count;
  if (!ranges.split) return true;
  GroupRound& pieces_round = plan.pieces_round.value();
  pieces_round.task_count = ranges.split->splitters.size() / output.key_word_count + 1;
  pieces_round.parameters.first_partition = output.partition_count;
  // The two rounds divide one shuffle, which is reported for the round with most of it.
  pieces_round.shares_shuffle = plan.rounds.back().shares_shuffle = plan.rounds.back().is_full_shuffle;
  (ranges.split->row_share > 0.5 ? plan.rounds.back() : pieces_round).is_full_shuffle = false;
  pieces_round.parameters.split = output.split = ranges.split;
  output.partition_count += pieces_round.task_count;
  return true;
}

StageId start_reduce_round(PlanContext& context, GroupingPlan& plan, GroupRound& round, StageId input,
                           uint32_t window_count, bool is_repetition = false) {
  const JobIndex job = round.parameters.spec.job;
  round.parameters.input = input;
  RoundSpec spec{.name = round.name,
                 .jobs = {job},
                 .inputs = {input},
                 .stage = encode_stage(round),
                 .task_parameters = std::vector<Bytes>(round.task_count),
                 .window_count = window_count,
                 .shares_shuffle = round.shares_shuffle,
                 .is_repetition = is_repetition};
  if (const auto stage = round.parameters.pieces_stage) {
    spec.inputs.push_back(*stage);
    spec.task_parameters.assign_range(round.split_groups |
                                      std::views::transform(encode_message<std::vector<SplitGroup>>));
  }
  if (round.is_full_shuffle) spec.full_shuffle_jobs = {job};
  if (const auto& layout = round.parameters.part_layout)
    spec.part_outputs.push_back({.job = job, .layout = {.schema = layout->output_schema, .has_sign = false}});
  return start_window(context, plan, std::move(spec));
}

Json format_group_key(const GroupingPlan& plan, Row key) {
  Json object = Json::object();
  for (const auto& [term, column] : std::views::zip(plan.job.group_terms, plan.job.output_schema.columns)) {
    const size_t word_count = get_term_type(plan.schema, term).get_word_count();
    object[column.name] = format_term_value(plan.schema, plan.job.tables, term, key.first(word_count));
    key = key.subspan(word_count);
  }
  return object;
}

Json format_rows(const GroupingPlan& plan, std::vector<std::vector<Word>> rows) {
  const GroupingSpec& spec = plan.job.spec;
  Json objects = Json::array();
  const auto append_object = [&](Row row) {
    Json object = format_group_key(plan, row);
    for (size_t column = plan.job.group_terms.size(); const Figure figure : spec.figures) {
      const Int128 value = spec.compute_figure(figure, row.subspan(spec.group_bounds.size()));
      object[plan.job.output_schema.columns[column++].name] =
          figure.is_sum ? Json(format_text("{}", value)) : Json(static_cast<int64_t>(value));
    }
    objects.push_back(std::move(object));
  };
  if (plan.job.group_terms.empty()) {
    append_object(rows.empty() ? std::vector(spec.value_bounds.size(), encode_i64(0)) : rows[0]);
    return objects;
  }
  std::ranges::sort(rows);
  TopRows top_rows(get_unlimited_budget(), spec, append_object);
  for (const Row row : rows) top_rows.add_row(row);
  top_rows.flush_rows();
  return objects;
}

GroupReport merge_reports(std::span<const Bytes> encoded_reports) {
  GroupReport total;
  for (const Bytes& encoded_report : encoded_reports) {
    auto report = decode_message<GroupReport>(encoded_report);
    total.net_record_count += report.net_record_count;
    total.output_row_count += report.output_row_count;
    total.rows.append_range(report.rows | std::views::as_rvalue);
    total.pieces.append_range(report.pieces);
    if (total.negative_group.empty()) total.negative_group = report.negative_group;
  }
  return total;
}

// Gives each split group to the last round's task of its part. Returns false if the job has ended.
bool run_pieces_round(PlanContext& context, GroupingPlan& plan, StageId scan) {
  const StageId stage = start_reduce_round(context, plan, plan.pieces_round.value(), scan, 1);
  const std::optional<std::vector<Bytes>> reports = context.wait_for_round(stage);
  if (!reports) return false;
  const CombinerOptions& output = plan.scan.parameters.output;
  GroupRound& round = plan.rounds.back();
  round.parameters.pieces_stage = stage;
  round.split_groups.resize(round.task_count);
  for (SplitGroup& group : locate_percentiles(plan.job.spec, output.split.value(), merge_reports(*reports).pieces)) {
    const size_t part_index =
        count_boundaries(output.splitters, group.key.size(), [&](size_t word) { return group.key[word]; });
    round.split_groups[part_index].push_back(std::move(group));
  }
  return true;
}

// Starts `round`, and returns its reports, or nullopt if the job has ended. `stage` changes from its input to itself.
std::optional<std::vector<Bytes>> run_round(PlanContext& context, GroupingPlan& plan, GroupRound& round, StageId& stage,
                                            bool is_repetition = false) {
  const bool is_first = &round == &plan.rounds.front();
  const bool has_sample = plan.sample && plan.samples_in_first_round && is_first && !is_repetition;
  const StageId input =
      std::exchange(stage, start_reduce_round(context, plan, round, stage, has_sample ? 2 : 1, is_repetition));
  // The outputs of rounds stay, since one lost output or part would otherwise repeat a whole shuffle.
  if (is_first) context.release_stage(input);
  if (has_sample && !run_sample(context, plan.sample.value(), plan)) return std::nullopt;
  return context.wait_for_round(stage);
}

std::optional<std::vector<Bytes>> run_incremental_round(PlanContext& context, GroupingPlan& plan, StageId& stage) {
  constexpr std::array<uint32_t, 1> kDemandIndexes = {0};
  SummaryDemand demand{.job = &plan.incremental_job.value(), .kernel_version = kKeptGroupsVersion};
  demand.content_hash = hash_job_fields(plan.schema, *demand.job);
  for (const Limb& limb : plan.scan.parameters.source.limbs)
    demand.content_hash = mix_bits(demand.content_hash) + limb.shift;
  GroupRound& round = plan.rounds.front();
  const bool is_full_shuffle = round.is_full_shuffle;
  SummaryPlanner summaries(context);
  for (bool is_repetition = false;; is_repetition = true) {
    SummaryRound summary_round = summaries.plan_round({demand});
    summary_round.set_partition_count(0, round.task_count);
    StageSpec scan = encode_stage(plan.scan);
    summary_round.restrict_scan(scan, kDemandIndexes);
    stage = context.define_scan(std::move(scan));
    round.parameters.kept = {summary_round.get_task_parameters(kDemandIndexes, {stage}), round.task_count};
    round.is_full_shuffle = is_full_shuffle && !is_repetition && summary_round.get_series(0).kept_summaries.empty();
    std::optional<std::vector<Bytes>> reports = run_round(context, plan, round, stage, is_repetition);
    if (!reports) return reports;
    std::vector<SummaryReport> summary_reports;
    for (const Bytes& report : *reports) summary_reports.push_back(decode_message<GroupReport>(report).summaries);
    if (summaries.finish_round(summary_round, summary_reports).empty()) {
      summaries.report_reuse(plan.job.spec.job);
      return reports;
    }
    context.release_stage(stage);
  }
}

std::optional<std::vector<Bytes>> run_first_round(PlanContext& context, GroupingPlan& plan, StageId& stage) {
  if (plan.incremental_job) return run_incremental_round(context, plan, stage);
  stage = context.define_scan(encode_stage(plan.scan));
  if (plan.scan.parameters.output.split && !run_pieces_round(context, plan, stage)) return std::nullopt;
  return run_round(context, plan, plan.rounds.front(), stage);
}

}  // namespace

void run_grouping_plan(PlanContext& context, GroupingPlan plan) {
  const JobIndex job = plan.job.spec.job;
  if (plan.probe && !run_probe(context, *plan.probe, plan)) return;
  if (plan.sample && !plan.samples_in_first_round && !run_sample(context, *plan.sample, plan)) return;
  StageId stage = 0;
  GroupReport report;
  for (GroupRound& round : plan.rounds) {
    const bool is_first = &round == &plan.rounds.front();
    const auto reports = is_first ? run_first_round(context, plan, stage) : run_round(context, plan, round, stage);
    if (!reports) return;
    report = merge_reports(*reports);
    if (is_first) context.record_selected_count(job, report.net_record_count);
  }
  if (!report.negative_group.empty()) {
    context.fail_job(job, format_text("the group {} has a negative net count, so it has no percentiles",
                                      format_json(format_group_key(plan, report.negative_group))));
  } else if (plan.job.has_parts) {
    const Json result = {{"record_count", report.output_row_count}, {"part_count", plan.rounds.back().task_count}};
    context.finish_job_with_parts(job, result, stage, {});
  } else {
    const bool is_preview = plan.job.spec.limit && plan.job.spec.limit->row_count > kMaxResultRowCount;
    context.finish_job(job, build_row_result(format_rows(plan, std::move(report.rows)), is_preview));
  }
}

}  // namespace tercet
