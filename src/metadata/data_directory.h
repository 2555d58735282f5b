// A process's data directory, whose file `identity` names the cluster that it belongs to.
#pragma once

#include <vector>

#include "base/file.h"

namespace tercet {

// Creates `directory` if it is missing, and locks it until the returned file is closed. Throws kConflict if another
// process holds the lock.
File lock_data_directory(const Path& directory);

// Makes the locked `directory` one of the cluster `cluster_id`. The files of another cluster move to a subdirectory, so
// that the process starts as on an empty disk and nothing is deleted.
void claim_data_directory(const Path& directory, const std::string& cluster_id);
// Assigns the locked `directory`, with its files, to the cluster `new_id`, if it belongs to `previous_id`.
void transfer_data_directory(const Path& directory, const std::string& previous_id, const std::string& new_id);

// Returns the subdirectories that claim_data_directory has created.
std::vector<Path> list_foreign_directories(const Path& directory);

}  // namespace tercet
