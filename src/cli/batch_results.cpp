#include "cli/batch_results.h"

#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <ranges>
#include <regex>

#include "base/number.h"
#include "cli/batch_report.h"
#include "cli/batch_runner.h"
#include "cli/file_support.h"
#include "cli/terminal.h"
#include "planning/job_kind.h"
#include "planning/result_table.h"
#include "rpc/http.h"

namespace tercet {
namespace {

// ISO 8601 puts a sign before a year outside 0 to 9999.
bool is_expanded_time(const std::string& text) {
  static const std::regex pattern(R"([+-]\d{4,9}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z)");
  return std::regex_match(text, pattern);
}

// As in a sort's CSV export, text that a spreadsheet would evaluate gains an apostrophe, and a number or a time does
// not.
std::string format_csv_cell(const Json& value) {
  if (value.is_null()) return "";
  std::string text = value.is_string() ? value.get<std::string>() : format_json(value);
  if (value.is_boolean() || try_parse_number<double>(text)) return text;
  const size_t start = text.find_first_not_of('\'');
  if (start != std::string::npos && std::string_view("=+-@\t\r").contains(text[start]) && !is_expanded_time(text))
    text.insert(0, 1, '\'');
  return '"' + boost::replace_all_copy(text, "\"", "\"\"") + '"';
}

void append_csv_line(std::string& text, const Json& values) {
  std::vector<std::string> cells;
  for (const Json& value : values) cells.push_back(format_csv_cell(value));
  text += boost::join(cells, ",") + '\n';
}

std::string encode_csv_table(const ResultTable& table) {
  Json names = Json::array();
  for (const ResultColumn& column : table.get_columns()) names.push_back(column.name);
  std::string text;
  append_csv_line(text, names);
  table.visit_rows([&](const Json& row) { append_csv_line(text, row); });
  return text;
}

std::string encode_json_table(const ResultTable& table) {
  std::string text;
  table.visit_rows([&](const Json& row) { text.append(text.empty() ? "[\n " : ",\n ").append(format_json(row)); });
  text += text.empty() ? "[]\n" : "\n]\n";
  return text;
}

std::string encode_table(const std::string& format, const ResultTable& table) {
  if (format == "csv") return encode_csv_table(table);
  return format == "json" ? encode_json_table(table) : load_file_support().encode_parquet_table(table);
}

// Adds the stored rows of a grouped job to its result. Returns a note if the table has no rows of a job that has parts.
std::optional<std::string> add_stored_rows(ClusterClient& cluster, Json& job, int64_t submit_unix_ms) {
  const std::string name = job["name"];
  if (!job["parameters"].contains("group_by"))
    return format_text("the table omits the rows of job \"{}\": only an export has those of a {} job", name,
                       job["parameters"]["kind"].get<std::string>());
  try {
    Json document = read_first_rows(cluster, job["job_id"], submit_unix_ms);
    job["result"]["rows"] = std::move(document.at("rows"));
  } catch (const Error& error) {
    // These two mean that the output was exported instead of stored, or was deleted.
    if (error.get_code() != ErrorCode::kInvalidInput && error.get_code() != ErrorCode::kNotFound) throw;
    return format_text("the table omits the rows of job \"{}\": {}", name, error.what());
  }
  if (job["result"].at("record_count") > kMaxResultRowCount) job["result"]["is_truncated"] = true;
  return std::nullopt;
}

// Calls add_stored_rows for each job that has parts, names those whose rows are omitted, and returns the exit
// status.
int complete_results(ClusterClient& cluster, Json& document, std::vector<std::string>& notes) {
  auto jobs = std::views::filter(document.at("jobs"), [](const Json& job) { return job.contains("job_id"); });
  int exit_status = 0;
  for (Json& job : jobs) {
    try {
      if (const auto note = add_stored_rows(cluster, job, document.at("submit_unix_ms"))) notes.push_back(*note);
    } catch (const Error& error) {
      notes.push_back(
          format_text("the table lacks the rows of job \"{}\": {}", job["name"].get<std::string>(), error.what()));
      exit_status = 1;
    }
  }
  return exit_status;
}

// Names each job that has no verified result or a truncated one, and returns the exit status.
int note_missing_results(const Json& jobs, std::vector<std::string>& notes) {
  int exit_status = get_exit_status(jobs);
  for (const Json& job : jobs) {
    const auto error = job.contains("result") ? find_truncation_error(job) : find_verification_error(job);
    if (job.contains("result") && !error) continue;
    exit_status = std::max(exit_status, 1);
    if (error) {
      notes.push_back(*error);
      continue;
    }
    notes.push_back(format_text("the table lacks {}",
                                job["error"].is_string()
                                    ? job["error"].get<std::string>()
                                    : format_text("job \"{}\": it is still running", job["name"].get<std::string>())));
  }
  return exit_status;
}

}  // namespace

Json read_first_rows(ClusterClient& cluster, const std::string& job_id, int64_t submit_unix_ms) {
  constexpr Duration kResponseTimeout = 10s;  // The leader may wait for a paused worker.
  return cluster.call_api(
      "GET", format_text("/v1/jobs/{}/rows?submit_unix_ms={}", encode_url_component(job_id), submit_unix_ms), nullptr,
      kResponseTimeout);
}

std::optional<std::string> find_truncation_error(const Json& job) {
  const Json& result = job.at("result");
  if (!result.value("is_truncated", false)) return std::nullopt;
  const std::string name = job["name"];
  if (!job.contains("job_id")) {
    return format_text("the table has only the first {} rows of job \"{}\"; without `preview`, the job outputs all",
                       kMaxResultRowCount, name);
  }
  return format_text(
      "the table has the first {} of the {} rows of job \"{}\"; `tercet export {} --output -` prints all",
      kMaxResultRowCount, result.at("record_count").get<uint64_t>(), name, job["job_id"].get<std::string>());
}

std::string encode_csv_result(const Json& job) {
  std::string text = boost::join(list_result_fields(job), ",") + '\n';
  visit_result_rows(job, [&](const Json& row) { append_csv_line(text, row); });
  return text;
}

void write_batch_results(CommandContext& context, const std::string& batch_id, const ResultOptions& options) {
  const std::string default_format = context.is_json ? "json" : "csv";
  const std::string& format = options.format.empty() ? default_format : options.format;
  check_input(format != "parquet" || options.output_path != kStdoutPath || isatty(STDOUT_FILENO) == 0,
              "--format parquet writes binary data; pass --output FILE or redirect stdout");
  if (format == "parquet") load_file_support();
  Json document = context.get_cluster().call_api("GET", get_batch_target(batch_id) + "/results?compact=1");
  std::vector<std::string> notes;  // One for each job whose rows are not all in the table.
  const int row_exit_status = complete_results(context.get_cluster(), document, notes);
  const Json& jobs = document.at("jobs");
  const ResultTable table(batch_id, [&](const JsonVisitor& visit) { std::ranges::for_each(jobs, visit); });
  const std::string content = encode_table(format, table);
  context.exit_status = std::max(row_exit_status, note_missing_results(jobs, notes));
  std::ranges::for_each(notes, print_error);
  if (options.output_path == kStdoutPath) return write_to_stdout(content);
  const Path path = std::filesystem::weakly_canonical(std::filesystem::absolute(options.output_path));
  check_input(!std::filesystem::exists(path) || std::filesystem::is_regular_file(path),
              "--output {} is not a regular file", options.output_path.string());
  write_file_durably(path, view_bytes(content), 0666);
  context.print_result({{"row_count", table.get_row_count()}, {"notes", notes}},
                       format_text("Wrote {} rows\n", table.get_row_count()));
}

}  // namespace tercet
