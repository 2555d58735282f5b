#include "worker/storage/reserved_space.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/error.h"
#include "base/hash.h"
#include "storage/segment_store.h"
#include "worker/storage/disk_root.h"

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

// Appends blocks of random bytes until the file has `size` bytes. ZFS reserves nothing for fallocate, and a compressing
// or deduplicating file system nothing for repeated bytes.
bool try_extend_file(const File& file, uint64_t size) {
  std::array<uint64_t, kWriteOverheadBytes / sizeof(uint64_t)> block{};
  uint64_t counter = generate_random_bits();
  for (uint64_t offset = file.get_size(); offset < size;) {
    for (uint64_t& word : block) word = mix_bits(++counter);
    const ssize_t written_size = write(file.get_descriptor(), block.data(), std::min(sizeof(block), size - offset));
    if (written_size <= 0) return false;
    offset += written_size;
  }
  return true;
}

}  // namespace

ReservedSpace::ReservedSpace(const File& root) : root_(root), path_(root.get_path() / "reserved_space") {
  struct stat status{};
  if (stat(path_.c_str(), &status) == 0 && status.st_blocks * S_BLKSIZE < status.st_size) unlink(path_.c_str());
}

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
    return try_extend_file(create_root_file(root_, path_.filename(), O_WRONLY | O_APPEND), size);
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
