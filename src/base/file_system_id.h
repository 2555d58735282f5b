#pragma once

#include "base/file.h"

namespace tercet {

// Differs between hosts, and between the boots of one.
const std::string& get_boot_id();

// Identifies the file system of `path` among those of all machines. Returns 0 if it has no ID. Fits a JSON number.
uint64_t read_file_system_id(const Path& path);

}  // namespace tercet
