#include "worker/storage/reserved_space.h"

#include <fcntl.h>

#include "base/error.h"
#include "storage/segment_store.h"

namespace tercet {
namespace {

// For a write's partial blocks and metadata.
constexpr uint64_t kWriteOverheadBytes = 16 * kKiB;
constexpr uint64_t kMaxMarginBytes = kMiB;

uint64_t get_size_or_zero(const Path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

}  // namespace

bool ReservedSpace::try_reserve_bytes(uint64_t size) const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path_.parent_path(), error);
  if (error) return false;
  size += std::min(kMaxMarginBytes, get_disk_reserve_bytes(space.capacity) / 4);
  size -= size % kWriteOverheadBytes;
  const uint64_t old_size = get_size_or_zero(path_);
  if (old_size >= size) return true;
  if (space.available < size - old_size + kWriteOverheadBytes) return false;
  try {
    return posix_fallocate(File(path_, O_RDWR | O_CREAT).get_descriptor(), 0, static_cast<off_t>(size)) == 0;
  } catch (const Error&) {
    return false;
  }
}

void ReservedSpace::release_bytes(uint64_t size) const {
  size += kWriteOverheadBytes;
  const uint64_t free_bytes = std::filesystem::space(path_.parent_path()).available;
  if (free_bytes >= size) return;
  const uint64_t old_size = get_size_or_zero(path_);
  if (old_size > 0) std::filesystem::resize_file(path_, old_size - std::min(old_size, size - free_bytes));
}

}  // namespace tercet
