// `tercet batch` and `tercet job`: submitted work.
#include <boost/algorithm/string/join.hpp>

#include "base/hash.h"
#include "cli/batch_report.h"
#include "cli/batch_results.h"
#include "cli/batch_runner.h"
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

void add_rerun_command(CLI::App& batch, CommandContext& context) {
  struct Arguments {
    RunOptions options;
    std::vector<std::string> job_names;
    bool has_all_jobs = false;
    bool reads_current_data = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto rerun_batch = [&context, arguments](const std::string& id) {
    Json request = {
        {"rerun_of", id}, {"all", arguments->has_all_jobs}, {"current_data", arguments->reads_current_data}};
    if (!arguments->job_names.empty()) request["only"] = arguments->job_names;
    run_batch(context, std::move(request), arguments->options);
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

void add_repair_command(CLI::App& batch, CommandContext& context) {
  const auto options = std::make_shared<RunOptions>();
  const auto repair_batch = [&context, options](const std::string& id) {
    const FileSupport& files = load_file_support();
    const auto read_batch = [&] { return context.get_cluster().call_api("GET", get_batch_target(id) + "?details=0"); };
    check_input(read_batch()["is_finished"] == true, "batch \"{}\" is still running", id);
    std::vector<Json> requests;
    bool has_error = false;
    std::vector<std::string> batch_ids = {id};
    for (size_t index = 0; index < batch_ids.size(); ++index) {
      const std::string batch_id = batch_ids[index];
      ExportProblems problems;
      try {
        problems = files.export_batch(context.get_cluster(), batch_id, options->output);
      } catch (const Error& error) {
        if (index == 0 || error.get_code() != ErrorCode::kNotFound) throw;
        problems.publication_errors.push_back(
            format_text("cannot verify the exports of repair \"{}\": {}", batch_id, error.what()));
      }
      if (!problems.incomplete_job_names.empty()) {
        if (requests.empty()) {
          requests = list_repair_requests(problems, problems.incomplete_job_names);
        } else {
          problems.publication_errors.push_back(format_text(
              "the exports of repair \"{0}\" lack parts too; `tercet batch repair {0} --output DIR` completes them",
              batch_id));
        }
      }
      for (const std::string& message : problems.replacement_messages) print_warning(message);
      for (const std::string& message : problems.publication_errors) print_error(message);
      has_error = has_error || !problems.publication_errors.empty();
      for (const std::string& repair_id : problems.repair_batch_ids) {
        if (!std::ranges::contains(batch_ids, repair_id)) batch_ids.push_back(repair_id);
      }
    }
    if (requests.size() > 1) {
      // Only the last one, which has the incremental sorts, prints its report.
      requests.front()["is_streaming"] = true;
      Json repair = submit_batch(context, requests.front(), {.batch_id = generate_random_id()});
      finish_batch(context, repair, options->output, /*prints_job_errors=*/true);
      has_error = has_error || context.exit_status != 0;
    }
    if (requests.empty()) {
      context.print_result(read_batch(), has_error ? "" : "No exported part is missing\n");
    } else {
      run_batch(context, std::move(requests.back()), *options);
    }
    if (has_error) context.exit_status = std::max(context.exit_status, 1);
  };
  CLI::App& command =
      add_id_command(batch, "repair", "Compute the parts that are missing from a batch's exports", repair_batch);
  add_output_options(command, options->output);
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
  const auto wait_for_batch = [&context, options](const std::string& id) {
    Json document = context.get_cluster().call_api("GET", get_batch_target(id) + "?details=0");
    document["is_replayed"] = document["is_finished"];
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
