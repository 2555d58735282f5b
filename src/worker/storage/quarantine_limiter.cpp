#include "worker/storage/quarantine_limiter.h"

#include <spdlog/spdlog.h>

#include "catalog/dataset_replication.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMinInterval = 1s;
// A large quarantine is measured less often: the interval is this multiple of the measurement's duration.
constexpr int kIntervalFactor = 20;
// If a damaged file was its segment's last copy, the leader has learned that and lifted the limit within this time.
constexpr Duration kMinFileAge = 3 * kMaxStorageSyncInterval;

// The links of a file divide its size. A file that has just been deleted has none.
uint64_t measure_file(const fs::directory_entry& entry) {
  std::error_code error;
  const uint64_t size = entry.file_size(error);
  return error ? 0 : size / std::max<uint64_t>(entry.hard_link_count(error), 1);
}

uint64_t measure_directory(const Path& directory) {
  uint64_t size = 0;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) size += measure_file(entry);
  return size;
}

}  // namespace

bool QuarantineLimiter::is_limit_exceeded(uint64_t size) const {
  const uint64_t headroom_bytes = headroom_bytes_;
  return headroom_bytes != kNoLimit && size + headroom_bytes > fs::space(directory_).available;
}

void QuarantineLimiter::apply_limit() {
  const Clock::time_point start_time = Clock::now();
  if (start_time < due_time_) return;
  due_time_ = start_time + kMinInterval;
  uint64_t size = measure_directory(directory_);
  due_time_ += kIntervalFactor * (Clock::now() - start_time);
  size_ = size;
  for (const auto& entry : fs::directory_iterator(directory_)) {
    if (!is_limit_exceeded(size)) break;
    if (fs::file_time_type::clock::now() - entry.last_write_time() < kMinFileAge) continue;
    size -= std::min(size, entry.is_directory() ? measure_directory(entry) : measure_file(entry));
    fs::remove_all(entry);
  }
  if (const uint64_t old_size = size_.exchange(size); old_size > size)
    spdlog::info("quarantine_reduced old_bytes={} bytes={}", old_size, size);
}

}  // namespace tercet
