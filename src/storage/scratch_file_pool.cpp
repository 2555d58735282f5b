#include "storage/scratch_file_pool.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMaxIdleTime = 2s;
// By default the kernel writes a file to the disk 30 s after its first change.
constexpr Duration kMaxFileAge = 20s;
// A smaller file gains less than the extra system calls cost.
constexpr uint64_t kMinSpareFileBytes = 256 * kKiB;
// Planners count spare files as used space, so one worker's take at most this fraction of the free space.
constexpr uint64_t kFreeSpaceDivisor = 64;

}  // namespace

std::shared_ptr<File> ScratchFilePool::create_file(const Path& path) {
  const Clock::time_point creation_time = reuse_spare_file(path);
  return {new File(path, O_RDWR | O_CREAT), [this, creation_time](File* file) {
            const std::unique_ptr<File> owner(file);
            if (!try_keep_file(*file, creation_time)) unlink(file->get_path().c_str());
          }};
}

Clock::time_point ScratchFilePool::reuse_spare_file(const Path& path) {
  const std::scoped_lock lock(mutex_);
  const auto match = spare_files_.begin();
  if (match == spare_files_.end() || rename(match->path.c_str(), path.c_str()) != 0) return Clock::now();
  const Clock::time_point creation_time = match->creation_time;
  spare_bytes_ -= match->size;
  spare_files_.erase(match);
  return creation_time;
}

bool ScratchFilePool::try_keep_file(const File& file, Clock::time_point creation_time) {
  const Clock::time_point expiry_time = std::min(Clock::now() + kMaxIdleTime, creation_time + kMaxFileAge);
  std::error_code error;
  const uint64_t size = fs::file_size(file.get_path(), error);
  if (error || size < kMinSpareFileBytes || expiry_time < Clock::now()) return false;
  const uint64_t max_spare_bytes = fs::space(file.get_path(), error).available / kFreeSpaceDivisor;
  const Path spare_path = Path(file.get_path()).concat(".spare");
  const std::scoped_lock lock(mutex_);
  if (error || spare_bytes_ + size > max_spare_bytes || rename(file.get_path().c_str(), spare_path.c_str()) != 0) {
    return false;
  }
  spare_files_.push_front({spare_path, size, creation_time, expiry_time});
  spare_bytes_ += size;
  return true;
}

void ScratchFilePool::delete_expired_files(Clock::time_point now) {
  std::vector<Path> expired_paths;
  std::unique_lock lock(mutex_);
  spare_files_.remove_if([&](const SpareFile& file) {
    if (file.expiry_time > now) return false;
    expired_paths.push_back(file.path);
    spare_bytes_ -= file.size;
    return true;
  });
  lock.unlock();
  for (const Path& path : expired_paths) unlink(path.c_str());
}

}  // namespace tercet
