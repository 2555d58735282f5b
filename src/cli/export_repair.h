// The final check of a batch's exports, the repairs that precede it, and the commands that its errors advise.
#pragma once

#include "cli/command.h"
#include "client/exporter.h"

namespace tercet {

enum class RepairScope : uint8_t {
  kLostParts,  // ExportProblems::repairable_job_names
  kAllParts,
};

// Repairs the exports of the finished `batch`, and returns the repairs' reports. `problems` are those of export_batch,
// and become those of a check of every export after the last repair. `start_time` is that of the command.
std::vector<Json> complete_exports(CommandContext& context, const Json& batch, const ExportOptions& output,
                                   ExportProblems& problems, RepairScope scope, Clock::time_point start_time);

// Returns an error with a remedy for each export that is incomplete or unverified.
std::vector<std::string> list_export_errors(const ExportProblems& problems, const ExportOptions& output);

// Sets each option that `command` omits to the value that the exports of `batch` in the output directory have.
void inherit_output_options(ClusterClient& cluster, const CLI::App& command, const Json& batch, ExportOptions& output);

// Returns the arguments that select `output`, or an empty string if it has no directory.
std::string format_output_options(const ExportOptions& output);

// Quotes `text` for a shell, if that is needed.
std::string quote_argument(const std::string& text);

}  // namespace tercet
