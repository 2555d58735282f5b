// Finds the files that the error of an ingest concerns, so that a follower can store the others.
#pragma once

#include "base/error.h"
#include "formats/input/input_reader.h"

namespace tercet {

using BadFiles = std::map<size_t, Error>;  // By index in the files.

// Returns the file that `error` names, or all files that cannot be read together. With `checks_each_file`, it also
// returns every other file that cannot be read. The result is empty if neither the message nor reading shows a cause.
BadFiles find_bad_files(std::span<const InputFile> files, const Error& error, const InputOptions& options,
                        bool checks_each_file);

}  // namespace tercet
