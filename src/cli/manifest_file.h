#pragma once

#include "base/file.h"
#include "base/json.h"

namespace tercet {

// Reads a manifest ("-" is stdin) and replaces each ${NAME} in its strings by the value of a NAME=VALUE in
// `parameters`. Embeds the files that `tables` names. Throws kInvalidInput, also for a placeholder without a value.
Json read_manifest_file(const Path& path, const std::vector<std::string>& parameters,
                        std::vector<std::string>& warnings);

// Like read_file, but a failure is kInvalidInput.
std::string read_input_file(const Path& path);

}  // namespace tercet
