// Creates names in the top directory of a disk. Unlike a subdirectory, its path also exists while the disk is
// unmounted, so a creation by path could write below the mount point. Each function throws kIo if the path of the open
// directory `root` leads elsewhere.
#pragma once

#include <functional>

#include "base/file.h"

namespace tercet {

// Opens the file with `flags`, and creates it if it is missing.
File create_root_file(const File& root, const Path& name, int flags);
// Creates the directory if it is missing. Its name is not yet durable.
void create_root_directory(const File& root, const Path& name);
// Replaces the file atomically by a new one, which `write` fills.
void replace_root_file(const File& root, const Path& name, bool is_durable, const std::function<void(File&)>& write);

}  // namespace tercet
