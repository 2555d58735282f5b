// Consecutive key ranges of a sorted run share a block, the device pages around it, a directory and the segment's
// index. The scan of one range keeps those bytes in memory for the next, so that each byte is read from the device
// once. With spare memory, it also reads each word ahead to a multiple of the *read alignment*, so that several ranges
// share one device request.
#pragma once

#include <map>
#include <mutex>

#include "base/memory.h"
#include "storage/scan_file.h"

namespace tercet {

// Returns the memory that a BoundaryCache takes for one sorted run, which is also what a range's scan reads in excess
// without it.
size_t estimate_boundary_bytes(size_t word_count, double stored_bytes_per_record);
// Returns an upper estimate of the device requests for `rows_per_range` rows of one sorted run, with a BoundaryCache
// whose limit is `cache_bytes_per_run` times the number of runs.
double estimate_range_read_count(size_t word_count, double stored_bytes_per_record, double rows_per_range,
                                 double cache_bytes_per_run);

// Copies of ranges of one file.
class RetainedRanges {
 public:
  // Fills `output` from the copies, and from `file` where there is none.
  void read_at(const ScanFile& file, uint64_t offset, MutableByteSpan output) const;
  // Returns `range` without the leading bytes that have a copy.
  FileRange trim_range(FileRange range) const;
  // Copies `bytes`, which start at `offset`, and the rest of the file up to `end`, unless `budget` is exhausted.
  void retain_range(MemoryBudget& budget, const ScanFile& file, uint64_t offset, ByteSpan bytes, uint64_t end = 0);
  // Frees the copies for which retain_range has not been called since the previous call of this method.
  void release_stale_ranges();
  bool is_empty() const { return copies_.empty(); }
  // Returns the number of copies that include bytes which were read ahead.
  size_t count_extended_copies() const;
  // Returns the memory that the copies would take without reading ahead.
  size_t sum_required_bytes() const;

 private:
  struct Copy {
    Reservation reservation;
    Bytes bytes;
    size_t required_size = 0;
    bool is_stale = false;
  };

  // Returns the copied bytes from `offset` to the end of their copy, which may be none.
  ByteSpan find_bytes(uint64_t offset) const;

  std::map<uint64_t, Copy> copies_;  // By offset.
};

// Shared by the scans of one ascending sequence of key ranges. Thread-safe.
class BoundaryCache {
 public:
  explicit BoundaryCache(size_t limit_bytes) : budget_(limit_bytes) {}

  MemoryBudget& get_budget() { return budget_; }
  // Called before each scan task. The scans of later ranges have larger IDs. Frees the ranges of segments that other
  // workers now scan, and adapts the read alignment to the spare memory.
  void start_scan(uint64_t scan_id);
  size_t get_read_alignment() const { return read_alignment_; }
  RetainedRanges take_ranges(SegmentId id);
  void store_ranges(SegmentId id, RetainedRanges ranges);

 private:
  struct Entry {
    RetainedRanges ranges;
    size_t idle_scan_count = 0;
  };

  MemoryBudget budget_;
  std::atomic<size_t> read_alignment_ = ScanFile::kPageBytes;
  std::mutex mutex_;
  uint64_t last_scan_id_ = 0;
  std::map<SegmentId, Entry> segments_;
};

}  // namespace tercet
