#include "client/cluster_home.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/error.h"

namespace tercet {
namespace {

// A field is 0 if the file is missing, or if its file system does not record that field.
struct statx read_file_status(const Path& path, int flags = 0) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), flags, STATX_INO | STATX_MTIME | STATX_BTIME, &status);
  return status;
}

int64_t get_nanoseconds(const statx_timestamp& time) { return time.tv_sec * std::nano::den + time.tv_nsec; }

// `cp -a` keeps modification times, so every file and link of a copy that has not run is older than its directory.
bool has_only_older_files(const Path& directory) {
  const int64_t birth_time = get_nanoseconds(read_file_status(directory).stx_btime);
  return birth_time != 0 &&
         std::ranges::none_of(std::filesystem::recursive_directory_iterator(directory), [&](const auto& entry) {
           return (entry.is_symlink() || entry.is_regular_file()) &&
                  get_nanoseconds(read_file_status(entry, AT_SYMLINK_NOFOLLOW).stx_mtime) >= birth_time;
         });
}

}  // namespace

std::string read_directory_id(const Path& directory) {
  const struct statx status = read_file_status(directory);
  return format_text("{}:{}:{}:{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                     get_nanoseconds(status.stx_btime));
}

std::optional<ClusterLayout> find_original(const ClusterLayout& layout) {
  std::vector<std::string> paths = layout.previous_home_directories;
  paths.push_back(layout.home_directory);
  for (const std::string& path : paths) {
    if (path.empty() || path == layout.directory) continue;
    try {
      ClusterLayout original = ClusterLayout::read_layout(path);
      // A backup that is only stored at a previous path has not taken the ID.
      if (path != layout.home_directory && is_copied(original)) continue;
      if (original.cluster_id == layout.cluster_id && !std::filesystem::equivalent(path, layout.directory)) {
        return original;
      }
    } catch (const std::exception&) {
      continue;  // The path is gone, or has another use by now.
    }
  }
  return {};
}

bool is_copied(const ClusterLayout& layout) {
  return layout.home_directory_id.empty() ? has_only_older_files(layout.directory / "data")
                                          : layout.home_directory_id != read_directory_id(layout.directory);
}

bool is_at_home(const ClusterLayout& layout) {
  return layout.home_directory == layout.directory && layout.home_directory_id == read_directory_id(layout.directory) &&
         layout.source_cluster_id.empty() && !find_original(layout);
}

}  // namespace tercet
