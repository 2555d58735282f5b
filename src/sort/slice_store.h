#pragma once

#include <functional>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "base/page_chains.h"
#include "base/spill_file.h"
#include "sort/slice.h"

namespace tercet {

// Groups slices by range, still encoded: in memory while they fit, and otherwise in a spill file. Thread-safe.
class SliceStore {
 public:
  static constexpr size_t kMaxSliceBytes = 256 * kKiB;
  static constexpr size_t kReadBufferBytes = 2 * kMaxSliceBytes;
  static constexpr size_t kMinMemoryBytes = 768 * kKiB;
  static constexpr size_t kMaxRangeCount = 4096;

  // Charges up to `memory_bytes`, at least kMinMemoryBytes, to `budget`. Every slice has at least `word_count` words.
  SliceStore(MemoryBudget& budget, size_t memory_bytes, size_t range_count, size_t word_count,
             std::function<File()> create_spill_file);
  // Returns the memory_bytes that hold `slice_bytes`, with the bounds and the unused ends of pages.
  static size_t get_memory_bytes(size_t slice_bytes) { return kMinMemoryBytes + slice_bytes + slice_bytes / 16; }
  // Returns the share of its content that a full store writes to the file at once.
  static double get_spill_share(size_t memory_bytes) {
    return std::clamp(4.0 * kMiB / static_cast<double>(memory_bytes), 1.0 / 16, 1.0);
  }

  // `source` replaces the slice's tag.
  void add_slice(size_t range, ByteSpan slice, uint32_t source);
  // Makes take_slices skip the slices of `source`. Must not overlap a call of it.
  void discard_source(uint32_t source) { discarded_sources_.insert(source); }
  // Passes each slice of `range` to `consume`, in no particular order, and frees their memory. `buffer` is padded, and
  // has kReadBufferBytes.
  void take_slices(size_t range, MutableByteSpan buffer, const std::function<void(ByteSpan)>& consume);

  // The remaining methods follow the last add_slice, and count discarded slices too.
  // Returns bounds for the leading words of the records of `range`, as many as the store tracks, which may be none.
  std::span<const WordBounds> get_bounds(size_t range) const;
  uint64_t get_row_count(size_t range) const { return ranges_[range].row_count; }
  uint64_t get_spilled_bytes() const { return spill_size_; }

 private:
  // Slices of one range in the spill file. Each extent is followed by the range's previous Extent.
  struct Extent {
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  struct Range {
    PageChain chain;
    Extent last_extent;
    uint64_t row_count = 0;
  };

  void spill_chains();
  void append_spilled_bytes(ByteSpan bytes);
  void finish_extent(Range& range, uint64_t size);
  void flush_spilled_bytes();

  std::function<File()> create_spill_file_;
  std::set<uint32_t> discarded_sources_;
  std::mutex mutex_;
  Array<Range> ranges_;
  size_t bounded_word_count_;
  Array<WordBounds> bounds_;  // By range, then by word.
  PageArena arena_;
  Reservation spill_reservation_;
  double spill_share_;
  size_t next_spilled_range_ = 0;
  Bytes spill_buffer_;
  std::shared_mutex spill_file_mutex_;
  SpillFile spill_file_;
  uint64_t spill_size_ = 0;  // Includes spill_buffer_.
};

}  // namespace tercet
