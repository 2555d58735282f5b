#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/file.h"

namespace tercet {

// Detects a data directory that has vanished, is unreadable or does not respond while its worker runs. A disk that only
// refuses writes has not failed, since its copies can be read. Thread-safe.
class DiskMonitor {
 public:
  // The stores must have created their directories. A failure ends only once `rescan_files` has succeeded.
  DiskMonitor(const Path& data_directory, std::function<void()> rescan_files);

  // Returns "" while the disk works. It does not access the disk.
  std::string get_error() const;

 private:
  void probe_disk() const;
  void run_probe_loop(const std::stop_token& stop_token);

  std::function<void()> rescan_files_;
  File identity_file_;
  std::vector<File> directories_;  // Kept open, so that no other directory gets their inode numbers.
  mutable std::mutex mutex_;
  std::string error_;
  std::optional<Clock::time_point> probe_start_time_;  // Set while a probe runs.
  std::jthread thread_;
};

}  // namespace tercet
