#include "exchange/spare_file.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

namespace tercet {
namespace {

constexpr Duration kMaxIdleTime = 3s;
constexpr uint64_t kMinSpareBytes = 8 * kMiB;
// Planners count a spare file as used space, so it takes at most this fraction of the free space.
constexpr uint64_t kFreeSpaceDivisor = 16;

}  // namespace

std::shared_ptr<ScratchFile> SpareFile::create_file(const Path& path) {
  {
    const std::scoped_lock lock(mutex_);
    if (expiry_time_ && rename(path_.c_str(), path.c_str()) == 0) expiry_time_.reset();
  }
  return std::make_shared<ScratchFile>(path, [this](File& file) {
    try_keep_file(file);
    delete_scratch_file(file);
  });
}

void SpareFile::try_keep_file(const File& file) noexcept try {
  if (path_.empty()) return;
  const uint64_t size = file.get_size();
  if (size < kMinSpareBytes || size > std::filesystem::space(file.get_path()).available / kFreeSpaceDivisor) return;
  const std::scoped_lock lock(mutex_);
  if (expiry_time_) return;
  if (!expiry_thread_.joinable())
    expiry_thread_ = std::jthread(std::bind_front(&SpareFile::delete_expired_files, this));
  std::filesystem::rename(file.get_path(), path_);
  expiry_time_ = Clock::now() + kMaxIdleTime;
  condition_.notify_one();
} catch (const std::exception& exception) {
  spdlog::debug("spare_file_not_kept error={:?}", std::string_view(exception.what()));
}

void SpareFile::delete_expired_files(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [&] { return expiry_time_.has_value(); })) {
    const Clock::time_point expiry_time = expiry_time_.value();
    if (condition_.wait_until(lock, stop_token, expiry_time, [&] { return expiry_time_ != expiry_time; })) continue;
    unlink(path_.c_str());
    expiry_time_.reset();
  }
}

}  // namespace tercet
