// The I/O half of SegmentReader: reads the needed extents of segments into windows, without decoding them.
#pragma once

#include "storage/scan_file.h"
#include "storage/segment_format.h"

namespace tercet {

// The encoded words of some consecutive blocks of one frame.
struct SegmentWindow {
  static constexpr uint32_t kUnreadOffset = UINT32_MAX;
  // Holds any frame, with the alignment of a direct read.
  static constexpr size_t kWholeFrameBytes = kMaxSegmentFrameBytes + 3 * ScanFile::kPageBytes;

  struct BlockPosition {
    uint64_t first_row = 0;
    size_t row_count = 0;
  };

  Array<uint8_t> buffer;  // Holds at least one block.
  std::shared_ptr<const ScanSegment> segment;
  std::vector<BlockPosition> blocks;  // Without those that were skipped.
  // By block, then by word. An offset refers to `buffer`, or is kUnreadOffset.
  std::vector<segment_format::WordEntry> entries;
};

class WindowReader {
 public:
  WindowReader(size_t word_count, ReadPlan& plan) : word_count_(word_count), plan_(plan) {}

  // Fills `window`, possibly with no block. Returns false after the last segment. Throws SegmentError.
  bool read_window(SegmentWindow& window);
  // Returns whether a needed extent has been absent from the page cache.
  bool has_missed_cache() const { return has_missed_cache_; }

 private:
  void open_segment();
  // Returns false at the end frame.
  bool read_frame_prefix(uint64_t offset);
  void check_end_frame() const;
  // Returns false after the segment's last frame of the plan's kind.
  bool open_next_frame();
  void select_words();
  // Decides between a direct read of the frame and the page cache, and starts to fill the latter.
  bool prepare_frame_read(bool can_read_direct);
  void prefetch_sequentially();
  // Returns the needed extents of the blocks [begin, end), joined across gaps of up to `max_gap_bytes`.
  std::vector<FileRange> list_ranges(size_t begin, size_t end, size_t max_gap_bytes, size_t alignment) const;
  size_t find_window_end(size_t buffer_size) const;
  void read_blocks(size_t end, bool is_direct, SegmentWindow& window);

  bool is_needed(size_t word, size_t block) const { return is_needed_[block * word_count_ + word] != 0; }

  size_t word_count_;
  ReadPlan& plan_;
  bool has_missed_cache_ = false;

  std::shared_ptr<const ScanSegment> segment_;
  std::unique_ptr<ScanFile> file_;  // Null between segments.
  uint64_t next_frame_offset_ = 0;  // 0 after the last sample frame.
  uint64_t prefetched_end_ = 0;
  uint64_t next_row_ = 0;

  segment_format::FrameParser parser_;
  size_t next_block_ = 0;           // 0 between frames.
  std::vector<uint8_t> is_needed_;  // By block, then by word.
};

}  // namespace tercet
