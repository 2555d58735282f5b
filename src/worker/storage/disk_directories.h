// Finds the directories of a worker's disks, and tells an unmounted disk from an empty one.
#pragma once

#include <map>

#include "base/config.h"

namespace tercet {

// Returns the directory of each disk. The files of a worker that had no list of disks move into its first disk if that
// is a new subdirectory of `data_directory`. Otherwise `data_directory` remains a disk, beside the listed ones.
std::vector<Path> prepare_disk_directories(const ProcessConfig& config);

// From the directory of each disk that the worker has used, to the mount point of its file system at that time. Every
// disk has a copy, since an unmounted disk cannot tell anything about itself.
using MountTable = std::map<std::string, std::string>;
inline constexpr std::string_view kMountTableName = "mount_table";

// Returns an empty table if the file is missing or damaged.
MountTable read_mount_table(const Path& path);
void write_mount_table(const File& directory, const MountTable& table);
Path find_mount_point(const Path& directory);
// Returns the path of a file that must remain while no disk is mounted. It is in `data_directory`, or beside it if that
// is a link, which can lead to one of the disks.
Path get_worker_file_path(const Path& data_directory, std::string_view name);

// For a `directory` without an identity. Throws if `table` or /etc/fstab puts it on a file system that is not mounted,
// or if it `may_have_copies` that a new mount hides. Creates it unless `table` has it: a directory that has vanished is
// a failed disk.
void prepare_empty_disk(const Path& directory, const MountTable& table, bool may_have_copies);

}  // namespace tercet
