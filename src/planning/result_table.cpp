#include "planning/result_table.h"

namespace tercet {
namespace {

constexpr uint64_t kPunctuationBytes = 6;
constexpr uint64_t kAddressTextBytes = 39;
constexpr uint64_t kWordTextBytes = 24;

void visit_result_rows(const Json& job, const ResultTable::Visitor& visit) {
  if (!job.contains("result")) return;
  const Json& result = job["result"];
  for (const char* name : {"rows", "items", "ranks"}) {
    if (!result.contains(name)) continue;
    for (const Json& row : result[name]) visit(row);
    return;
  }
  if (!result.contains("values")) return visit(result);
  for (size_t index = 0; index < result["values"].size(); ++index)
    visit({{"percentile", job["parameters"].at("percentiles").at(index)}, {"value", result["values"][index]}});
}

Json describe_job_columns(const Json& job) {
  return {{"job", job["name"]}, {"parameters", format_json(job["parameters"])}};
}

}  // namespace

uint64_t estimate_row_text_bytes(std::span<const Column> columns) {
  uint64_t size = kPunctuationBytes;
  for (const auto& [name, type] : columns) {
    size += name.size() + kPunctuationBytes +
            (type.kind == TypeKind::kIp ? kAddressTextBytes : kWordTextBytes + uint64_t{2} * type.length);
  }
  return size;
}

ResultTable::ResultTable(std::function<void(const Visitor&)> visit_jobs) : visit_jobs_(std::move(visit_jobs)) {
  Json fields = Json::object();
  visit_jobs_([&](const Json& job) {
    const size_t job_column_bytes = format_json(describe_job_columns(job)).size();
    visit_result_rows(job, [&](const Json& row) {
      for (const auto& [name, value] : row.items()) fields[name] = nullptr;
      ++row_count_;
      repeated_bytes_ += job_column_bytes;
    });
  });
  for (const auto& [name, value] : fields.items()) {
    std::string column = name;
    while (null_row_.contains(column) || (column != name && fields.contains(column))) column.insert(0, "result_");
    null_row_[column] = nullptr;
    columns_by_field_[name] = column;
  }
  repeated_bytes_ += row_count_ * format_json(null_row_).size();
}

std::vector<std::string> ResultTable::list_columns() const {
  std::vector<std::string> columns;
  for (const auto& [name, value] : null_row_.items()) columns.push_back(name);
  return columns;
}

void ResultTable::visit_rows(const Visitor& visit) const {
  visit_jobs_([&](const Json& job) {
    Json row = null_row_;
    row.update(describe_job_columns(job));
    visit_result_rows(job, [&](const Json& fields) {
      for (const auto& [name, value] : fields.items()) row[columns_by_field_.at(name)] = value;
      visit(row);
      for (const auto& [name, value] : fields.items()) row[columns_by_field_.at(name)] = nullptr;
    });
  });
}

}  // namespace tercet
