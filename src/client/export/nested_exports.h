// Exports whose directories lie below another export's directory.
#pragma once

#include "client/export/store.h"

namespace tercet {

// Returns the directories below `directory` that have a manifest, and whose relative path starts with `prefix`.
// In a file system they include the assemblies, and omit what this process cannot list.
std::vector<Path> list_nested_exports(const Path& directory, const std::string& prefix);

// Throws kIo if another export lies where `manifest` has its first partition level. A reader would take that
// export's files for this one's, and its replacement would delete this one's files.
void check_partitions_have_no_export(const Path& directory, const Json& manifest);

}  // namespace tercet
