#include "coordinator/storage/net_sort.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "record/value.h"

namespace tercet {
namespace {

std::vector<std::string> list_column_names(const Schema& schema) {
  return {std::from_range, schema.columns | std::views::transform(&Column::name)};
}

}  // namespace

Json build_net_sort(const std::string& dataset, const Schema& schema) {
  return {{"name", "net"}, {"kind", "sort"},         {"dataset", dataset},
          {"net", true},   {"on_unmatched", "keep"}, {"key", {schema.columns.front().name}}};
}

Json build_fold_sort(const std::string& dataset, const Schema& schema, Word watermark) {
  const Column& time = *std::ranges::find(schema.columns, ColumnType{TypeKind::kTimestamp}, &Column::type);
  std::vector<std::string> columns = list_column_names(schema);
  std::erase(columns, time.name);
  Json job = build_net_sort(dataset, schema);
  job["key"] = job["columns"] = columns;
  job["net_by"] = "columns";
  job["where"] = format_text("\"{}\" < '{}'", time.name,
                             format_json_value(time.type, std::span(&watermark, 1)).get<std::string>());
  job["allow_expired"] = true;
  return job;
}

void check_complete_net_sort(const std::string& job_id, const JobOrigin& origin, const std::string& dataset,
                             const Schema& schema) {
  const auto check_condition = [&](bool condition, std::string_view requirement) {
    check_input(condition, "the output of job \"{}\" cannot replace dataset \"{}\": the job must {}", job_id, dataset,
                requirement);
  };
  const auto get_field = [&](const char* name) { return origin.fields.value(name, Json()); };
  check_condition(get_field("kind") == "sort" && get_field("dataset") == dataset, "be a sort of that dataset");
  check_condition(!origin.has_filter, "have no filter");
  check_condition(get_field("net") == true && get_field("on_unmatched") == "keep",
                  R"(have "net": true and "on_unmatched": "keep")");
  check_condition(get_field("columns").is_null() || get_field("columns") == Json(list_column_names(schema)),
                  "keep every column, in order");
  check_condition(get_field("rank_column") != true && get_field("partition_by").is_null(),
                  "have no rank_column or partition_by");
}

NetSortBatch::NetSortBatch(JobGateway& gateway, Lock& lock)
    : gateway_(gateway), lock_(lock), batch_id_(format_text("{}{}", kNetSortBatchPrefix, generate_random_id())) {}

NetSortBatch::~NetSortBatch() {
  const ScopedUnlock unlock(lock_);
  try {
    gateway_.delete_batch(batch_id_, std::nullopt);
  } catch (const Error& error) {
    spdlog::warn("net_sort_not_deleted batch={} error={}", batch_id_, error.what());
  }
}

NetSortBatch::Outcome NetSortBatch::run_sort(const Json& job, RewritePurpose purpose,
                                             const std::stop_token& stop_token) {
  const ScopedUnlock unlock(lock_);
  try {
    const std::string job_id = gateway_.run_job(batch_id_, {{"jobs", Json::array({job})}}, purpose, stop_token);
    return {.job_id = job_id, .origin = gateway_.describe_job(job_id)};
  } catch (const Error& error) {
    throw_error(error.get_code(), "the dataset is unchanged, because its net sort did not succeed: {}", error.what());
  }
}

}  // namespace tercet
