// tercet summary list|clear.

#include "base/units.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "rpc/http.h"

namespace tercet {
namespace {

void list_summaries(CommandContext& context) {
  const Json document = context.get_cluster().call_api("GET", "/v1/summaries");
  std::vector<std::vector<std::string>> rows = {
      {"DATASET", "JOB", "KIND", "FIRST DAY", "LAST DAY", "SUMMARIES", "SIZE"}};
  for (const Json& job : document.at("summaries")) {
    rows.push_back({job.at("dataset"), job.at("job"), job.at("kind"), job.at("first_day"), job.at("last_day"),
                    format_json(job.at("summary_count")), format_byte_size(job.at("size_bytes"))});
  }
  context.print_result(
      document, format_text("{}\n{} summaries of {}, which take {} with their copies\n", format_table(rows),
                            format_json(document.at("summary_count")), format_byte_size(document.at("size_bytes")),
                            format_byte_size(document.at("stored_bytes"))));
}

void clear_summaries(CommandContext& context, const std::optional<std::string>& dataset) {
  check_input(!dataset || !dataset->empty(), "the dataset name is empty");
  const Json document = context.get_cluster().call_api(
      "DELETE", dataset ? "/v1/summaries/" + encode_url_component(*dataset) : "/v1/summaries");
  context.print_result(
      document, format_text("Deleted {} summaries, which took {}\n", format_json(document.at("deleted_summary_count")),
                            format_byte_size(document.at("deleted_bytes"))));
}

void add_summary_commands(CLI::App& app, CommandContext& context) {
  CLI::App* summary =
      app.add_subcommand("summary", "List and delete the work that incremental jobs have kept")->require_subcommand(1);
  summary->add_subcommand("list", "List each job's summaries and their size")->callback([&] {
    list_summaries(context);
  });
  CLI::App* clear = summary->add_subcommand("clear", "Delete summaries, but no exports");
  const CLI::Option* dataset = clear->add_option("dataset", "The dataset; by default all");
  clear->callback([&context, dataset] {
    clear_summaries(context, dataset->empty() ? std::nullopt : std::optional(dataset->as<std::string>()));
  });
}

const CommandRegistration kRegistration(37, add_summary_commands);

}  // namespace
}  // namespace tercet
