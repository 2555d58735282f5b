#include "exchange/scratch_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/error.h"
#include "base/throttle.h"
#include "base/write_pacing.h"

namespace tercet {
namespace {

constexpr uint64_t kPageBytes = 4 * kKiB;

// Returns false if the kernel cannot tell, as before Linux 6.5.
bool is_cached(const File& file, uint64_t offset, uint64_t size) {
  constexpr long kCachestatCall = 451;
  const std::array<uint64_t, 2> range = {offset, size};
  std::array<uint64_t, 5> page_counts{};  // The cached pages come first.
  return syscall(kCachestatCall, file.get_descriptor(), range.data(), page_counts.data(), 0) == 0 &&
         page_counts[0] == divide_rounding_up(offset + size, kPageBytes) - offset / kPageBytes;
}

}  // namespace

void delete_scratch_file(File& file) {
  if (unlink(file.get_path().c_str()) == 0) truncate_in_steps(file.get_descriptor());
}

ScratchFile::~ScratchFile() {
  try {
    File file(path_, O_RDWR);
    delete_file_(file);
  } catch (const std::exception&) {
    unlink(path_.c_str());
  }
}

std::shared_ptr<File> ScratchFile::share_descriptor(std::weak_ptr<File>& shared_file, int flags) {
  struct OpenFile {
    std::shared_ptr<ScratchFile> owner;
    File file;
  };
  const std::scoped_lock lock(mutex_);
  if (std::shared_ptr<File> file = shared_file.lock()) return file;
  const auto opened = std::make_shared<OpenFile>(shared_from_this(), File(path_, flags));
  std::shared_ptr<File> file(opened, &opened->file);
  shared_file = file;
  return file;
}

std::shared_ptr<File> ScratchFile::create_file() { return share_descriptor(file_, O_RDWR | O_CREAT); }

std::shared_ptr<File> ScratchFile::open_file() { return share_descriptor(file_, O_RDWR); }

std::shared_ptr<File> ScratchFile::open_direct_file() {
  std::shared_ptr<File> file = share_descriptor(direct_file_, O_RDONLY);
  set_direct_io(*file, true);
  return file;
}

// One call covers up to 2 MiB, so that the disk gets large requests. All its vectors name one small buffer.
void load_into_page_cache(const File& file, uint64_t offset, uint64_t size) {
  throttle_preload(file, size);
  if (is_cached(file, offset, size) && offset + size <= file.get_size()) return;
  std::array<uint8_t, 16 * kKiB> discarded_bytes;
  std::array<iovec, 128> vectors;
  while (size > 0) {
    size_t count = 0;
    for (uint64_t rest = size; rest > 0 && count < vectors.size(); rest -= vectors[count++].iov_len) {
      vectors[count] = {discarded_bytes.data(), std::min<uint64_t>(rest, discarded_bytes.size())};
    }
    const ssize_t result = preadv(file.get_descriptor(), vectors.data(), count, static_cast<off_t>(offset));
    if (result < 0 && errno == EINTR) continue;
    if (result < 0) throw_error(ErrorCode::kIo, "cannot read {}: {}", file.get_path().string(), strerrordesc_np(errno));
    if (result == 0) throw_error(ErrorCode::kCorrupt, "{} is truncated at offset {}", file.get_path().string(), offset);
    offset += result;
    size -= result;
  }
}

void disable_read_ahead(const File& file) { posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM); }

void set_direct_io(const File& file, bool is_direct) {
  fcntl(file.get_descriptor(), F_SETFL, is_direct ? O_DIRECT : 0);
}

}  // namespace tercet
