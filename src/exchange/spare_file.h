#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "exchange/scratch_file.h"

namespace tercet {

// Keeps the last released shuffle file for a few seconds, so that the next sort overwrites its cached pages. New pages
// must be allocated and cleared, and in a virtual machine often faulted in. Thread-safe. Must outlive its files.
//
// A socket can still refer to pages of the released file. A chunk's checksum names its attempt, so a reader detects
// that.
class SpareFile {
 public:
  // With an empty `path`, it keeps no file.
  explicit SpareFile(Path path) : path_(std::move(path)) {}

  // Returns a file that leaves `path` with its last reference. It can hold the bytes of an earlier file, so its writer
  // must end with File::set_size.
  std::shared_ptr<ScratchFile> create_file(const Path& path);

 private:
  void try_keep_file(const File& file) noexcept;
  void delete_expired_files(const std::stop_token& stop_token);

  const Path path_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::optional<Clock::time_point> expiry_time_;  // Set while there is a file at path_.
  std::jthread expiry_thread_;
};

}  // namespace tercet
