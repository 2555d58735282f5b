// Reads extents of files that are larger than memory into reused buffers. Through the page cache, the same reads take
// several times the CPU time; see journal/design/shuffle-write-once.md.
#pragma once

#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <condition_variable>
#include <mutex>

#include "base/file.h"
#include "base/memory.h"

namespace tercet {

// The buffers of a worker's DirectReads, allocated on first use. Thread-safe.
class DirectReadPool {
 public:
  explicit DirectReadPool(size_t memory_bytes) : block_count_(memory_bytes / kBlockBytes) {}
  ~DirectReadPool();

 private:
  friend class DirectReads;
  static constexpr size_t kBlockBytes = 64 * kKiB;

  const size_t block_count_;
  std::mutex mutex_;
  std::condition_variable released_condition_;
  void* memory_ = nullptr;
  std::vector<uint8_t*> free_blocks_;
  std::vector<aio_context_t> free_contexts_;  // Destroying one takes tens of milliseconds.
};

// Reads that the disk gets all at once. Their buffers return to the pool with this object.
class DirectReads {
 public:
  explicit DirectReads(std::shared_ptr<DirectReadPool> pool) : pool_(std::move(pool)) {}
  DirectReads(const DirectReads&) = delete;
  ~DirectReads();

  // `file` is open for direct I/O. Returns false if this object has its share of the pool, or if the pool is empty.
  // Only the first read waits for buffers, and briefly, since a stalled client can hold them.
  bool try_add_read(std::shared_ptr<const File> file, uint64_t offset, uint64_t size);
  size_t get_read_count() const { return reads_.size(); }
  bool has_reads() const { return !reads_.empty(); }
  // Returns the bytes of all reads, in order. Throws kIo, or kCorrupt if a file is too short.
  std::vector<ByteSpan> execute_reads();

 private:
  struct Read {
    std::shared_ptr<const File> file;
    uint64_t offset = 0;
    uint64_t size = 0;
    std::vector<iovec> blocks;  // Hold the aligned range around the requested one.
  };

  // Returns the result of each read's system call.
  std::vector<int64_t> submit_reads(aio_context_t context);

  std::shared_ptr<DirectReadPool> pool_;
  std::vector<Read> reads_;
  size_t block_count_ = 0;
};

}  // namespace tercet
