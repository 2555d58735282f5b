#include "cli/output_path.h"

#include <regex>

#include "base/format.h"

namespace tercet {

std::string describe_output_path_error(const std::string& path) {
  // A path library, such as Python's, turns "s3://lake" into "s3:/lake". Schemes can be chained with "::".
  static const std::regex url_pattern(R"(^\s*[A-Za-z][\w+.:-]*:/)");
  if (path != kStdoutPath && !std::regex_search(path, url_pattern)) return "";
  return format_text("expected a local path, but {:?} {}; for a local path of that name, pass {:?}", path,
                     path == kStdoutPath ? "means stdout" : "is a URL", "./" + path);
}

void add_output_path_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->check_name("--output") && !option->check_name("--export-root")) continue;
    option->check([accepts_stdout = option->get_type_name().ends_with("|-")](const std::string& path) {
      return accepts_stdout && path == kStdoutPath ? "" : describe_output_path_error(path);
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_output_path_checks(*subcommand);
}

}  // namespace tercet
