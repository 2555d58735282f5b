// Compares the databases of stopped etcd members. A relocated member starts alone, so its audit finds a missing key
// only in a history with key seals.
#pragma once

#include <span>
#include <vector>

#include "base/file.h"

namespace tercet {

// Returns, for each etcd directory, whether its database lacks a record that it has applied and not compacted, and that
// all others have. The result is empty unless there are at least three databases, all of them can be parsed, and none
// ends before another's compaction.
std::vector<bool> find_incomplete_databases(std::span<const Path> etcd_directories);

}  // namespace tercet
