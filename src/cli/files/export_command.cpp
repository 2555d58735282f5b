// `tercet export` and `tercet exporter`.
#include "base/units.h"
#include "cli/command.h"
#include "cli/files/job_rows.h"
#include "cli/output_path.h"
#include "cli/row_printer.h"
#include "cli/terminal.h"
#include "client/export/service.h"
#include "client/exporter.h"

namespace tercet {
namespace {

void run_export(CommandContext& context, const std::string& job_id, ExportOptions options) {
  ProgressLine progress;
  options.report_progress = [&](uint64_t record_count) {
    progress.show_text(format_text("exported {} records", record_count));
  };
  const Json manifest = export_job(context.get_cluster(), job_id, options);
  progress.erase_line();
  double size = 0;
  for (const Json& part : manifest.at("parts")) size += part.at("size_bytes").get<double>();
  context.print_result(
      manifest, format_text("Exported {} records in {} parts ({}) to {}\n", manifest.at("record_count").get<uint64_t>(),
                            manifest.at("parts").size(), format_byte_size(size),
                            escape_control_characters(options.output_directory.string())));
}

void add_export_commands(CLI::App& app, CommandContext& context) {
  const auto job_id = std::make_shared<std::string>();
  const auto options = std::make_shared<ExportOptions>();
  CLI::App* command = app.add_subcommand("export", "Write a finished job's stored output to files or stdout");
  command->add_option("job_id", *job_id, "The job's ID")->required();
  command
      ->add_option("--output", options->output_directory,
                   "Directory for the parts and _manifest.json, or - for CSV on stdout")
      ->type_name("DIR|s3://BUCKET/PREFIX|-")
      ->required();
  command->add_option("--format", options->format, "parquet, csv or raw")->capture_default_str();
  add_addresses_option(*command, options->addresses);
  command->add_flag("--distributed", options->is_distributed, "Encode each part on the machine that holds it");
  command->callback([&context, command, job_id, options] {
    if (options->output_directory != kStdoutPath) return run_export(context, *job_id, *options);
    check_stdout_options(context, *command, *options);
    print_stored_rows(context.get_cluster(), *job_id, std::nullopt);
  });

  const auto config_path = std::make_shared<Path>();
  command = app.add_subcommand("exporter", "Serve one machine's share of distributed exports");
  command->add_option("config", *config_path, "The process's configuration file")->required();
  command->callback([config_path] { run_exporter(*config_path); });
}

const CommandRegistration kRegistration(60, add_export_commands);

}  // namespace
}  // namespace tercet
