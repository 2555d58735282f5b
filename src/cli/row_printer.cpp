#include "cli/row_printer.h"

#include "cli/batch_report.h"
#include "cli/batch_results.h"
#include "cli/file_support.h"
#include "cli/terminal.h"
#include "jobs/job_kinds.h"

namespace tercet {
namespace {

// Nothing can use the remaining rows, and an aborted batch would hold its snapshot for a rerun.
void discard_batch(ClusterClient& cluster, const std::string& batch_id) {
  const std::string target = get_batch_target(batch_id);
  try {
    Json batch = cluster.call_api("POST", target + "/cancel");
    wait_for_batch(cluster, batch, {});
    cluster.call_api("DELETE", target);
  } catch (const Error& error) {
    print_warning(format_text("cannot delete batch {}: {}", batch_id, error.what()));
  }
}

// Returns false if the reader has closed its pipe.
bool try_stream_rows(ClusterClient& cluster, const std::string& batch_id) {
  try {
    if (load_file_support().print_streamed_rows(cluster, batch_id)) return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) discard_batch(cluster, batch_id);
    throw;
  }
  discard_batch(cluster, batch_id);
  return false;
}

}  // namespace

void check_stdout_options(const CommandContext& context, const CLI::App& command, const ExportOptions& options) {
  check_input(!context.is_json, "--output - prints CSV on stdout, so it excludes --json; pass a directory instead");
  check_input(!options.is_distributed, "--output - excludes --distributed; pass a directory instead");
  check_input(command.count("--format") == 0 || options.format == "csv",
              "--output - prints CSV, so it excludes --format {}; pass a directory instead", options.format);
}

std::string format_run_with_rows(ClusterClient& cluster, Json batch) {
  Json& job = batch["jobs"].at(0);
  if (!job.contains("result") || !job.contains("output_bytes") || job.contains("is_output_missing"))
    return format_run(batch);
  Json document = read_first_rows(cluster, job["job_id"], batch["submit_unix_ms"]);
  if (!document.at("rows").empty()) job["result"]["rows"] = std::move(document["rows"]);
  if (document.at("is_truncated") == false) return format_run(batch);
  return format_text("{}\nThere are more than these {} rows; `tercet export {} --output -` prints all.\n",
                     format_run(batch), kMaxResultRowCount, job["job_id"].get<std::string>());
}

void run_and_print_job(CommandContext& context, const Json& manifest, const RunOptions& options) {
  const std::vector<JobSpec> jobs = parse_manifest(manifest).jobs;
  check_input(jobs.size() == 1, "--output - prints the rows of one job, but the manifest has {} jobs", jobs.size());
  const bool has_parts = jobs[0].has_parts;
  // A repeat with the same --run-id must print every row again, so that job stores its output.
  const bool is_streaming = has_parts && options.batch_id.empty();
  if (has_parts) load_file_support();
  Json batch = submit_batch(context, {{"manifest", manifest}, {"is_streaming", is_streaming}}, options);
  std::ranges::for_each(options.warnings, print_warning);
  ClusterClient& cluster = context.get_cluster();
  if (is_streaming && !try_stream_rows(cluster, batch["batch_id"])) return;
  finish_batch(context, batch, {}, true);
  if (context.exit_status != 0 || is_streaming) return;
  const int64_t submit_unix_ms = batch["submit_unix_ms"];
  if (has_parts) return load_file_support().print_stored_rows(cluster, batch["jobs"][0]["job_id"], submit_unix_ms);
  const Json results = cluster.call_api("GET", format_text("{}/results?compact=1&submit_unix_ms={}",
                                                           get_batch_target(batch["batch_id"]), submit_unix_ms));
  const Json& job = results.at("jobs").at(0);
  write_to_stdout(encode_csv_result(job));
  if (const auto error = find_truncation_error(job)) {
    print_error(*error);
    context.exit_status = 1;
  }
}

}  // namespace tercet
