// `--output -` of `tercet run` and the single-job commands.
#pragma once

#include "cli/batch_runner.h"

namespace tercet {

// Throws kInvalidInput if the command's other options exclude `--output -`.
void check_stdout_options(const CommandContext& context, const CLI::App& command, const ExportOptions& options);

// Runs the only job of `manifest`, prints its rows as CSV and sets the exit status.
void run_and_print_job(CommandContext& context, const Json& manifest, const RunOptions& options);

}  // namespace tercet
