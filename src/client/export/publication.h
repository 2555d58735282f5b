// The two ways in which an assembly replaces a directory's export. `names` are the relative paths of its parts.
#pragma once

#include <optional>
#include <set>

#include "base/file.h"

namespace tercet {

// Returns false, having published nothing, if the directory or its file system does not allow the exchange.
bool try_exchange_directory(const Path& directory, const Path& assembly, const std::set<std::string>& names);
// With `is_same_export`, the directory's manifest stays true while its missing parts are added.
void replace_files_in_place(const Path& directory, const Path& assembly, const std::set<std::string>& names,
                            bool is_same_export);

// Returns where the directory's other version is during an exchange. The second level hides it from */*.parquet.
Path get_exchange_path(const Path& directory);
// If an exchange was interrupted after it moved an assembly to the exchange path, returns the assembly's former path.
// A completed exchange moves every staging directory out of `directory`.
std::optional<Path> find_moved_assembly(const Path& directory);
// Moves an assembly back. Deletes a replaced version, but first returns the files that were added to it meanwhile.
void clear_exchange_path(const Path& directory);

}  // namespace tercet
