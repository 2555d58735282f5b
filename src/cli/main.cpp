#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <csignal>
#include <map>
#include <ranges>
#include <set>

#include "base/program_version.h"
#include "base/standard_descriptors.h"
#include "cli/command.h"
#include "cli/file_support.h"
#include "cli/help_examples.h"
#include "cli/output_path.h"
#include "cli/terminal.h"
#include "record/vector_target.h"

namespace tercet {
namespace {

constexpr int kUsageExitStatus = 2;

auto& get_registrations() {
  static std::multimap<int, void (*)(CLI::App&, CommandContext&)> registrations;
  return registrations;
}

int report_error(const CommandContext& context, const Error& error) {
  for (const auto line : std::views::split(std::string_view(error.what()), '\n')) {
    print_error(std::string_view(line));
  }
  const Json document = {{"error", {{"code", get_error_code_name(error.get_code())}, {"message", error.what()}}}};
  if (context.is_json) std::puts(format_json(document, 1).c_str());
  return error.get_code() == ErrorCode::kInvalidInput ? kUsageExitStatus : 1;
}

// CLI11 would take the argument after `--batch-id=` as its value.
void reject_empty_assignments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(std::string(argument.substr(0, argument.size() - 1)), "must not be empty");
    }
  }
}

// An unset shell variable must neither pass for an omitted option, as in `--where "$FILTER"`, nor make the next option
// a value, as in `--batch-id $ID --retract`.
void reject_empty_values(CLI::App& command, std::span<char*> arguments) {
  for (CLI::Option* option : command.get_options()) {
    if (option->nonpositional() && option->get_items_expected_min() > 0) {
      option->check([arguments](const std::string& text) {
        const bool is_option = text.starts_with("--") && std::ranges::contains(arguments, text);
        return is_option ? format_text("has no value before {:?}; a value that starts with -- must follow an =", text)
                         : "";
      });
    }
    if (option->get_items_expected_max() != 1 || option->get_items_expected_min() != 1) continue;
    if (option->check_lname("default")) continue;  // That of a string column can be empty.
    option->check([is_filter = option->check_lname("where")](const std::string& text) {
      return text.empty() || (is_filter && text.find_first_not_of(" \t\r\n") == text.npos) ? "must not be empty" : "";
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) reject_empty_values(*subcommand, arguments);
}

// CLI11 reports a misspelled command only as a missing one.
std::string describe_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string path = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += ' ' + command->get_name();
  }
  std::string cause = error.what();
  if (const std::string prefix = app.get_name() + ": "; cause.starts_with(prefix)) cause.erase(0, prefix.size());
  if (command->get_require_subcommand_min() > 0 && dynamic_cast<const CLI::RequiredError*>(&error) != nullptr) {
    const std::vector<std::string> arguments = app.remaining(true);
    std::vector<std::string> names;
    for (const CLI::App* subcommand : command->get_subcommands({})) names.push_back(subcommand->get_name());
    cause = format_text("expected one of the commands {}", boost::join(names, ", "));
    if (!arguments.empty()) cause += format_text(", found {:?}", arguments.front());
  }
  return format_text("{}\nrun `{} --help` for more information", cause, path);
}

// CLI11 reads the value [a,b] as a list, unless each character is doubled. Returns the arguments after the program's
// name, in the reverse order that CLI::App::parse takes.
std::vector<std::string> escape_bracketed_values(std::span<char*> arguments) {
  std::vector<std::string> escaped_arguments;
  for (const std::string_view argument : std::views::reverse(arguments.subspan(1))) {
    const size_t value_offset = argument.starts_with("--") ? argument.find('=') + 1 : 0;
    const std::string_view value = argument.substr(value_offset);
    const size_t copy_count = value.starts_with('[') && value.ends_with(']') ? 2 : 1;
    std::string& escaped_argument = escaped_arguments.emplace_back(argument.substr(0, value_offset));
    for (const char character : value) escaped_argument.append(copy_count, character);
  }
  return escaped_arguments;
}

// CLI11 reads an integer with a leading zero as octal.
void remove_leading_zeros(CLI::App& command) {
  static const std::set<std::string> kNumberTypeNames = {"INT", "UINT", "N", "SECONDS"};
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (!kNumberTypeNames.contains(type_name.substr(0, type_name.find(':')))) continue;
    option->transform([](std::string text) {
      const size_t offset = std::min(text.find_first_not_of(" +-"), text.size());
      while (text.size() > offset + 1 && text[offset] == '0' && std::isdigit(static_cast<uint8_t>(text[offset + 1])))
        text.erase(offset, 1);
      return text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) remove_leading_zeros(*subcommand);
}

int run_command(CLI::App& app, CommandContext& context, int argument_count, char** arguments) {
  try {
    reject_empty_assignments(std::span(arguments, argument_count));
    app.parse(escape_bracketed_values(std::span(arguments, argument_count)));
    return context.exit_status;
  } catch (const CLI::CallForVersion& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    load_file_support();  // It may know the command, and its help is complete.
    if (error.get_exit_code() == 0) return app.exit(error);
    // Parsing can stop before it reaches --json.
    context.is_json = std::ranges::contains(std::span(arguments, argument_count), std::string_view("--json"));
    throw Error(ErrorCode::kInvalidInput, describe_usage_error(app, error));
  }
}

}  // namespace

CommandRegistration::CommandRegistration(int order, void (*add_commands)(CLI::App&, CommandContext&)) {
  get_registrations().emplace(order, add_commands);
}

const std::string& CommandContext::get_cluster_location() const {
  check_input(!cluster_location.empty(), "no cluster is named: pass --cluster DIR|URL or set TERCET_CLUSTER");
  return cluster_location;
}

ClusterClient& CommandContext::get_cluster() {
  if (!cluster) cluster = std::make_unique<ClusterClient>(get_cluster_location());
  return *cluster;
}

void CommandContext::print_result(const Json& document, const std::string& text) const {
  write_to_stdout(is_json ? format_json(document, 1) + '\n' : text);
}

}  // namespace tercet

int main(int argument_count, char** arguments) {
  using namespace tercet;
  reserve_standard_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tercet"));
  CommandContext context;
  CLI::App app("Sorts and statistics over a cluster, in a fixed number of shuffle rounds.", "tercet");
  app.set_version_flag("--version", std::string(kProgramVersion.release));
  app.add_option("--cluster", context.cluster_location, "Cluster directory or coordinator URL")
      ->envname("TERCET_CLUSTER");
  app.add_flag("--json", context.is_json, "Print one JSON document on stdout");
  app.fallthrough();
  for (const auto& [order, add_commands] : get_registrations()) add_commands(app, context);
  add_help_examples(app);
  add_output_path_checks(app);
  remove_leading_zeros(app);
  for (CLI::App* command : app.get_subcommands({})) reject_empty_values(*command, std::span(arguments, argument_count));
  app.require_subcommand(1);
  try {
    limit_vector_target();
    return run_command(app, context, argument_count, arguments);
  } catch (const std::exception& exception) {
    return report_error(context, convert_exception(exception));
  }
}
