// Plans f2, distinct and heavy_hitters. Step i of all jobs on a dataset shares one scan and one round.
#include <deque>
#include <ranges>

#include "base/units.h"
#include "jobs/sketches/batch_runner.h"
#include "jobs/sketches/block_input.h"
#include "jobs/sketches/round_builder.h"
#include "jobs/sketches/tasks.h"
#include "jobs/word_bounds.h"
#include "planning/job_fingerprint.h"
#include "planning/job_kind.h"
#include "planning/result_table.h"
#include "planning/time_estimate.h"

namespace tercet {
namespace statistics {
namespace {

constexpr double kMinEpsilon = 1e-4;
constexpr double kMinDelta = 1e-18;
constexpr double kMinPhi = 1e-6;
// Over 10 standard errors of the summary's estimate.
constexpr double kValueCountMargin = 2;

// Returns the product of the terms' value counts, each the lesser of the column's range and its HyperLogLog estimate.
double estimate_max_key_count(const DatasetProfile& dataset, const PrefixTables& tables,
                              std::span<const ColumnTerm> key) {
  if (dataset.summary.bounds.empty()) return INFINITY;
  double key_count = 1;
  for (const ColumnTerm& term : key) {
    if (term.kind == TermKind::kEndTime) return INFINITY;
    const size_t column = term.column_index;
    double range_size = 1;
    for (const auto [minimum, maximum] : get_column_bounds(dataset, column)) range_size *= 1.0 + (maximum - minimum);
    if (term.kind == TermKind::kTimeBin) range_size = range_size / term.bin_milliseconds + 2;
    if (term.kind == TermKind::kLookup) range_size = tables.at(term.table_name)->get_label_count();
    key_count *= term.second_column_index
                     ? range_size
                     : std::min(range_size, kValueCountMargin * dataset.summary.estimate_value_count({&column, 1}));
  }
  return key_count;
}

// Counts only whole columns.
double count_key_values(const Schema& schema, std::span<const ColumnTerm> key) {
  int bit_count = 0;
  for (const ColumnTerm& term : key) {
    const ColumnType type = schema.columns[term.column_index].type;
    if (term.kind != TermKind::kColumn || type.get_word_count() > 1) return INFINITY;
    bit_count += static_cast<int>(type.get_word_bit_count(0));
  }
  return std::ldexp(1.0, bit_count);
}

bool is_short_key(const DatasetProfile& dataset, const PrefixTables& tables, std::span<const ColumnTerm> key) {
  const KeyLayout layout(dataset.schema, key);
  Word max_word = 0;
  for (const KeyLayout::Component& component : layout.get_components()) {
    const ColumnTerm& term = component.term;
    max_word |= compute_term_bounds(term, tables, get_column_bounds(dataset, term.column_index))[0].maximum
                << component.shift;
    if (component.packed_word > 0) return false;
  }
  return max_word != ~Word{0};
}

Query parse_query(const JobSpec& job, const DatasetProfile& dataset, size_t thread_count) {
  const Schema& schema = dataset.schema;
  FieldReader reader(job.fields);
  Query query{.job = job, .fields_hash = job.is_incremental ? hash_job_fields(schema, job) : 0};
  const std::vector<std::string> key = reader.read_strings("key");
  reader.read_field("key", [&](const Json&) {
    for (const std::string& text : key) query.key.push_back(parse_term(schema, job.tables, text));
    return KeyLayout(schema, query.key);
  });
  if (job.kind != "distinct" && reader.has_field("weight")) {
    const std::string name = reader.read_string("weight");
    const size_t column = reader.read_field("weight", [&](const Json&) {
      const size_t index = schema.get_column_index(name);
      check_input(find_integer_bounds(dataset, index).has_value(),
                  "column \"{}\" has type {}, not a signed or unsigned integer type", name,
                  format_column_type(schema.columns[index].type));
      return index;
    });
    const IntegerBounds bounds = find_integer_bounds(dataset, column).value();
    query.weight = {schema.get_first_word(column), bounds.zero_word};
    query.weight_bit_count = std::bit_width(bounds.max_magnitude);
    query.may_have_negative_weights = bounds.may_be_negative;
  }
  if (job.kind == "heavy_hitters") {
    query.phi = reader.read_number("phi");
    check_input(query.phi > 0 && query.phi <= 1, "field \"phi\": {} is not above 0 and at most 1", query.phi);
  }
  query.epsilon = reader.read_fraction("epsilon", query.phi > 0 ? query.phi / 2 : 0.02);
  query.delta = reader.read_fraction("delta", 1e-6);
  reader.reject_unread_fields();
  query.has_short_key = is_short_key(dataset, job.tables, query.key);
  query.max_key_count = estimate_max_key_count(dataset, job.tables, query.key);
  query.key_domain_size = count_key_values(schema, query.key);
  query.filter_bytes = get_scan_driver_thread_bytes(schema, {&job.where, 1}) - get_scan_driver_thread_bytes(schema, {});
  query.scan_overhead_bytes = get_scan_overhead_bytes(schema) + BlockInput::get_weight_bytes(schema) +
                              query.filter_bytes + get_term_overhead_bytes(schema, job.tables, query.key, thread_count);
  return query;
}

// Heavy hitters are exact, so they meet any epsilon and delta.
std::string describe_limit_violation(const Query& query) {
  const auto describe_minimum = [](std::string_view name, double value, double minimum) {
    return value < minimum ? format_text("{}={} is below the limit of {:g}", name, value, minimum) : "";
  };
  if (query.phi > 0) return describe_minimum("phi", query.phi, kMinPhi);
  return query.epsilon < kMinEpsilon ? describe_minimum("epsilon", query.epsilon, kMinEpsilon)
                                     : describe_minimum("delta", query.delta, kMinDelta);
}

// Estimates a job without its share of the scans. Unless the job is refused, appends its first step to `steps`.
JobEstimate estimate_query(const Query& query, const Resources& resources, std::vector<Step>& steps) {
  if (std::string reason = describe_limit_violation(query); !reason.empty()) return {.refusal_reason = reason};
  const uint64_t max_table_bytes = get_max_round_bytes(resources.cluster) - query.job.where.size();
  if (const uint64_t size = get_prefix_table_bytes(query); size > max_table_bytes) {
    return {
        .refusal_reason = format_text(
            "the key's prefix tables take {}, and workers of {} accept {}; use fewer prefixes or a larger memory cap",
            format_byte_size(size), format_byte_size(resources.cluster.memory_cap_bytes),
            format_byte_size(max_table_bytes))};
  }
  const auto algorithm = create_algorithm(query, resources);
  JobEstimate estimate = algorithm->estimate_job();
  if (query.phi > 0) {
    std::vector<Column> columns = {{"weight"}};
    for (const ColumnTerm& term : query.key) columns.push_back(get_term_column(resources.schema, term));
    const double item_count = std::min<double>({1 / query.phi, query.max_key_count, 1.0 * resources.record_count});
    estimate.result_bytes =
        std::min(static_cast<uint64_t>(item_count), algorithm->get_max_item_count()) * estimate_row_text_bytes(columns);
  }
  if (estimate.planned_rounds > query.job.round_budget) {
    estimate.refusal_reason = describe_round_refusal(query.job, estimate.planned_rounds);
  }
  if (!estimate.refusal_reason.empty()) return estimate;

  const ClusterProfile& cluster = resources.cluster;
  Step step = algorithm->build_first_step();
  const std::vector<PackedScan> scans = pack_scans({&step, 1}, resources);
  estimate.memory_bytes =
      pack_round({&step, 1}, scans, std::vector<StageId>(scans.size()), resources).round.stage.memory_bytes;
  for (const PackedScan& scan : scans) estimate.memory_bytes = std::max(estimate.memory_bytes, scan.stage.memory_bytes);
  // The tables of later steps depend on the data, so the largest one must fit.
  const uint64_t later_bytes =
      estimate.planned_rounds > 1 ? query.scan_overhead_bytes + resources.get_max_table_bytes(query) : 0;
  const uint64_t required_bytes = std::max(estimate.memory_bytes, later_bytes * resources.scan_thread_count);
  if (required_bytes > cluster.task_memory_bytes) {
    // A larger cap can enable more scan threads, and each has its own buffers.
    const uint64_t task_bytes = std::max(required_bytes, query.scan_overhead_bytes / 3 * 4 * cluster.thread_count);
    const uint64_t cap_bytes = cluster.memory_cap_bytes + 2 * (task_bytes - cluster.task_memory_bytes);
    estimate.refusal_reason =
        format_text("a task needs {} but has {}; a memory cap of {} MiB would do", format_byte_size(required_bytes),
                    format_byte_size(cluster.task_memory_bytes), cap_bytes / kMiB + 1);
    return estimate;
  }
  estimate.network_bytes += step.expected_bytes;
  estimate.disk_bytes = 2 * estimate.network_bytes;
  estimate.temporary_bytes = estimate.network_bytes;
  if (step.is_full_shuffle && estimate.disk_bytes / cluster.worker_count > cluster.free_disk_bytes) {
    estimate.refusal_reason =
        format_text("{}; one round needs {} of disk per worker", describe_round_refusal(query.job, 2),
                    format_byte_size(estimate.disk_bytes / cluster.worker_count));
    return estimate;
  }
  const double update_count = step.aggregations.size() + (estimate.planned_rounds > 1 ? 1 : 0);
  estimate.cpu_seconds = update_count * resources.record_count *
                             (query.job.where.empty() ? cpu_cost::kUnfilteredStep : cpu_cost::kFilteredStep) +
                         estimate.network_bytes * cpu_cost::kPartialPerByte;
  steps.push_back(std::move(step));
  return estimate;
}

// Returns the share of a record's words that are in a key or a weight. The sign and the filters count as one word each.
double estimate_column_share(std::span<const Query> queries, const Schema& schema) {
  std::set<uint32_t> words;
  for (const Query& query : queries) {
    for (const ColumnTerm& term : query.key) words.insert_range(term.list_source_words(schema));
    if (query.weight.word) words.insert(*query.weight.word);
  }
  const bool has_filters = std::ranges::any_of(queries, &JobSpec::has_filter, &Query::job);
  return std::min(1.0, (words.size() + (has_filters ? 2.0 : 1.0)) / schema.get_word_count());
}

}  // namespace
}  // namespace statistics

JobInput describe_statistics_input(const JobSpec& job, const DatasetProfile& dataset) {
  const statistics::Query query = statistics::parse_query(job, dataset, /*thread_count=*/1);
  JobInput input{.where = job.where};
  for (const ColumnTerm& term : query.key) input.words.append_range(term.list_source_words(dataset.schema));
  if (query.weight.word) input.words.push_back(*query.weight.word);
  return input;
}

PlanningResult plan_statistics_jobs(std::span<const JobSpec> jobs, const DatasetProfile& dataset,
                                    const ClusterProfile& cluster) {
  using namespace statistics;
  const Resources resources(dataset, cluster, std::ranges::any_of(jobs, &JobSpec::is_incremental));
  PlanningResult result;
  Plan plan;
  std::deque<Query> parsed_queries;  // `first_steps` points to these.
  std::vector<Query> queries;
  std::vector<Step> first_steps;
  for (const JobSpec& job : jobs) {
    JobEstimate& estimate = result.estimates[job.index];
    try {
      const Query& query = parsed_queries.emplace_back(parse_query(job, dataset, resources.scan_thread_count));
      estimate = estimate_query(query, resources, first_steps);
      if (!estimate.refusal_reason.empty()) continue;
      queries.push_back(query);
      plan.jobs.push_back(job.index);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      estimate.invalid_reason = error.what();
    }
  }
  if (queries.empty()) return result;

  const std::vector<PackedScan> scans = pack_scans(first_steps, resources);
  const double reducer_count =
      pack_round(first_steps, scans, std::vector<StageId>(scans.size()), resources).task_partitions.size();
  const double scanned_bytes = scans.size() * estimate_column_share(queries, dataset.schema) * dataset.stored_bytes;
  for (const Query& query : queries) {
    JobEstimate& estimate = result.estimates[query.job.index];
    // A third round is rare.
    const double round_count = std::min(estimate.planned_rounds, 2U);
    const double share = round_count / plan.jobs.size();
    estimate.scan_count = round_count * scans.size();
    estimate.cpu_seconds += share * scans.size() * cpu_cost::kStatisticsPass * dataset.record_count;
    estimate.cpu_seconds *= query.job.scanned_share;
    estimate.scanned_bytes = share * query.job.scanned_share * scanned_bytes;
    estimate.request_count = share * reducer_count * cluster.worker_count;
  }
  plan.run = [resources, queries = std::move(queries)](PlanContext& context) {
    run_queries(context, resources, queries);
  };
  result.plans.push_back(std::move(plan));
  return result;
}

TaskFunctionTable list_statistics_task_functions() {
  return {{statistics::kScanFunction, statistics::create_scan_consumer},
          {statistics::kReduceFunction, statistics::run_reduce_task}};
}

}  // namespace tercet
