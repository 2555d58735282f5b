// `ingest --follow`.
#pragma once

#include "cli/command.h"
#include "cli/files/ingest_files.h"

namespace tercet {

// Stores each file once it has been unchanged for `interval`, and passes each commit's outcome to `print_receipt`.
// Returns after SIGTERM or SIGINT. The file registry is its only durable state.
void follow_files(CommandContext& context, IngestRequest request, Duration interval,
                  const std::function<InputOptions()>& resolve_options,
                  const std::function<void(const IngestOutcome&)>& print_receipt);

}  // namespace tercet
