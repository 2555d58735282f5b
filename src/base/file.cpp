#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "base/disk_full_error.h"
#include "base/error.h"
#include "base/failpoint.h"
#include "base/resource_meter.h"
#include "base/throttle.h"
#include "base/write_pacing.h"

namespace tercet {
namespace {

// Calls `system_call` until it is not interrupted, and returns its non-negative result.
size_t call_system(std::string_view operation, const Path& path, auto system_call) {
  ssize_t result = 0;
  do {
    result = system_call();
  } while (result < 0 && errno == EINTR);
  if (result >= 0) return result;
  const int number = errno;
  const std::string message =
      format_text("cannot {} {}: {}", operation, path.string(), std::generic_category().message(number));
  if (number == ENOSPC || number == EDQUOT) throw DiskFullError(message);
  throw Error(number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo, message);
}

}  // namespace

File::File(const Path& path, int flags, int mode)
    : descriptor_(call_system("open", path, [&] { return open(path.c_str(), flags | O_CLOEXEC, mode); })), path_(path) {
  reset_preload(descriptor_);
}

File File::open_for_reading(const Path& path) { return {path, O_RDONLY}; }
File File::create_file(const Path& path, int mode) { return {path, O_RDWR | O_CREAT | O_TRUNC, mode}; }
File File::create_temporary(const Path& directory) { return {directory, O_RDWR | O_TMPFILE}; }

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

void File::read_at(uint64_t offset, MutableByteSpan output) const {
  const IoScope io_scope(IoKind::kDisk);
  throttle_read(*this, output.size());
  while (!output.empty()) {
    const size_t size =
        call_system("read", path_, [&] { return pread(descriptor_, output.data(), output.size(), offset); });
    if (size == 0) throw_error(ErrorCode::kCorrupt, "{} is truncated at offset {}", path_.string(), offset);
    output = output.subspan(size);
    offset += size;
  }
}

void File::write_at(uint64_t offset, ByteSpan bytes) {
  const IoScope io_scope(IoKind::kDisk);
  evaluate_failpoint("file.write");
  throttle_write(*this, bytes.size());
  const bool is_paced = should_pace_write(descriptor_);
  while (!bytes.empty()) {
    const size_t piece_size = is_paced ? std::min(bytes.size(), kPacedWriteBytes) : bytes.size();
    const size_t size =
        call_system("write", path_, [&] { return pwrite(descriptor_, bytes.data(), piece_size, offset); });
    if (is_paced) {
      constexpr int kFlags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
      call_system("write", path_, [&] { return sync_file_range(descriptor_, offset, size, kFlags); });
      total_paced_bytes += size;
    }
    bytes = bytes.subspan(size);
    offset += size;
  }
}

void File::sync_data() {
  const IoScope io_scope(IoKind::kDisk);
  evaluate_failpoint("file.sync");
  call_system("fsync", path_, [&] { return fsync(descriptor_); });
}

void File::start_writeback() const { sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE); }

void File::write_with_writeback(uint64_t offset, ByteSpan bytes) {
  constexpr uint64_t kIntervalBytes = 2 * kMiB;
  write_at(offset, bytes);
  if (offset / kIntervalBytes != (offset + bytes.size()) / kIntervalBytes) start_writeback();
}

void File::set_size(uint64_t size) {
  call_system("truncate", path_, [&] { return ftruncate(descriptor_, static_cast<off_t>(size)); });
}

uint64_t File::get_size() const {
  struct stat status{};
  call_system("stat", path_, [&] { return fstat(descriptor_, &status); });
  return status.st_size;
}

void File::check_path() const {
  struct stat expected{};
  struct stat actual{};
  call_system("stat", path_, [&] { return fstat(descriptor_, &expected); });
  call_system("stat", path_, [&] { return stat(path_.c_str(), &actual); });
  if (actual.st_dev != expected.st_dev || actual.st_ino != expected.st_ino)
    throw_error(ErrorCode::kIo, "{} was unmounted or replaced", path_.string());
}

std::string read_file(const Path& path) {
  const File file = File::open_for_reading(path);
  std::string content;
  std::array<char, 16 * kKiB> buffer;
  while (const size_t size =
             call_system("read", path, [&] { return read(file.get_descriptor(), buffer.data(), buffer.size()); })) {
    content.append(buffer.data(), size);
  }
  return content;
}

void write_file_durably(const Path& path, ByteSpan content, int mode) {
  const Path directory = std::filesystem::absolute(path).parent_path();
  const Path temporary_path = directory / format_text(".{}.tmp", path.filename().string());
  File file = File::create_file(temporary_path, mode);
  file.write_at(0, content);
  file.sync_data();
  std::filesystem::rename(temporary_path, path);
  sync_directory(directory);
}

void sync_directory(const Path& directory) {
  const IoScope io_scope(IoKind::kDisk);
  const File file(directory, O_RDONLY | O_DIRECTORY);
  evaluate_failpoint("file.sync");
  // EINVAL means that the file system, such as a network mount, has no fsync for directories.
  call_system("fsync", directory, [&] { return fsync(file.get_descriptor()) == 0 || errno == EINVAL ? 0 : -1; });
}

}  // namespace tercet
