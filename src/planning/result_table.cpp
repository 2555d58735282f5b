#include "planning/result_table.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr uint64_t kPunctuationBytes = 6;
constexpr uint64_t kAddressTextBytes = 39;
constexpr uint64_t kWordTextBytes = 24;
constexpr const char* kBatchIdColumn = "batch_id";

// Returns the type of the dataset's column `name`, if the job names that column and the leader knows its type.
std::optional<TypeKind> find_column_kind(const Json& job, const std::string& name) {
  if (!job.contains("column_types") || !job["column_types"].contains(name)) return std::nullopt;
  return parse_column_type(job["column_types"][name].get<std::string>()).kind;
}

// Returns the number that the rank value `text` denotes, or null.
Json parse_rank_number(const Json& job, const std::string& text) {
  const std::optional<TypeKind> kind = find_column_kind(job, job["parameters"].at("column"));
  if (!kind || *kind > TypeKind::kF64) return nullptr;
  const Json number = Json::parse(text, nullptr, false);
  return number.is_number() ? number : Json();
}

// `tercet ranks` passes every value as a string.
Json get_rank_value(const Json& job, size_t index) {
  const Json& value = job["parameters"].at("values").at(index);
  const Json number = value.is_string() ? parse_rank_number(job, value) : Json();
  return number.is_number() && value == format_json(number) ? number : value;
}

// Returns whether `value`, which is field `field_index` of one of the job's rows, is a number or the text of one.
bool is_number(const Json& job, size_t field_index, const std::string& field_name, const Json& value) {
  if (!value.is_string()) return value.is_number();
  const Json& parameters = job["parameters"];
  const auto& kind = parameters.at("kind").get_ref<const std::string&>();
  const auto count_elements = [&](const char* name) { return parameters.contains(name) ? parameters[name].size() : 0; };
  const size_t term_count = count_elements("group_by");
  const std::string column_name = field_index < term_count
                                      ? parameters["group_by"][field_index].get<std::string>()
                                      : parameters.value("column", kind == "sort" ? field_name : "");
  if (find_column_kind(job, column_name) == TypeKind::kF64) return true;  // JSON has infinities and NaN as strings.
  if (kind == "totals" || count_elements("sum_per") > 0) return field_index >= term_count;
  if (kind == "percentiles") return term_count == 0 && field_index == 0;
  if (kind == "ranks") return parse_rank_number(job, value).is_number();
  return kind == "f2" || kind == "heavy_hitters";
}

// Returns the output name of a term such as "src_addr/24/48" or "customer(dst_addr)".
std::string get_term_name(std::string term) {
  std::erase_if(term, [](char character) { return character == ')' || character == ' '; });
  std::ranges::replace(term, '(', '_');
  std::ranges::replace(term, ',', '_');
  return term.substr(0, term.find('/'));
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

void visit_result_rows(const Json& job, const JsonVisitor& visit) {
  if (!job.contains("result")) return;
  const Json& result = job["result"];
  if (const char* name = result.contains("rows") ? "rows" : "items"; result.contains(name)) {
    for (const Json& row : result[name]) visit(row);
  } else if (result.contains("ranks")) {
    for (size_t index = 0; const Json& rank : result["ranks"]) {
      Json row = {{"value", get_rank_value(job, index++)}};
      row.update(rank);
      visit(row);
    }
  } else if (result.contains("values")) {
    for (size_t index = 0; const Json& value : result["values"])
      visit({{"percentile", job["parameters"].at("percentiles").at(index++)}, {"value", value}});
  } else {
    visit(result);
  }
}

std::vector<std::string> list_result_fields(const Json& job) {
  std::vector<std::string> names;
  visit_result_rows(job, [&](const Json& row) {
    if (!names.empty()) return;
    for (const auto& [name, value] : row.items()) names.push_back(name);
  });
  if (!names.empty()) return names;
  if (job.at("result").contains("items")) return {"key", "weight"};
  const Json& parameters = job["parameters"];
  if (parameters.at("kind") == "sort") {
    for (const auto& [name, type] : job.at("column_types").items()) names.push_back(name);
    if (const Json columns = parameters.value("columns", Json()); columns.is_array()) columns.get_to(names);
    names.emplace_back("sign");
    if (parameters.value("rank_column", Json()) == true) names.emplace_back("rank");
    return names;
  }
  for (const Json& term : parameters.at("group_by")) names.push_back(get_term_name(term));
  names.emplace_back("count");
  for (const Json& column : parameters.value("sum", Json())) names.push_back("sum_" + column.get<std::string>());
  if (!parameters.value("distinct", Json()).empty()) names.emplace_back("distinct_count");
  return names;
}

ResultTable::ResultTable(const std::string& batch_id, std::function<void(const JsonVisitor&)> visit_jobs)
    : visit_jobs_(std::move(visit_jobs)) {
  std::vector<ResultColumn> fields;
  std::map<std::string, size_t> field_indexes;
  visit_jobs_([&](const Json& job) {
    const size_t job_column_bytes = format_json(describe_job_columns(job)).size();
    visit_result_rows(job, [&](const Json& row) {
      for (size_t index = 0; const auto& [name, value] : row.items()) {
        const auto [entry, is_new] = field_indexes.try_emplace(name, fields.size());
        ResultColumn& field = is_new ? fields.emplace_back(name) : fields[entry->second];
        (is_number(job, index++, name, value) ? field.has_numbers : field.has_other_values) |= !value.is_null();
      }
      ++row_count_;
      repeated_bytes_ += job_column_bytes;
    });
  });
  const auto add_column = [&](ResultColumn column) {
    empty_row_[column.name] = nullptr;
    return columns_.emplace_back(std::move(column)).name;
  };
  const auto add_field_column = [&](const std::string& field_name, ResultColumn column) {
    while (empty_row_.contains(column.name) || column.name == kBatchIdColumn ||
           (column.name != field_name && field_indexes.contains(column.name)))
      column.name.insert(0, "result_");
    return add_column(std::move(column));
  };
  add_column({"job"});
  add_column({"parameters"});
  for (const ResultColumn& field : fields) columns_by_field_[field.name].name = add_field_column(field.name, field);
  for (const auto& [name, has_numbers, has_other_values] : fields) {
    if (has_numbers && has_other_values)
      columns_by_field_[name].number_name = add_field_column(name, {.name = name + "_number", .has_numbers = true});
  }
  add_column({kBatchIdColumn});
  empty_row_[kBatchIdColumn] = batch_id;
  repeated_bytes_ += row_count_ * format_json(empty_row_).size();
}

void ResultTable::visit_rows(const JsonVisitor& visit) const {
  visit_jobs_([&](const Json& job) {
    Json row = empty_row_;
    row.update(describe_job_columns(job));
    // The rows of one job have the same fields.
    visit_result_rows(job, [&](const Json& fields) {
      for (size_t index = 0; const auto& [field_name, value] : fields.items()) {
        const auto& [name, number_name] = columns_by_field_.at(field_name);
        row[name] = value;
        if (!number_name.empty()) row[number_name] = is_number(job, index, field_name, value) ? value : Json();
        ++index;
      }
      visit(row);
    });
  });
}

}  // namespace tercet
