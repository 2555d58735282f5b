#include "exchange/scratch_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/error.h"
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

std::shared_ptr<File> share_scratch_file(File file) {
  return {new File(std::move(file)), [](File* shared_file) {
            if (unlink(shared_file->get_path().c_str()) == 0) truncate_in_steps(shared_file->get_descriptor());
            delete shared_file;
          }};
}

// One call covers up to 2 MiB, so that the disk gets large requests. All its vectors name one small buffer.
void load_into_page_cache(const File& file, uint64_t offset, uint64_t size) {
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
