// Compares the databases of stopped etcd members. A relocated member starts alone, so its audit finds no missing key.
#pragma once

#include <optional>
#include <span>

#include "base/file.h"

namespace tercet {

// Returns the index of an etcd directory whose database lacks a record that it has applied and not compacted, and that
// all others have. Returns nothing unless there are at least three databases and all of them can be parsed.
std::optional<size_t> find_incomplete_database(std::span<const Path> etcd_directories);

}  // namespace tercet
