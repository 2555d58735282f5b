#pragma once

#include "cli/command.h"
#include "client/exporter.h"

namespace tercet {

struct RunOptions {
  std::string batch_id;      // Generated if empty.
  ExportOptions output;      // The sorts stream if it has a directory.
  bool prints_rows = false;  // Whether the text report of a single job shows its stored rows.
  bool is_detached = false;
  std::vector<std::string> warnings;  // Printed once the batch is submitted.
};

void add_output_options(CLI::App& command, ExportOptions& options);
// Adds --run-id, --no-wait and the output options.
void add_run_options(CLI::App& command, RunOptions& options);

// Returns a random ID, and the same one after load_file_support has replaced the program. It names a batch without a
// run ID.
std::string generate_invocation_id();
std::string get_batch_target(const std::string& batch_id);

// Submits `request`, which has `is_streaming` and a manifest, a rerun or a repair. Returns the batch.
Json submit_batch(CommandContext& context, Json request, const RunOptions& options);
// Adds what the leader must know about the directories of `output` to such a request.
void add_export_fields(ClusterClient& cluster, Json& request, const ExportOptions& output);
// Exports, and updates `batch` until it ends or only exports to locked directories remain.
ExportProblems wait_for_batch(ClusterClient& cluster, Json& batch, ExportOptions output);
// Also reports the problems on stderr and sets the exit status. Throws kConflict for a locked directory.
void finish_batch(CommandContext& context, Json& batch, const ExportOptions& output, bool prints_job_errors);
// Also prints the batch's report.
void follow_batch(CommandContext& context, Json batch, const ExportOptions& output, bool prints_rows = false);
// Submits `request`, then follows the batch unless `options.is_detached`.
void run_batch(CommandContext& context, Json request, RunOptions options);

}  // namespace tercet
