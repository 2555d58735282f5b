#include "cli/batch_runner.h"

#include <unistd.h>

#include <atomic>
#include <boost/algorithm/string/join.hpp>
#include <future>

#include "base/directory.h"
#include "base/file_system_id.h"
#include "base/hash.h"
#include "cli/batch_report.h"
#include "cli/export_repair.h"
#include "cli/file_support.h"
#include "cli/output_path.h"
#include "cli/row_printer.h"
#include "cli/terminal.h"
#include "client/export/service.h"
#include "formats/export_layout.h"
#include "formats/objects/object_client.h"
#include "jobs/job_kinds.h"
#include "rpc/http.h"

namespace tercet {
namespace {

// With the default response timeout of 3 s, a paused leader is noticed soon.
constexpr int kWaitMilliseconds = 500;
// Without a terminal, progress lines are a tenth of the elapsed time apart, within these bounds.
constexpr double kMinLogIntervalSeconds = 5;
constexpr double kMaxLogIntervalSeconds = 60;

bool is_running(const Json& job) { return job["state"] == "running"; }

// Reports on stderr: to a terminal a status line and each job as it ends, and to a log a periodic line.
class BatchProgress {
 public:
  void show_batch(const Json& batch) {
    const Json& jobs = batch["jobs"];
    is_reported_.resize(jobs.size());
    for (size_t index = 0; index < jobs.size(); ++index) {
      if (is_running(jobs[index]) || is_reported_[index]) continue;
      is_reported_[index] = true;
      ++ended_count_;
      if (isatty(STDERR_FILENO) == 0) continue;
      line_.erase_line();
      print_diagnostic(jobs[index]["state"].get<std::string>() + ' ' + jobs[index]["name"].get<std::string>());
    }
    const double elapsed_seconds = batch["elapsed_seconds"];
    const Json& remaining_seconds = batch["remaining_seconds"];
    std::string text = format_text(
        "{:.0f} s: {} of {} jobs ended, {} records exported, {:.0f}% done, {} left", elapsed_seconds, ended_count_,
        jobs.size(), exported_record_count.load(), 100 * batch["progress"].get<double>(),
        remaining_seconds.is_null() ? "unknown time" : format_text("about {:.0f} s", remaining_seconds.get<double>()));
    if (const double seconds = jobs.empty() ? 0 : jobs[0].value("queued_seconds", 0.0); seconds > 0)
      text += format_text(", {:.0f} s queued for the queries' share of the cluster", seconds);
    line_.show_text(text);
    const double interval_seconds = std::clamp(elapsed_seconds / 10, kMinLogIntervalSeconds, kMaxLogIntervalSeconds);
    if (isatty(STDERR_FILENO) != 0 || get_seconds_since(log_time_) < interval_seconds) return;
    log_time_ = Clock::now();
    print_diagnostic(text);
  }

  std::atomic<uint64_t> exported_record_count = 0;

 private:
  ProgressLine line_;
  Clock::time_point log_time_ = Clock::now();
  size_t ended_count_ = 0;
  std::vector<bool> is_reported_;
};

// Tells the leader what the batch's incremental sorts can keep.
void add_previous_exports(ClusterClient& cluster, Json& request, const ExportOptions& output) {
  std::vector<std::string> job_names;
  if (request.contains("manifest")) {
    for (const JobSpec& job : parse_manifest(request["manifest"]).jobs) {
      if (job.is_incremental && job.has_parts) job_names.push_back(job.name);
    }
    if (job_names.empty()) return;
  } else if (is_object_url(output.output_directory)) {
    const std::string prefix = output.output_directory / "";
    for (const ObjectInfo& object : get_object_client().list_objects(prefix, SIZE_MAX)) {
      const Path name = object.url.substr(prefix.size());
      if (name.has_parent_path() && name == *name.begin() / kExportManifestName)
        job_names.push_back(name.parent_path());
    }
  } else {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(output.output_directory, ignored))
      job_names.push_back(entry.path().filename());
  }
  request["previous_exports"] = load_file_support().describe_previous_exports(cluster, job_names, output);
}

// Returns 0 if it is unknown. One exporter stands for all machines.
uint64_t find_export_file_system(ClusterClient& cluster, const ExportOptions& output) {
  if (!output.is_distributed)
    return is_object_url(output.output_directory) ? 0 : read_file_system_id(output.output_directory);
  constexpr size_t kMaxPingCount = 3;
  constexpr Duration kPingTimeout = 500ms;
  const Json exporters = list_exporters(cluster);
  for (size_t index = 0; index < std::min(kMaxPingCount, exporters.size()); ++index) {
    try {
      return cluster.get_rpc_client()
          .call_method(exporters[index].at("address"), PingExporterRequest{}, {kPingTimeout})
          .file_system_id;
    } catch (const Error& error) {
      if (!is_exporter_unavailable(error)) throw;
    }
  }
  return 0;
}

// Returns why the output of successful jobs is not where the command was to put it.
std::vector<std::string> list_output_errors(const Json& batch, const ExportProblems& problems,
                                            const ExportOptions& output) {
  const std::string batch_id = batch["batch_id"];
  std::vector<std::string> errors;
  for (const Json& job : batch["jobs"]) {
    if (const auto error = find_verification_error(job)) errors.push_back(*error);
    // With a directory, `problems` tells what it holds.
    if (const auto error = find_publication_error(job); error && output.output_directory.empty())
      errors.push_back(*error);
    if (batch["is_replayed"] == false || !job.contains("is_output_missing")) continue;
    errors.push_back(
        format_text("job \"{}\" succeeded earlier, but its stored output no longer exists; "
                    "`tercet batch rerun {} --only {}` computes it again",
                    job["name"].get<std::string>(), batch_id, quote_argument(job["name"].get<std::string>())));
  }
  errors.append_range(list_export_errors(problems, output));
  errors.append_range(problems.replacement_messages);
  return errors;
}

}  // namespace

