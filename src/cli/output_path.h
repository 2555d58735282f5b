// The check of every option that names a path to write.
#pragma once

#include <CLI/CLI.hpp>

namespace tercet {

// The value of --output that selects stdout.
inline constexpr std::string_view kStdoutPath = "-";

// Returns why `path` must not become the name of a local file or directory, or an empty string.
std::string describe_output_path_error(const std::string& path);

// Makes that a usage error of each --output and --export-root of `command` and its subcommands. An option whose type
// name ends with "|-", as in "FILE|-", accepts kStdoutPath.
void add_output_path_checks(CLI::App& command);

void add_addresses_option(CLI::App& command, std::string& addresses);

}  // namespace tercet
