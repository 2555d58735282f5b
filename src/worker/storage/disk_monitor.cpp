#include "worker/storage/disk_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/error.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr std::chrono::seconds kProbeTimeout = 30s;

void check_result(ssize_t result, std::string_view operation, const File& file) {
  if (result >= 0) return;
  const std::string reason = std::generic_category().message(errno);
  throw_error(ErrorCode::kIo, "cannot {} {}: {}", operation, file.get_path().string(), reason);
}

}  // namespace

DiskMonitor::DiskMonitor(const Path& data_directory, std::function<void()> rescan_files)
    : rescan_files_(std::move(rescan_files)), identity_file_(File::open_for_reading(data_directory / "identity")) {
  for (const char* name : {"segments", "groups"}) directories_.push_back(File::open_for_reading(data_directory / name));
  thread_ = std::jthread(std::bind_front(&DiskMonitor::run_probe_loop, this));
}

std::string DiskMonitor::get_error() const {
  const std::scoped_lock lock(mutex_);
  const bool is_stalled = probe_start_time_ && Clock::now() - *probe_start_time_ > kProbeTimeout;
  return is_stalled ? format_text("the disk has not responded for {}", kProbeTimeout) : error_;
}

// Opens and allocates nothing, so a lack of descriptors or of space cannot make it fail.
void DiskMonitor::probe_disk() const {
  for (const File& directory : directories_) directory.check_path();
  const int descriptor = identity_file_.get_descriptor();
  fsync(descriptor);                                     // Only its duration matters.
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);  // Makes the read reach the device.
  char byte = 0;
  check_result(pread(descriptor, &byte, 1, 0), "read", identity_file_);
}

void DiskMonitor::run_probe_loop(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kProbeInterval, stop_token)) {
    std::unique_lock lock(mutex_);
    probe_start_time_ = Clock::now();
    const bool had_error = !error_.empty();
    lock.unlock();
    std::string message;
    try {
      probe_disk();
      if (had_error) rescan_files_();
    } catch (const std::exception& error) {
      message = error.what();
    }
    lock.lock();
    probe_start_time_.reset();
    error_ = std::move(message);
  }
}

}  // namespace tercet
