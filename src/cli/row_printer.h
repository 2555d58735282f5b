// `--output -` of `tercet run` and the single-job commands.
#pragma once

#include "cli/batch_runner.h"

namespace tercet {

// Throws kInvalidInput if the command's other options exclude `--output -`.
void check_stdout_options(const CommandContext& context, const CLI::App& command, const ExportOptions& options);

// Runs the only job of `manifest`, prints its rows as CSV and sets the exit status.
void run_and_print_job(CommandContext& context, const Json& manifest, const RunOptions& options);
// Like format_run for a finished batch of one job, with the first rows of its stored output as a table.
std::string format_run_with_rows(ClusterClient& cluster, Json batch);

}  // namespace tercet
