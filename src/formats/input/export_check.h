#pragma once

#include <map>
#include <set>

#include "base/file.h"
#include "record/schema.h"

namespace tercet {

struct ExportedPart {
  std::shared_ptr<const Schema> schema;  // One object for all parts of an export.
  std::string partition;                 // Its NAME=VALUE directories in full, if their names were shortened.
};

// Returns false for a damaged manifest, or that of another tool.
bool is_export_manifest_file(const Path& path);

// Throws kInvalidInput if a part among `files` belongs to an unfinished export or differs from its manifest, or if one
// of `directories`, whose files are all in `files`, lacks a part that no other directory of the export supplies.
// All paths are absolute and lexically normal. Returns those of `files` that have a manifest.
std::map<Path, ExportedPart> read_exported_parts(const std::set<Path>& files, const std::set<Path>& directories);

}  // namespace tercet
