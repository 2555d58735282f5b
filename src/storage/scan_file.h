#pragma once

#include <mutex>

#include <optional>

#include "base/file.h"

namespace tercet {

struct FileRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t get_size() const { return end - begin; }
};

// An immutable file whose reader decides what the device transfers: the kernel's read-ahead is off.
class ScanFile {
 public:
  static constexpr size_t kPageBytes = 4 * kKiB;

  explicit ScanFile(const Path& path);
  ScanFile(const ScanFile&) = delete;
  ScanFile& operator=(const ScanFile&) = delete;
  ~ScanFile();

  uint64_t get_size() const { return size_; }
  // Returns the size of the pages of `range` that are not in the page cache.
  uint64_t count_uncached_bytes(FileRange range) const;
  // Starts to read `range` into the page cache.
  void prefetch_range(FileRange range) const;
  void read_at(uint64_t offset, MutableByteSpan output) const { file_.read_at(offset, output); }

  // Returns false if the file system does not support read_direct.
  bool enable_direct_reads();
  // Reads without the page cache. `range` and `output` are aligned to kPageBytes, so `range` may end after the file.
  void read_direct(FileRange range, uint8_t* output) const;

 private:
  File file_;
  File direct_file_;
  uint64_t size_;
  mutable std::once_flag mapping_flag_;
  mutable void* mapping_ = nullptr;  // Only for mincore, which most files of a lookup do not need.
};

// Returns the bytes that the calling thread has requested from devices, as the kernel counts them.
uint64_t get_thread_device_read_bytes();

// Returns the kernel's estimate of the memory that is free or reclaimable.
uint64_t read_available_memory_bytes();

}  // namespace tercet
