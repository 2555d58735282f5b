// Detects whether a reader may be expanding a pattern in an export's directory, so that only then an exchange waits.
//
// Such a reader lists a directory that contains partitions, which sets that directory's access time. The export's own
// listings do not. Wherever that evidence is unavailable, a reader is assumed. See
// journal/design/export-pattern-readers.md.
#pragma once

#include "base/file.h"

namespace tercet {

// Backdates the access times, so that even a `relatime` mount records the next listing.
void start_listing_watch(const Path& directory);

class ListingWatch {
 public:
  // `probe_directory` is a temporary directory on the same file system.
  ListingWatch(const Path& directory, const Path& probe_directory);

  // Returns a lower bound of the time since the last listing, or nothing if there was one since start_listing_watch.
  // `directory` is the current path of the watched directory.
  std::optional<Duration> read_idle_time(const Path& directory) const;

 private:
  std::vector<Path> parents_;  // The relative paths of the directories that contain partitions.
  bool has_access_times_ = false;
};

}  // namespace tercet
