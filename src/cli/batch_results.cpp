#include "cli/batch_results.h"

#include <unistd.h>

#include <boost/algorithm/string.hpp>

#include "base/number.h"
#include "cli/batch_report.h"
#include "cli/batch_runner.h"
#include "cli/file_support.h"
#include "cli/terminal.h"
#include "planning/result_table.h"

namespace tercet {
namespace {

// As in a sort's CSV export, text that a spreadsheet would evaluate gains an apostrophe. A decimal string is a number.
std::string format_csv_cell(const Json& value) {
  if (value.is_null()) return "";
  std::string text = value.is_string() ? value.get<std::string>() : format_json(value);
  if (value.is_boolean() || try_parse_number<double>(text)) return text;
  const size_t start = text.find_first_not_of('\'');
  if (start != std::string::npos && std::string_view("=+-@\t\r").contains(text[start])) text.insert(0, 1, '\'');
  return '"' + boost::replace_all_copy(text, "\"", "\"\"") + '"';
}

std::string encode_csv_table(const ResultTable& table) {
  std::string text;
  const auto append_row = [&](const Json& values) {
    std::vector<std::string> cells;
    for (const Json& value : values) cells.push_back(format_csv_cell(value));
    text += boost::join(cells, ",") + '\n';
  };
  append_row(table.list_columns());
  table.visit_rows(append_row);
  return text;
}

std::string encode_table(const std::string& format, const ResultTable& table) {
  if (format == "csv") return encode_csv_table(table);
  Json rows = Json::array();
  table.visit_rows([&](const Json& row) { rows.push_back(row); });
  return format == "json" ? format_json(rows, 1) + '\n'
                          : load_file_support().encode_parquet_table(table.list_columns(), rows);
}

// Names each job that has no result, and returns the exit status.
int report_missing_results(const Json& jobs) {
  int exit_status = get_exit_status(jobs);
  for (const Json& job : jobs) {
    if (job.contains("result")) continue;
    exit_status = std::max(exit_status, 1);
    print_error(format_text("the table lacks {}",
                            job["error"].is_string()
                                ? job["error"].get<std::string>()
                                : format_text("job \"{}\": it is still running", job["name"].get<std::string>())));
  }
  return exit_status;
}

}  // namespace

void write_batch_results(CommandContext& context, const std::string& batch_id, const ResultOptions& options) {
  const std::string default_format = context.is_json ? "json" : "csv";
  const std::string& format = options.format.empty() ? default_format : options.format;
  check_input(format != "parquet" || options.output_path != kStdoutPath || isatty(STDOUT_FILENO) == 0,
              "--format parquet writes binary data; pass --output FILE or redirect stdout");
  if (format == "parquet") load_file_support();
  const Json document = context.get_cluster().call_api("GET", get_batch_target(batch_id) + "/results?compact=1");
  const Json& jobs = document.at("jobs");
  const ResultTable table([&](const ResultTable::Visitor& visit) { std::ranges::for_each(jobs, visit); });
  const std::string content = encode_table(format, table);
  context.exit_status = report_missing_results(jobs);
  if (options.output_path == kStdoutPath) return write_to_stdout(content);
  const Path path = std::filesystem::weakly_canonical(std::filesystem::absolute(options.output_path));
  check_input(!std::filesystem::exists(path) || std::filesystem::is_regular_file(path),
              "--output {} is not a regular file", options.output_path.string());
  write_file_durably(path, view_bytes(content), 0666);
  context.print_result({{"row_count", table.get_row_count()}}, format_text("Wrote {} rows\n", table.get_row_count()));
}

}  // namespace tercet
