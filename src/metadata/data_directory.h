// A process's data directory, whose file `identity` names the cluster that it belongs to.
#pragma once

#include "base/file.h"

namespace tercet {

// Creates `directory` if it is missing, and locks it until the returned file is closed. Throws kConflict if another
// process holds the lock.
File lock_data_directory(const Path& directory);

// Returns the ID of the cluster that `directory` belongs to, or "" if its `identity` is missing or damaged.
std::string read_identity(const Path& directory);

// Makes the locked `directory` one of the cluster `cluster_id`. The files of another cluster move to a subdirectory, so
// that the process starts as on an empty disk and nothing is deleted. That subdirectory is a whole data directory of
// the other cluster. Without `is_etcd_member`, a subdirectory `etcd` can be another process's, and is no sign of a
// cluster.
void claim_data_directory(const Path& directory, const std::string& cluster_id, bool is_etcd_member);
// Assigns the locked `directory`, with its files, to the cluster `new_id`, if it belongs to `previous_id`.
void transfer_data_directory(const Path& directory, const std::string& previous_id, const std::string& new_id);

// Returns the path of a subdirectory that claim_data_directory has created, or "".
std::string find_foreign_directory(const Path& directory);

}  // namespace tercet
