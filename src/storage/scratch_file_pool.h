// Reuses scratch files. Overwriting cached pages takes a fifth of the CPU time of creating and deleting them; see
// journal/sort-kernel-time.md.
#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "base/file.h"

namespace tercet {

// A socket can still refer to the pages of a released file, so a reader must detect another file's bytes, as the reader
// of a segment does. Thread-safe. Must outlive its files.
class ScratchFilePool {
 public:
  // Returns a file at `path` that is removed from that path with its last reference. It can hold the bytes of an
  // earlier file, so its writer must end with File::set_size.
  std::shared_ptr<File> create_file(const Path& path);
  // Deletes the spare files that have expired at `now`. To be called about once a second.
  void delete_expired_files(Clock::time_point now);

 private:
  struct SpareFile {
    Path path;
    uint64_t size = 0;
    Clock::time_point creation_time;
    Clock::time_point expiry_time;
  };

  // Moves a spare file to `path`, if there is one, and returns the creation time of the file at `path`.
  Clock::time_point reuse_spare_file(const Path& path);
  bool try_keep_file(const File& file, Clock::time_point creation_time);

  std::mutex mutex_;
  std::list<SpareFile> spare_files_;  // The most recently released first.
  uint64_t spare_bytes_ = 0;
};

}  // namespace tercet
