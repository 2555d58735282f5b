// The options of `tercet ingest` that select how its files are read.
#pragma once

#include "cli/command.h"
#include "formats/input/options.h"

namespace tercet {

struct InputArguments {
  std::vector<std::string> mappings;   // COLUMN=FIELD
  std::vector<std::string> constants;  // COLUMN=VALUE
  InputOptions input;
};

void add_input_options(CLI::App& command, InputArguments& arguments);

}  // namespace tercet
