// Lets a process read a worker's file directly if both see the same file system, which takes a fifth of the CPU time
// of a loopback connection.
#pragma once

#include <optional>

#include "base/file.h"

namespace tercet {

struct FileLocation {
  std::string path;  // Absolute.
  uint64_t device = 0;
  uint64_t inode = 0;
  bool is_disk_paced = false;  // A reader on the same disk should pace its own writes.
};

FileLocation get_file_location(const File& file);
// Returns nullopt unless this process can read that very file.
std::optional<File> try_open_location(const FileLocation& location);

}  // namespace tercet
