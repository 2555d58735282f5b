#pragma once

#include <set>

#include "base/file.h"

namespace tercet {

// Throws kInvalidInput if a part among `files` belongs to an unfinished export or differs from its manifest, or if one
// of `directories`, whose files are all in `files`, lacks a part. All paths are absolute and lexically normal.
void check_exported_parts(const std::set<Path>& files, const std::set<Path>& directories);

}  // namespace tercet
