// `tercet batch` and `tercet job`: submitted work.
#include <boost/algorithm/string/join.hpp>

#include "cli/batch_report.h"
#include "cli/batch_results.h"
#include "cli/batch_runner.h"
#include "cli/export_repair.h"
#include "cli/file_support.h"
#include "cli/terminal.h"
#include "rpc/http.h"

namespace tercet {
namespace {

using IdAction = std::function<void(const std::string& id)>;

CLI::App& add_id_command(CLI::App& parent, const std::string& name, const std::string& description, IdAction action) {
  const auto id = std::make_shared<std::string>();
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_option(parent.get_name() + "_id", *id, "The " + parent.get_name() + "'s ID")->required();
  command->callback([id, action] { action(*id); });
  return *command;
}

// Returns a query that names the batch that now has `batch_id`, so that a retry spares a later batch with that ID.
std::string get_instance_query(CommandContext& context, const std::string& batch_id) {
  const Json batches =
      context.get_cluster().call_api("GET", "/v1/batches?batch_id=" + encode_url_component(batch_id)).at("batches");
  return format_text("?submit_unix_ms={}", batches.empty() ? 0 : batches[0].at("submit_unix_ms").get<int64_t>());
}

// A leader with a memory cap divides a long listing into pages.
Json fetch_batches(CommandContext& context, size_t limit) {
  Json batches = Json::array();
  for (std::string page_query = "&check_exports=1"; batches.size() < limit;) {
    Json page = context.get_cluster().call_api(
        "GET", format_text("/v1/batches?limit={}{}", limit - batches.size(), page_query));
    for (Json& batch : page.at("batches")) batches.push_back(std::move(batch));
    if (!page.contains("next_cursor")) break;
    page_query = "&cursor=" + encode_url_component(page["next_cursor"].get<std::string>());
  }
  return batches;
}

void list_batches(CommandContext& context, size_t limit) {
  const Json response = {{"batches", fetch_batches(context, limit)}};
  std::vector<std::vector<std::string>> rows = {{"BATCH", "SUBMITTED", "SECONDS", "JOBS"}};
  for (const Json& batch : response["batches"]) {
    std::vector<std::string> counts;
    const int stalled_count = batch.value("stalled_job_count", 0);
    for (const auto& [state, value] : batch["state_counts"].items()) {
      const int count = value.get<int>() - (state == "running" ? stalled_count : 0);
      if (count > 0) counts.push_back(format_text("{} {}", count, state));
    }
    if (stalled_count > 0) counts.push_back(format_text("{} stalled", stalled_count));
    for (const std::string problem : {"unconfirmed", "incomplete"}) {
      if (const int count = batch.value(problem + "_job_count", 0))
        counts.push_back(format_text("{} with an {} export", count, problem));
    }
    rows.push_back({batch["batch_id"], format_unix_time(batch["submit_unix_ms"]),
                    format_text("{:.1f}", batch["elapsed_seconds"].get<double>()), boost::join(counts, ", ")});
  }
  context.print_result(response, format_table(rows));
}

void add_show_command(CLI::App& batch, CommandContext& context) {
  const auto is_filtered = std::make_shared<bool>();
  const auto show_batch = [&context, is_filtered](const std::string& id) {
    Json document = context.get_cluster().call_api("GET", get_batch_target(id));
    if (*is_filtered) {
      std::erase_if(document["jobs"].get_ref<Json::array_t&>(), [](const Json& job) {
        return job["state"] == "running" ||
               (job["state"] == "succeeded" && !job.contains("lost_parts") && !find_publication_error(job));
      });
    }
    for (const std::string& warning : list_batch_warnings(document)) print_warning(warning);
    context.print_result(document, format_batch(document, *is_filtered));
  };
  add_id_command(batch, "show", "Show a batch's jobs, with the results so far", show_batch)
      .add_flag("--failed", *is_filtered, "Show only the jobs that did not succeed, or whose export needs a repair");
}

void add_results_command(CLI::App& batch, CommandContext& context) {
  const auto options = std::make_shared<ResultOptions>();
  CLI::App& command =
      add_id_command(batch, "results", "Write a batch's results as one table",
                     [&context, options](const std::string& id) { write_batch_results(context, id, *options); });
  command.add_option("--format", options->format, "By default csv, or json with --json")
      ->check(CLI::IsMember({"csv", "json", "parquet"}));
  command.add_option("--output", options->output_path, "The file; by default -, which is stdout")->type_name("FILE|-");
}

Json read_batch(CommandContext& context, const std::string& id) {
  return context.get_cluster().call_api("GET", get_batch_target(id) + "?details=0");
}

// Returns what the rerun `request` leaves as the batch `original` wrote it, though a user may expect it to be replaced.
std::vector<std::string> list_rerun_warnings(const Json& original, const Json& request, const ExportOptions& output) {
  const auto is_selected = [&](const Json& job) {
    if (request.contains("only")) return std::ranges::contains(request["only"], job["name"]);
    return request["all"] == true || job["state"] != "succeeded" || find_publication_error(job);
  };
  const std::string id = original["batch_id"];
  std::vector<std::string> warnings;
  if (original["is_streaming"] == true && output.output_directory.empty()) {
    warnings.push_back(
        format_text("batch {} ran with --output; without that option, this rerun replaces none of its exports", id));
  }
  if (request["current_data"] == true && !request.contains("only") &&
      !std::ranges::all_of(original["jobs"], is_selected)) {
    warnings.push_back(format_text(
        "without --all, the successful jobs of batch {} keep the results and exports of its earlier snapshot", id));
  }
  return warnings;
}

void add_rerun_command(CLI::App& batch, CommandContext& context) {
  struct Arguments {
    RunOptions options;
    std::vector<std::string> job_names;
    bool has_all_jobs = false;
    bool reads_current_data = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto rerun_batch = [&context, &batch, arguments](const std::string& id) {
    Json request = {
        {"rerun_of", id}, {"all", arguments->has_all_jobs}, {"current_data", arguments->reads_current_data}};
    if (!arguments->job_names.empty()) request["only"] = arguments->job_names;
    const Json original = read_batch(context, id);
    RunOptions& options = arguments->options;
    inherit_output_options(context.get_cluster(), *batch.get_subcommand("rerun"), original, options.output);
    options.warnings = list_rerun_warnings(original, request, options.output);
    run_batch(context, std::move(request), options);
  };
  CLI::App& command =
      add_id_command(batch, "rerun", "Run a batch's unsuccessful jobs again, on the same snapshot", rerun_batch);
  command.add_option("--only", arguments->job_names, "Run this job instead, whatever its outcome; can be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_flag("--all", arguments->has_all_jobs, "Run every job")->excludes("--only");
  command.add_flag("--current-data", arguments->reads_current_data, "Read a new snapshot");
  add_run_options(command, arguments->options);
}

void repair_batch(CommandContext& context, const CLI::App& command, const std::string& id, ExportOptions output) {
  const Clock::time_point start_time = Clock::now();
  const FileSupport& files = load_file_support();
  const Json batch = read_batch(context, id);
  check_input(batch["is_finished"] == true, "batch \"{}\" is still running", id);
  inherit_output_options(context.get_cluster(), command, batch, output);
  files.validate_output_format(output.format);
  ExportProblems problems = files.export_batch(context.get_cluster(), id, output);
  const std::vector<Json> repairs =
      complete_exports(context, batch, output, problems, RepairScope::kAllParts, start_time);
  std::ranges::for_each(problems.replacement_messages, print_warning);
  if (!problems.lock_errors.empty()) throw Error(ErrorCode::kConflict, boost::join(problems.lock_errors, "\n"));
  const std::vector<std::string> errors = list_export_errors(problems, output);
  std::ranges::for_each(errors, print_error);
  Json report = repairs.empty() ? read_batch(context, id) : repairs.back();
  std::string text = repairs.empty() && errors.empty() ? "No exported part is missing\n" : "";
  for (const Json& repair : repairs) text += format_run(repair);
  if (!errors.empty()) {
    report["output_errors"] = errors;
    context.exit_status = 1;
    for (const Json& repair : repairs)
      context.exit_status = std::max(context.exit_status, get_exit_status(repair["jobs"]));
  }
  context.print_result(report, text);
}

void add_repair_command(CLI::App& batch, CommandContext& context) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = add_id_command(batch, "repair", "Compute the parts that are missing from a batch's exports",
                                     [&context, &batch, options](const std::string& id) {
                                       repair_batch(context, *batch.get_subcommand("repair"), id, *options);
                                     });
  add_output_options(command, *options);
  command.get_option("--output")->required();
}

void add_batch_commands(CLI::App& app, CommandContext& context) {
  CLI::App& batch = *app.add_subcommand("batch", "List, show, reattach to, cancel, rerun, repair or delete batches")
                         ->require_subcommand(1);
  const auto limit = std::make_shared<size_t>(20);
  CLI::App* list = batch.add_subcommand("list", "List the newest batches");
  list->add_option("--limit", *limit, "Number of batches")->capture_default_str();
  list->callback([&context, limit] { list_batches(context, *limit); });

  const auto call_and_print = [&context](std::string_view method, std::string_view suffix) {
    return [=, &context](const std::string& id) {
      const Json document = context.get_cluster().call_api(
          method, format_text("{}{}{}", get_batch_target(id), suffix, get_instance_query(context, id)));
      context.print_result(document, document.empty() ? "" : format_batch(document));
    };
  };
  add_show_command(batch, context);
  add_results_command(batch, context);
  add_id_command(batch, "cancel", "Abort a batch's unfinished jobs", call_and_print("POST", "/cancel"));
  add_id_command(batch, "delete", "Delete a finished batch's results and stored output", call_and_print("DELETE", ""));

  const auto options = std::make_shared<ExportOptions>();
  const auto wait_for_batch = [&context, &batch, options](const std::string& id) {
    Json document = read_batch(context, id);
    inherit_output_options(context.get_cluster(), *batch.get_subcommand("wait"), document, *options);
    document["is_replayed"] = document["is_finished"];
    if (document["is_finished"] == false && document["is_streaming"] == true && options->output_directory.empty()) {
      print_warning(
          format_text("batch {0} ends only while a client exports it; if that client has stopped, run `tercet batch "
                      "wait {0} --output DIR`",
                      id));
    }
    follow_batch(context, std::move(document), *options);
  };
  add_output_options(add_id_command(batch, "wait", "Reattach to a batch and wait for it", wait_for_batch), *options);
  add_rerun_command(batch, context);
  add_repair_command(batch, context);
}

void add_job_commands(CLI::App& app, CommandContext& context) {
  CLI::App& job = *app.add_subcommand("job", "Show or cancel one job, or delete its output")->require_subcommand(1);
  const auto call_and_print = [&context](std::string_view method, std::string_view suffix) {
    return [=, &context](const std::string& id) {
      const std::string target = "/v1/jobs/" + encode_url_component(id);
      Json document = context.get_cluster().call_api("GET", target);
      if (method != "GET") {
        const std::string job_id = document.at("job_id");
        const std::string query = get_instance_query(context, job_id.substr(0, job_id.rfind('.')));
        document = context.get_cluster().call_api(method, format_text("{}{}{}", target, suffix, query));
      }
      context.print_result(document, document.empty() ? "" : format_job(document));
    };
  };
  add_id_command(job, "show", "Show a job's result and rounds", call_and_print("GET", ""));
  add_id_command(job, "cancel", "Abort a job", call_and_print("POST", "/cancel"));
  add_id_command(job, "delete-output", "Delete a job's stored output", call_and_print("DELETE", "/output"));
}

const CommandRegistration kBatchRegistration(62, add_batch_commands);
const CommandRegistration kJobRegistration(63, add_job_commands);

}  // namespace
}  // namespace tercet