void add_output_options(CLI::App& command, ExportOptions& options) {
  CLI::Option* output =
      command
          .add_option("--output", options.output_directory, "Write each sort to DIR/JOB_NAME/ instead of storing it")
          ->type_name("DIR|s3://BUCKET/PREFIX");
  command.add_option("--format", options.format, "parquet, csv or raw")->capture_default_str()->needs(output);
  add_addresses_option(command, options.addresses);
  command.add_flag("--distributed", options.is_distributed, "Encode each part on the machine that holds it")
      ->needs(output);
}

void add_run_options(CLI::App& command, RunOptions& options) {
  add_output_options(command, options.output);
  command.add_option("--run-id", options.batch_id, "The batch's ID; repeating a command with it reattaches");
  command.add_flag("--no-wait", options.is_detached, "Submit, print the batch's ID and return")->excludes("--output");
}

void add_export_fields(ClusterClient& cluster, Json& request, const ExportOptions& output) {
  request["export_file_system_id"] = find_export_file_system(cluster, output);
  add_previous_exports(cluster, request, output);
}

std::string generate_invocation_id() {
  constexpr const char* kVariableName = "TERCET_INVOCATION_ID";
  const std::string prefix = format_text("{}:", getpid());
  const char* value = std::getenv(kVariableName);
  if (value != nullptr && std::string_view(value).starts_with(prefix)) return value + prefix.size();
  std::string id = generate_random_id();
  if (setenv(kVariableName, (prefix + id).c_str(), 1) != 0) throw std::bad_alloc();
  return id;
}

std::string get_batch_target(const std::string& batch_id) { return "/v1/batches/" + encode_url_component(batch_id); }

ExportProblems wait_for_batch(ClusterClient& cluster, Json& batch, ExportOptions output) {
  const std::string batch_id = batch["batch_id"];
  BatchProgress progress;
  output.report_progress = [&](uint64_t record_count) { progress.exported_record_count = record_count; };
  std::shared_future<ExportProblems> exporter;
  if (!output.output_directory.empty()) {
    check_input(batch["is_streaming"] == true, "batch {} stores its output; use `tercet export`", batch_id);
    exporter = std::async(std::launch::async, load_file_support().export_batch, std::ref(cluster), batch_id, output);
  }
  while (batch["is_finished"] == false) {
    progress.show_batch(batch);
    if (exporter.valid() && exporter.wait_for(0s) == std::future_status::ready && !exporter.get().lock_errors.empty())
      break;
    batch = cluster.call_api("GET", format_text("{}?details=0&wait_ms={}&submit_unix_ms={}", get_batch_target(batch_id),
                                                kWaitMilliseconds, batch["submit_unix_ms"].get<int64_t>()));
  }
  return exporter.valid() ? exporter.get() : ExportProblems();
}

