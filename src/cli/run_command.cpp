// `tercet run`, and one command per job kind.
#include <boost/algorithm/string.hpp>
#include <ranges>

#include "cli/batch_runner.h"
#include "cli/file_support.h"
#include "cli/interrupt_guard.h"
#include "cli/manifest_file.h"
#include "cli/output_path.h"
#include "cli/row_printer.h"
#include "cli/utf8_check.h"
#include "jobs/job_kinds.h"

namespace tercet {
namespace {

// Text that is not a number stays a string, and the planner names the field that it does not fit.
Json parse_field_value(const std::string& text, bool is_number) {
  const Json number = is_number ? Json::parse(text.starts_with('.') ? '0' + text : text, nullptr, false) : Json();
  return number.is_number() ? number : Json(text);
}

// With `has_terms`, the comma of a term such as interface(exporter_id,in_if) separates nothing.
std::vector<std::string> split_list(std::string_view list, bool has_terms) {
  std::vector<std::string> values(1);
  for (const char character : list) {
    if (character == ',' && !(has_terms && values.back().contains('(') && !values.back().contains(')'))) {
      values.emplace_back();
    } else {
      values.back() += character;
    }
  }
  return values;
}

void add_field_flag(CLI::App& command, const JobField& flag, const std::shared_ptr<Json>& job) {
  std::string option_names = "--" + boost::replace_all_copy(flag.name, "_", "-");
  if (flag.name.contains('_')) option_names += ",--" + flag.name;
  const bool is_number = flag.type == JobFieldType::kNumber || flag.type == JobFieldType::kNumberList;
  if (flag.type == JobFieldType::kBoolean) {
    command.add_flag_callback(option_names, [job, flag] { (*job)[flag.name] = true; }, flag.description);
  } else if (flag.type == JobFieldType::kText || flag.type == JobFieldType::kNumber) {
    const auto set_value = [=](const std::string& text) { (*job)[flag.name] = parse_field_value(text, is_number); };
    command.add_option_function<std::string>(option_names, set_value, flag.description)
        ->type_name(is_number ? "NUMBER" : "TEXT");
  } else if (flag.type == JobFieldType::kObject) {
    const auto set_members = [=](const std::string& text) {
      Json& object = (*job)[flag.name] = Json::object();
      for (const std::string& member : split_list(text, /*has_terms=*/false)) {
        const size_t offset = member.find('=');
        const std::string key = boost::trim_copy(member.substr(0, offset));
        check_input(offset != member.npos && !object.contains(key), "{}: expected KEY=VALUE with a new key, found {:?}",
                    flag.name, member);
        object[key] = boost::trim_copy(member.substr(offset + 1));
      }
    };
    command.add_option_function<std::string>(option_names, set_members, flag.description)->type_name("KEY=VALUE,...");
  } else {
    const auto set_values = [=](const std::vector<std::string>& texts) {
      // CLI11's delimiter would drop empty values.
      std::string list;
      for (const auto [index, text] : std::views::enumerate(texts)) {
        const bool is_separated = index == 0 || texts[index - 1].ends_with(',') || text.starts_with(',');
        list += is_separated ? text : ',' + text;
      }
      for (const std::string& value : split_list(list, flag.name != "values"))
        (*job)[flag.name].push_back(parse_field_value(boost::trim_copy(value), is_number));
    };
    command.add_option_function<std::vector<std::string>>(option_names, set_values, flag.description)->type_name("A,B");
  }
}

// Unlike a rerun, a manifest can print its rows.
void add_manifest_options(CLI::App& command, RunOptions& options) {
  add_run_options(command, options);
  CLI::Option* output = command.get_option("--output");
  output->type_name(output->get_type_name() + "|-")
      ->description(output->get_description() + "; - prints one job's rows as CSV");
}

void run_manifest(CommandContext& context, const CLI::App& command, const Json& manifest, const RunOptions& options) {
  for (const auto& [name, value] : manifest.items()) {
    // A prefix table's unused fields may have any encoding.
    check_input(name == "tables" || !has_invalid_utf8(value), "a job option or a --param value is not UTF-8");
  }
  if (options.output.output_directory != kStdoutPath) return run_batch(context, {{"manifest", manifest}}, options);
  check_stdout_options(context, command, options.output);
  run_and_print_job(context, manifest, options);
}

void add_job_command(CLI::App& app, CommandContext& context, const JobKind& kind) {
  const std::string name = boost::replace_all_copy(kind.name, "_", "-");
  CLI::App* command = app.add_subcommand(name, kind.description);
  command->footer(format_text("Example:\n  tercet {} {}", name, kind.example));
  const auto job = std::make_shared<Json>(Json{{"name", name}, {"kind", kind.name}});
  const auto options = std::make_shared<RunOptions>();
  command
      ->add_option_function<std::string>(
          "dataset", [job](const std::string& dataset) { (*job)["dataset"] = dataset; }, "The dataset")
      ->required();
  for (const JobField& field : kind.fields) add_field_flag(*command, field, job);
  for (const JobField& field : list_common_job_fields()) add_field_flag(*command, field, job);
  add_manifest_options(*command, *options);
  command->callback([&context, &kind, command, job, options] {
    const Path& output_path = options->output.output_directory;
    check_input(
        output_path.empty() || output_path == kStdoutPath || (kind.has_parts != nullptr && kind.has_parts(*job)),
        "--output: this job has no rows to export; `tercet batch results` writes its result to a file");
    options->prints_rows = true;
    // With a run ID, a repeated command reattaches.
    std::optional<InterruptGuard> guard;
    if (options->batch_id.empty() && !options->is_detached) guard.emplace(context, generate_invocation_id());
    run_manifest(context, *command, {{"jobs", Json::array({*job})}}, *options);
  });
}

void add_run_commands(CLI::App& app, CommandContext& context) {
  struct Arguments {
    Path manifest_path;
    std::vector<std::string> parameters;
    RunOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("run", "Run a batch and wait for it");
  command->footer(
      "Example:\n  tercet run nightly.json --param day=2026-01-05 --run-id nightly-2026-01-05 --output exports");
  command->add_option("manifest", arguments->manifest_path, "The batch's JSON file, or - for stdin")->required();
  command->add_option("--param", arguments->parameters, "Replace ${NAME} in the manifest")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  add_manifest_options(*command, arguments->options);
  command->callback([&context, command, arguments] {
    // A pipe cannot be read again by the program that has file support.
    if (!arguments->options.output.output_directory.empty() &&
        !std::filesystem::is_regular_file(arguments->manifest_path))
      load_file_support();
    RunOptions& options = arguments->options;
    const Json manifest = read_manifest_file(arguments->manifest_path, arguments->parameters, options.warnings);
    run_manifest(context, *command, manifest, options);
  });
  for (const JobKind& kind : list_job_kinds()) add_job_command(app, context, kind);
}

const CommandRegistration kRegistration(40, add_run_commands);

}  // namespace
}  // namespace tercet
