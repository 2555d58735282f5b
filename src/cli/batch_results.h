// `tercet batch results`.
#pragma once

#include "cli/command.h"
#include "cli/output_path.h"

namespace tercet {

struct ResultOptions {
  std::string format;  // csv, json or parquet; empty for the default.
  Path output_path = kStdoutPath;
};

void write_batch_results(CommandContext& context, const std::string& batch_id, const ResultOptions& options);

}  // namespace tercet
