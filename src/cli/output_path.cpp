#include "cli/output_path.h"

#include <regex>

#include "base/format.h"
#include "base/object_url.h"

namespace tercet {
namespace {

std::string describe_prefix_error(const std::string& url) {
  static const std::regex pattern(R"(s3://\w[\w.-]*(/(?!\.\.?(/|$))[^/]+)*/?)");
  if (std::regex_match(url, pattern)) return "";
  return format_text("expected s3://BUCKET/PREFIX without an empty, . or .. component, but got {:?}", url);
}

}  // namespace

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
    option->check([type_name = option->get_type_name()](const std::string& path) {
      if (type_name.contains(kObjectScheme) && is_object_url(path)) return describe_prefix_error(path);
      const bool accepts_stdout = type_name.ends_with("|-");
      return accepts_stdout && path == kStdoutPath ? "" : describe_output_path_error(path);
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_output_path_checks(*subcommand);
}

void add_addresses_option(CLI::App& command, std::string& addresses) {
  command.add_option("--addresses", addresses, "How Parquet files store ip and ipv4 columns")
      ->check(CLI::IsMember({"binary", "text"}))
      ->capture_default_str()
      ->needs("--output");
}

}  // namespace tercet
