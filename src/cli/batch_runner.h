#pragma once

#include "cli/command.h"
#include "client/exporter.h"

namespace tercet {

struct RunOptions {
  std::string batch_id;  // Generated if empty.
  ExportOptions output;  // The sorts stream if it has a directory.
  bool is_detached = false;
  std::vector<std::string> warnings;  // Printed once the batch is submitted.
};

void add_output_options(CLI::App& command, ExportOptions& options);
// Adds --run-id, --no-wait and the output options.
void add_run_options(CLI::App& command, RunOptions& options);

std::string get_batch_target(const std::string& batch_id);

// Submits `request` (a manifest, a rerun or a repair), then follows the batch unless `options.is_detached`.
void run_batch(CommandContext& context, Json request, RunOptions options);
// Exports and waits until `batch` ends, prints its report and sets the exit status.
void follow_batch(CommandContext& context, Json batch, const ExportOptions& output);

}  // namespace tercet
