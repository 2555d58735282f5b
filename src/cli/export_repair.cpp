#include "cli/export_repair.h"

#include <boost/algorithm/string.hpp>
#include <ranges>

#include "base/hash.h"
#include "cli/batch_runner.h"
#include "cli/file_support.h"
#include "cli/terminal.h"

namespace tercet {
namespace {

constexpr int kMaxRepairRoundCount = 3;

// Returns the submissions that complete the exports of `job_names`.
std::vector<Json> list_repair_requests(const ExportProblems& problems, std::span<const std::string> job_names) {
  std::map<std::string, Json> requests;
  for (const std::string& name : job_names) {
    Json& request = requests[problems.repair_groups.contains(name) ? problems.repair_groups.at(name) : ""];
    request["repair_of"] = problems.batch_id;
    request["only"].push_back(name);
  }
  return std::ranges::to<std::vector>(std::views::values(requests));
}

Json submit_repair(ClusterClient& cluster, Json request, const ExportOptions& output) {
  const std::string repair_id = request["request_id"] = generate_random_id();
  request["is_streaming"] = true;
  add_export_fields(cluster, request, output);
  return cluster.call_api("PUT", get_batch_target(repair_id) + "?details=0", request);
}

}  // namespace

std::vector<Json> complete_exports(CommandContext& context, const Json& batch, const ExportOptions& output,
                                   ExportProblems& problems, RepairScope scope, Clock::time_point start_time) {
  ClusterClient& cluster = context.get_cluster();
  const auto check_exports = [&] {
    ExportProblems current = load_file_support().check_batch_exports(
        cluster,
        {batch["batch_id"], batch["submit_unix_ms"], problems.verified_job_names, get_seconds_since(start_time)},
        output);
    current.stale_job_ids = std::move(problems.stale_job_ids);
    current.lock_errors = std::move(problems.lock_errors);
    current.expired_job_names = std::move(problems.expired_job_names);
    // A later export may replace one that this command has found complete.
    if (problems.incomplete_job_names.empty() && problems.publication_errors.empty())
      current.replacement_messages = std::move(problems.replacement_messages);
    problems = std::move(current);
  };
  if (problems.batch_id.empty()) return {};  // No job has an export.
  if (scope == RepairScope::kLostParts || problems.incomplete_job_names.empty()) check_exports();
  std::vector<Json> repairs;
  std::set<std::string> failed_job_names;
  for (int count = 0; count < kMaxRepairRoundCount && problems.lock_errors.empty(); ++count) {
    std::vector<std::string> job_names = problems.incomplete_job_names;
    std::erase_if(job_names, [&](const std::string& name) {
      return failed_job_names.contains(name) ||
             (scope == RepairScope::kLostParts && !problems.repairable_job_names.contains(name));
    });
    if (job_names.empty()) break;
    ExportOptions repair_output = output;
    repair_output.original_ids = problems.original_ids;
    for (const Json& request : list_repair_requests(problems, job_names)) {
      try {
        repairs.push_back(submit_repair(cluster, request, repair_output));
      } catch (const Error& error) {
        const bool is_expired = error.get_code() == ErrorCode::kConflict;
        if (scope == RepairScope::kAllParts && !is_expired) throw;
        // The leader's remedy, which follows the cause, would select no successful job.
        const std::string_view message = error.what();
        print_warning(format_text("cannot start a repair: {}", message.substr(0, message.find("; `"))));
        const auto names = request["only"].get<std::vector<std::string>>();
        failed_job_names.insert_range(names);
        if (is_expired) problems.expired_job_names.insert_range(names);
        continue;
      }
      Json& repair = repairs.back();
      if (!context.is_json) print_diagnostic("Running batch " + repair["batch_id"].get<std::string>());
      const ExportProblems remaining = wait_for_batch(cluster, repair, repair_output);
      problems.verified_job_names.insert_range(remaining.verified_job_names);
      problems.lock_errors.append_range(remaining.lock_errors);
      for (const Json& job : repair["jobs"]) {
        if (job["state"] == "succeeded" || job["state"] == "committed") continue;
        failed_job_names.insert(job["name"].get<std::string>());
        if (const Json error = job.value("error", Json()); error.is_string())
          print_warning("the repair did not succeed: " + error.get<std::string>());
      }
    }
    check_exports();
  }
  return repairs;
}

std::vector<std::string> list_export_errors(const ExportProblems& problems, const ExportOptions& output) {
  const std::string command =
      format_text("tercet batch repair {} {}", problems.batch_id, format_output_options(output));
  std::vector<std::string> errors;
  std::vector<std::string> expired_names;
  for (const std::string& name : problems.incomplete_job_names) {
    if (problems.expired_job_names.contains(name)) {
      expired_names.push_back(quote_argument(name));
      continue;
    }
    errors.push_back(
        format_text("job \"{}\" succeeded earlier, but {} does not hold its whole export in this format; "
                    "`{}` computes the missing parts",
                    name, (output.output_directory / name).string(), command));
  }
  if (!expired_names.empty()) {
    errors.push_back(
        format_text("the exports of {} are incomplete, and their snapshot no longer exists; "
                    "`tercet batch rerun {} --only {} --current-data {}` exports a new snapshot",
                    boost::join(expired_names, ", "), problems.batch_id, boost::join(expired_names, " --only "),
                    format_output_options(output)));
  }
  for (const std::string& error : problems.publication_errors)
    errors.push_back(format_text("{}; `{}` completes it", error, command));
  return errors;
}

void inherit_output_options(ClusterClient& cluster, const CLI::App& command, const Json& batch, ExportOptions& output) {
  if (output.output_directory.empty() || batch["is_streaming"] == false) return;
  // Any token may rerun a batch.
  const PublishedOptions published = load_file_support().read_published_options(
      cluster, batch, output.output_directory, /*is_rerun=*/command.get_name() == "rerun");
  const auto inherit_option = [&](const char* name, const std::set<std::string>& values, std::string& value) {
    if (command.count(name) > 0 || values.empty()) return;
    check_input(values.size() == 1, "the exports in {} differ in {}: {}; pass that option",
                output.output_directory.string(), name, boost::join(values, ", "));
    value = *values.begin();
  };
  inherit_option("--format", published.formats, output.format);
  inherit_option("--addresses", published.addresses, output.addresses);
  output.is_distributed |= published.has_machine_parts;
}

std::string format_output_options(const ExportOptions& output) {
  if (output.output_directory.empty()) return "";
  return format_text("--output {} --format {}{}{}", quote_argument(output.output_directory), output.format,
                     output.format == "parquet" ? " --addresses " + output.addresses : "",
                     output.is_distributed ? " --distributed" : "");
}

std::string quote_argument(const std::string& text) {
  if (boost::all(text, boost::is_alnum() || boost::is_any_of("_-./:="))) return text;
  return '\'' + boost::replace_all_copy(text, "'", R"('\'')") + '\'';
}

}  // namespace tercet
