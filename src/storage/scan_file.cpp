#include "storage/scan_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "base/resource_meter.h"
#include "base/throttle.h"

namespace tercet {
namespace {

// The kernel truncates longer advice to the device's read-ahead size, whose default is this.
constexpr uint64_t kMaxAdviceBytes = 128 * kKiB;
constexpr uint64_t kSectorBytes = 512;

[[noreturn]] void throw_io_error(std::string_view operation, const File& file) {
  throw_error(ErrorCode::kIo, "cannot {} {}: {}", operation, file.get_path().string(),
              std::generic_category().message(errno));
}

}  // namespace

ScanFile::ScanFile(const Path& path) : file_(File::open_for_reading(path)), size_(file_.get_size()) {
  posix_fadvise(file_.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
}

ScanFile::~ScanFile() {
  if (mapping_ != nullptr) munmap(mapping_, size_ + 1);
}

uint64_t ScanFile::count_uncached_bytes(FileRange range) const {
  const uint64_t begin = range.begin / kPageBytes * kPageBytes;
  std::vector<uint8_t> pages(divide_rounding_up(range.end - begin, kPageBytes));
  if (is_disk_throttled(file_)) return pages.size() * kPageBytes;
  std::call_once(mapping_flag_, [&] {
    void* mapping = mmap(nullptr, size_ + 1, PROT_NONE, MAP_SHARED, file_.get_descriptor(), 0);
    if (mapping != MAP_FAILED) mapping_ = mapping;
  });
  if (mapping_ == nullptr) throw_io_error("map", file_);
  if (mincore(static_cast<uint8_t*>(mapping_) + begin, range.end - begin, pages.data()) != 0) {
    throw_io_error("query the cached pages of", file_);
  }
  return std::ranges::count_if(pages, [](uint8_t flags) { return (flags & 1) == 0; }) * kPageBytes;
}

void ScanFile::prefetch_range(FileRange range) const {
  // The first advice becomes requests as large as the device allows. The others add what it was truncated by.
  for (uint64_t begin = range.begin; begin < range.end; begin += kMaxAdviceBytes) {
    const uint64_t size = begin == range.begin ? range.get_size() : std::min(kMaxAdviceBytes, range.end - begin);
    posix_fadvise(file_.get_descriptor(), static_cast<off_t>(begin), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }
}

bool ScanFile::enable_direct_reads() try {
  if (direct_file_.get_descriptor() < 0) direct_file_ = File(file_.get_path(), O_RDONLY | O_DIRECT);
  return true;
} catch (const Error&) {
  return false;
}

void ScanFile::read_direct(FileRange range, uint8_t* output) const {
  const IoScope io_scope(IoKind::kDisk);
  const ssize_t size = pread(direct_file_.get_descriptor(), output, range.get_size(), static_cast<off_t>(range.begin));
  if (size > 0) throttle_read(direct_file_, size);
  // The buffered read completes a short or refused one, or reports the error.
  const uint64_t offset = range.begin + std::max<ssize_t>(size, 0);
  const uint64_t end = std::min(range.end, size_);
  if (offset < end) read_at(offset, {output + (offset - range.begin), end - offset});
}

uint64_t get_thread_device_read_bytes() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * kSectorBytes;
}

uint64_t read_available_memory_bytes() {
  std::ifstream input("/proc/meminfo");
  std::string token;
  while (input >> token && token != "MemAvailable:") {
  }
  uint64_t kibibytes = 0;
  input >> kibibytes;
  return kibibytes * kKiB;
}

}  // namespace tercet