Json submit_batch(CommandContext& context, Json request, const RunOptions& options) {
  const std::string request_id = generate_invocation_id();
  request["request_id"] = request_id;
  const std::string target = get_batch_target(options.batch_id.empty() ? request_id : options.batch_id);
  const int wait_milliseconds = options.is_detached || request.at("is_streaming") == true ? 0 : kWaitMilliseconds;
  return context.get_cluster().call_api("PUT", format_text("{}?details=0&wait_ms={}", target, wait_milliseconds),
                                        request);
}

void run_batch(CommandContext& context, Json request, RunOptions options) {
  const bool is_streaming = !options.output.output_directory.empty();
  const bool has_export =
      is_streaming && (!request.contains("manifest") ||
                       std::ranges::any_of(parse_manifest(request["manifest"]).jobs, &JobSpec::has_parts));
  if (has_export && options.output.format != ExportOptions().format) {
    load_file_support().validate_output_format(options.output.format);
  }
  if (is_streaming && !has_export)
    options.warnings.emplace_back(
        "--output writes nothing, since no job has rows to export; `tercet batch results` writes the results");
  if (const Path& directory = options.output.output_directory; is_object_url(directory)) {
    load_file_support();
    get_object_client().list_objects(directory / "", 1);  // Checks the credentials and the bucket.
  } else if (is_streaming && !options.output.is_distributed) {
    create_directories_durably(directory);
  }
  // Fails before a batch exists that nothing could export.
  if (has_export) add_export_fields(context.get_cluster(), request, options.output);
  request["is_streaming"] = is_streaming;
  Json batch = submit_batch(context, std::move(request), options);
  const std::string batch_id = batch["batch_id"];
  // The cluster works while the libraries load. The repeated command line reattaches to the batch.
  if (has_export) load_file_support();
  for (const std::string& warning : options.warnings) print_warning(warning);
  if (options.is_detached) return context.print_result(batch, batch_id + '\n');
  if (batch["is_finished"] == false && !context.is_json) print_diagnostic("Running batch " + batch_id);
  follow_batch(context, std::move(batch), has_export ? options.output : ExportOptions(),
               options.prints_rows && !is_streaming);
}

void finish_batch(CommandContext& context, Json& batch, const ExportOptions& output, bool prints_job_errors) {
  const Clock::time_point start_time = Clock::now();
  ExportProblems problems = wait_for_batch(context.get_cluster(), batch, output);
  const bool has_repair =
      !output.output_directory.empty() && problems.lock_errors.empty() &&
      !complete_exports(context, batch, output, problems, RepairScope::kLostParts, start_time).empty();
  const auto is_unconfirmed = [](const Json& job) { return find_publication_error(job).has_value(); };
  // A running batch was read without its reports, and this client may have confirmed a publication since it read them.
  if (!problems.lock_errors.empty() || has_repair ||
      (!output.output_directory.empty() && std::ranges::any_of(batch["jobs"], is_unconfirmed))) {
    batch["jobs"] =
        context.get_cluster().call_api("GET", format_text("{}?submit_unix_ms={}", get_batch_target(batch["batch_id"]),
                                                          batch["submit_unix_ms"].get<int64_t>()))["jobs"];
  }
  std::vector<std::string> job_errors;
  for (const Json& job : batch["jobs"]) {
    if (const Json error = job.value("error", Json()); error.is_string()) job_errors.push_back(error);
  }
  for (const std::string& warning : list_batch_warnings(batch, format_output_options(output))) print_warning(warning);
  for (const auto& [name, job_id] : problems.stale_job_ids) {
    print_warning(
        format_text("{} holds the export of another job, {}", (output.output_directory / name).string(), job_id));
  }
  const std::vector<std::string> output_errors = list_output_errors(batch, problems, output);
  if (!problems.lock_errors.empty()) {
    // The batch has no final report, so this error carries the others.
    std::vector<std::string> errors = problems.lock_errors;
    errors.append_range(job_errors);
    errors.append_range(output_errors);
    throw Error(ErrorCode::kConflict, boost::join(errors, "\n"));
  }
  if (prints_job_errors) std::ranges::for_each(job_errors, print_error);
  std::ranges::for_each(output_errors, print_error);
  context.exit_status = std::max(get_exit_status(batch["jobs"]), output_errors.empty() ? 0 : 1);
  if (!output_errors.empty()) batch["output_errors"] = output_errors;
}

void follow_batch(CommandContext& context, Json batch, const ExportOptions& output, bool prints_rows) {
  finish_batch(context, batch, output, context.is_json);
  context.print_result(batch, context.is_json ? ""
                              : prints_rows   ? format_run_with_rows(context.get_cluster(), batch)
                                              : format_run(batch));
}

}  // namespace tercet
