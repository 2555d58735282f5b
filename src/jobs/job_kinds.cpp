#include "jobs/job_kinds.h"

#include <boost/algorithm/string/join.hpp>
#include "jobs/reuse/day_counts.h"

#include "jobs/grouping/grouping_spec.h"
#include "jobs/top/top_plan.h"
#include "planning/time_estimate.h"

namespace tercet {
namespace {

using enum JobFieldType;

// The last round of a components job is one task, so it starts first and overlaps the other jobs. Sorts follow, so
// that their transfer and export overlap the statistics' computation.
enum ScheduleRank : uint8_t { kComponentsRank, kSortRank, kTopRank, kGroupingRank, kQuantilesRank, kSketchesRank };

std::string format_member(const Json& result, const char* name) { return format_result_value(result.at(name)); }

std::string summarize_parts(const Json& result) {
  return format_text("{} records in {} parts", format_member(result, "record_count"),
                     format_member(result, "part_count"));
}

std::string summarize_rows(const Json& result) {
  if (!result.contains("rows")) return summarize_parts(result);
  const Json& rows = result["rows"];
  if (rows.size() == 1) return format_result_value(rows[0]);
  return rows.empty() ? "0 rows" : format_text("{} rows, top {}", rows.size(), format_result_value(rows[0]));
}

JobField describe_preview_field() {
  return {kPreviewField, kBoolean, "Compute only the first 10000 rows, and store no output"};
}

std::vector<JobKind> list_sort_kinds() {
  static const JobFamily top_family{.schedule_rank = kTopRank,
                                    .plan_jobs = plan_top_jobs,
                                    .describe_input = describe_top_input,
                                    .task_functions = list_top_task_functions()};
  static const JobFamily family{.schedule_rank = kSortRank,
                                .plan_jobs = plan_sort_jobs,
                                .describe_input = describe_sort_input,
                                .task_functions = add_count_task_functions(list_sort_task_functions()),
                                .is_cost_proportional = true};
  return {{.name = "sort",
           .description = "Sort a dataset",
           .example = "flows --key src_addr,dst_addr --output exports",
           .fields = {{"key", kTextList, "Key columns"},
                      {"columns", kTextList, "Output columns; by default all"},
                      {"net", kBoolean, "Cancel each retraction against an equal record"},
                      {"net_by", kText, "With --net: match on the whole record (default) or on the output columns"},
                      {"on_unmatched", kText, "With --net: fail, drop or keep a retraction that has no record"},
                      {"rank_column", kBoolean, "Add each record's rank"},
                      {"partition_by", kTextList, "Terms whose values name the export's subdirectories"},
                      {"limit", kNumber, "Return only this many rows, from 1 to 10000"},
                      {"descending", kBoolean, "With --limit: return the last rows, last first"},
                      describe_preview_field()},
           .family = &family,
           .has_parts = has_sort_parts,
           .summarize_result = summarize_rows,
           .limited_family = &top_family}};
}

const JobFamily& get_grouping_family() {
  static const JobFamily family{.schedule_rank = kGroupingRank,
                                .plan_jobs = plan_grouped_jobs,
                                .describe_input = describe_grouped_input,
                                .task_functions = list_grouping_task_functions(),
                                .expected_byte_share = kPartialFillShare};
  return family;
}

JobField describe_group_field() {
  return {"group_by", kTextList,
          "Terms: columns, masked addresses (src_addr/24/48), time bins (end_time/5m) or lookups (TABLE(COLUMN))"};
}

std::vector<JobKind> list_grouping_kinds() {
  return {{.name = "totals",
           .description = "Exact counts, sums and distinct counts per group",
           .example = "flows --group-by src_addr --sum bytes --order-by sum_bytes --limit 10",
           .fields = {describe_group_field(),
                      {"sum", kTextList, "Integer columns to add up"},
                      {"distinct", kTextList, "Terms whose distinct tuples are counted"},
                      {"order_by", kText, "With --limit: count, sum_COLUMN or distinct_count"},
                      {"limit", kNumber, "Keep this many rows with the greatest figure"},
                      {"limit_per", kTextList, "Apply the limit to each value of these leading terms"},
                      describe_preview_field()},
           .family = &get_grouping_family(),
           .has_parts = has_totals_parts,
           .summarize_result = summarize_rows}};
}

std::string summarize_percentiles(const Json& result) {
  if (result.contains("part_count")) return summarize_parts(result);
  if (!result.contains("percentiles")) return format_member(result, "values");  // A report stored by version 0.1.
  std::vector<std::string> elements;
  for (const Json& value : result.at("values")) {
    const Json& percentile = result["percentiles"].at(elements.size());
    elements.push_back(format_text("p{}={}", format_result_value(percentile), format_result_value(value)));
  }
  return boost::join(elements, ", ");
}

std::vector<JobKind> list_quantile_kinds() {
  static const JobFamily family{.schedule_rank = kQuantilesRank,
                                .plan_jobs = plan_order_jobs,
                                .describe_input = describe_order_input,
                                .task_functions = list_order_task_functions()};
  const JobField column{"column", kText, "The column"};
  return {{.name = "percentiles",
           .description = "Exact percentiles of a column",
           .example = "flows --column bytes --percentiles 50,99.9",
           .fields = {column,
                      {"percentiles", kNumberList, "From 0 to 100"},
                      describe_group_field(),
                      {"sum_per", kObject, "Rank the sums per time bin: bin=start_time/5m,from=TIME,to=TIME"}},
           .family = &family,
           .has_parts = [](const Json& fields) { return FieldReader(fields).has_field("group_by"); },
           .reported_fields = {"percentiles"},
           .summarize_result = summarize_percentiles,
           .grouped_family = &get_grouping_family()},
          {.name = "ranks",
           .description = "Exact counts below and at given values",
           .example = "flows --column bytes --values 64,1500",
           .fields = {column, {"values", kTextList, "Values of the column"}},
           .family = &family,
           .summarize_result = [](const Json& result) { return format_member(result, "ranks"); }}};
}

std::vector<JobKind> list_sketch_kinds() {
  static const JobFamily family{.schedule_rank = kSketchesRank,
                                .plan_jobs = plan_statistics_jobs,
                                .describe_input = describe_statistics_input,
                                .task_functions = list_statistics_task_functions(),
                                .expected_byte_share = kPartialFillShare,
                                .has_own_disk_check = true};
  const JobField key{"key", kTextList, "Key columns; an address may be masked, as in src_addr/24/48"};
  const JobField weight{"weight", kText, "An integer column; by default each record weighs 1"};
  const JobField epsilon{"epsilon", kNumber, "Error bound"};
  const JobField delta{"delta", kNumber, "Probability of missing the bound"};
  const auto summarize_estimate = [](const Json& result) { return format_member(result, "estimate"); };
  const auto summarize_items = [](const Json& result) -> std::string {
    const Json& items = result.at("items");
    return items.empty() ? format_text("0 keys of total weight {}", format_member(result, "total_weight"))
                         : format_text("{} keys, top {}", items.size(), format_member(items[0], "key"));
  };
  return {{.name = "f2",
           .description = "Estimate the sum of squared key weights",
           .example = "flows --key src_addr --weight bytes",
           .fields = {key, weight, epsilon, delta},
           .family = &family,
           .summarize_result = summarize_estimate},
          {.name = "distinct",
           .description = "Estimate the number of distinct keys",
           .example = "flows --key dst_addr --where 'protocol = 6'",
           .fields = {key, epsilon, delta},
           .family = &family,
           .summarize_result = summarize_estimate},
          {.name = "heavy_hitters",
           .description = "Keys with at least a given share of the weight",
           .example = "flows --key src_addr/24/48 --weight bytes --phi 0.01",
           .fields = {key, weight, {"phi", kNumber, "The share"}, epsilon, delta},
           .family = &family,
           .summarize_result = summarize_items}};
}

std::vector<JobKind> list_graph_kinds() {
  static const JobFamily family{.schedule_rank = kComponentsRank,
                                .plan_jobs = plan_components_jobs,
                                .describe_input = describe_components_input,
                                .task_functions = list_components_task_functions(),
                                .is_cost_proportional = true};
  const auto summarize_result = [](const Json& result) {
    return format_text("{} components of {} devices", format_member(result, "component_count"),
                       format_member(result, "device_count"));
  };
  return {{.name = "components",
           .description = "Count the connected components of a link log",
           .example = "links",
           .fields = {{"columns", kTextList, "The two device columns; by default src_device and dst_device"},
                      {"membership", kBoolean, "Also produce each device's component, for export"},
                      {"plan", kText, "Force a plan"},
                      {"delta", kNumber, "Probability that sketches cannot certify the answer"}},
           .family = &family,
           .has_parts = [](const Json& fields) { return fields.value("membership", Json()) == true; },
           .summarize_result = summarize_result}};
}

}  // namespace

const std::vector<JobKind>& list_job_kinds() {
  static const std::vector<JobKind> kinds = [] {
    std::vector<JobKind> all_kinds;
    for (const auto list_kinds :
         {list_sort_kinds, list_grouping_kinds, list_quantile_kinds, list_sketch_kinds, list_graph_kinds})
      all_kinds.append_range(list_kinds());
    return all_kinds;
  }();
  return kinds;
}

std::vector<JobField> list_common_job_fields() {
  return {{"where", kText, "Filter, such as \"protocol = 6 and dst_port in (80, 443)\""},
          {"rounds", kNumber, "Round budget; by default 3"},
          {"seed", kNumber, "Seed of the hash functions; by default the cluster's"},
          {"min_record_count", kNumber, "Fail if the filter selects fewer records"},
          {"allow_expired", kBoolean, "Accept that records which the job would read have expired"},
          {"incremental", kBoolean, "Keep work for later jobs, and use what earlier ones have kept"},
          {"deadline_seconds", kNumber, "Abort the job after this time"},
          {"priority", kNumber, "Higher runs first"},
          {"name", kText, "The job's name; by default the command's"}};
}

const JobKind& get_job_kind(std::string_view name) { return get_job_kind(list_job_kinds(), name); }

Manifest parse_manifest(const Json& document, uint64_t default_seed) {
  return parse_manifest(document, list_job_kinds(), default_seed);
}

std::string format_result_value(const Json& value) {
  if (value.is_string()) return value;
  if (!value.is_structured()) return format_json(value);
  std::vector<std::string> elements;
  for (const auto& [key, element] : value.items()) {
    const std::string text = format_result_value(element);
    elements.push_back(value.is_array() ? text : format_text("{}={}", key, text));
  }
  return boost::join(elements, value.is_array() ? ", " : " ");
}

}  // namespace tercet
