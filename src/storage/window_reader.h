// The I/O half of SegmentReader: reads the needed extents of segments into windows, without decoding them.
#pragma once

#include "storage/frame_cursor.h"

namespace tercet {

// The encoded words of some consecutive blocks of one frame.
struct SegmentWindow {
  static constexpr uint32_t kUnusedOffset = UINT32_MAX;
  static constexpr uint32_t kDeferredOffset = UINT32_MAX - 1;
  // Holds any frame, with the alignment of a direct read.
  static constexpr size_t kWholeFrameBytes = kMaxSegmentFrameBytes + 3 * ScanFile::kPageBytes;

  struct BlockPosition {
    uint64_t first_row = 0;
    size_t row_count = 0;
    ProbeMask absent_probes = 0;
  };
  struct StoredWord {
    segment_format::WordEntry entry;
    uint32_t buffer_offset = kUnusedOffset;
  };

  Array<uint8_t> buffer;  // Holds at least one block.
  std::shared_ptr<const OpenSegment> segment;
  uint64_t frame_offset = 0;
  std::vector<BlockPosition> blocks;  // Without those that were skipped.
  std::vector<StoredWord> words;      // By block, then by stored word.
};

class WindowReader {
 public:
  WindowReader(size_t word_count, ReadPlan& plan) : word_count_(word_count), plan_(plan) {}

  // Fills `window`, possibly with no block. Returns false after the last segment. Throws SegmentError.
  bool read_window(SegmentWindow& window);
  // Returns whether a needed extent has been absent from the page cache.
  bool has_missed_cache() const { return has_missed_cache_; }

 private:
  // Decides between a direct read of the frame and the page cache, and starts to fill the latter.
  bool prepare_frame_read(bool can_read_direct);
  void prefetch_sequentially();
  // Returns the needed extents of the blocks [begin, end), joined across gaps of up to `max_gap_bytes`.
  std::vector<FileRange> list_ranges(size_t begin, size_t end, size_t max_gap_bytes, size_t alignment) const;
  size_t find_window_end(size_t buffer_size) const;
  void read_blocks(size_t end, bool is_direct, SegmentWindow& window);

  const segment_format::FrameParser& get_frame() const { return cursor_->get_frame(); }
  ScanFile& get_file() const { return cursor_->get_segment()->file; }

  size_t word_count_;
  ReadPlan& plan_;
  bool has_missed_cache_ = false;

  std::optional<ScanSegment> segment_;
  std::unique_ptr<FrameCursor> cursor_;  // Null between segments.
  uint64_t prefetched_end_ = 0;
  size_t next_block_ = 0;  // 0 between frames.
};

}  // namespace tercet
