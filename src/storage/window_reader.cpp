#include "storage/window_reader.h"

namespace tercet {

using namespace segment_format;

namespace {

// A device transfers this many unneeded bytes in less time than another operation takes.
constexpr size_t kMaxDeviceGapBytes = 32 * kKiB;
constexpr size_t kSequentialPrefetchBytes = 2 * kMiB;

// A block of which only the directory has been read.
class BlockBounds final : public BlockView {
 public:
  BlockBounds(const FrameParser& parser, size_t index) : parser_(parser), index_(index) {}
  size_t get_row_count() const override { return parser_.get_block_row_count(index_); }
  WordBounds get_bounds(size_t word) const override { return parser_.get_entry(word, index_).bounds; }
  const Word* get_words(size_t word) override {
    throw_error(ErrorCode::kInternal, "word {} was accessed before its block was read", word);
  }

 private:
  const FrameParser& parser_;
  size_t index_;
};

}  // namespace

bool WindowReader::read_window(SegmentWindow& window) {
  window.blocks.clear();
  window.entries.clear();
  if (!file_) {
    std::optional<ScanSegment> segment = plan_.claim_segment();
    if (!segment) return false;
    segment_ = std::make_shared<ScanSegment>(std::move(*segment));
  }
  window.segment = segment_;
  const uint64_t earlier_read_bytes = get_thread_device_read_bytes();
  try {
    if (!file_) open_segment();
    if (next_block_ > 0 || open_next_frame()) {
      const bool is_direct =
          next_block_ == 0 && prepare_frame_read(window.buffer.size() >= SegmentWindow::kWholeFrameBytes);
      read_blocks(find_window_end(window.buffer.size()), is_direct, window);
    } else {
      file_.reset();
    }
  } catch (const Error& error) {
    throw SegmentError(error, *segment_);
  }
  plan_.counters.storage_read_bytes += get_thread_device_read_bytes() - earlier_read_bytes;
  return true;
}

void WindowReader::open_segment() {
  const SegmentInfo& expected = segment_->info;
  file_ = std::make_unique<ScanFile>(segment_->path);
  parser_.name = "the segment";
  parser_.read_file_header([&](MutableByteSpan output) { file_->read_at(0, output); });
  parser_.check_word_count(word_count_);
  parser_.check_condition(parser_.file.id == expected.id, "the segment ID differs from the catalog's");
  parser_.check_condition(
      file_->get_size() == expected.size && expected.size >= sizeof(FileHeader) + sizeof(FrameHeader),
      "the file size differs from the catalog's");
  next_frame_offset_ = sizeof(FileHeader);
  prefetched_end_ = 0;
  next_row_ = 0;
  if (plan_.block_kind == BlockKind::kSample) {
    parser_.check_condition(!read_frame_prefix(expected.size - sizeof(FrameHeader)), "the end frame is missing");
    next_frame_offset_ = parser_.frame.previous_sample_offset;
  }
}

bool WindowReader::read_frame_prefix(uint64_t offset) {
  const bool has_blocks = parser_.read_frame_prefix(offset, [&](MutableByteSpan output) {
    file_->read_at(offset, output);
    offset += output.size();
  });
  if (!has_blocks) check_end_frame();
  return has_blocks;
}

void WindowReader::check_end_frame() const {
  const uint64_t expected_count = segment_->info.record_count;
  parser_.check_condition(parser_.frame.record_count == expected_count &&
                              (plan_.block_kind == BlockKind::kSample || next_row_ == expected_count),
                          "the record count differs from the catalog's");
}

bool WindowReader::open_next_frame() {
  const bool is_sample = plan_.block_kind == BlockKind::kSample;
  while (next_frame_offset_ != 0 && read_frame_prefix(next_frame_offset_)) {
    next_frame_offset_ = is_sample ? parser_.frame.previous_sample_offset : parser_.offset + parser_.get_frame_size();
    if (parser_.frame.kind == (is_sample ? FrameKind::kSample : FrameKind::kRecords)) {
      select_words();
      return true;
    }
  }
  return false;
}

void WindowReader::select_words() {
  is_needed_.assign(parser_.entries.size(), plan_.select_words ? 0 : 1);
  if (!plan_.select_words) return;
  for (size_t block = 0; block < parser_.block_count; ++block) {
    BlockBounds bounds(parser_, block);
    plan_.select_words(bounds, std::span(is_needed_).subspan(block * word_count_, word_count_));
  }
}

bool WindowReader::prepare_frame_read(bool can_read_direct) {
  if (parser_.file.version == kSingleBlockVersion) {
    if (plan_.block_kind == BlockKind::kRecords) prefetch_sequentially();
    return false;
  }
  const std::vector<FileRange> ranges = list_ranges(0, parser_.block_count, kMaxDeviceGapBytes, 1);
  int64_t size = 0;
  int64_t uncached_size = 0;
  for (const FileRange& range : ranges) {
    size += static_cast<int64_t>(range.get_size());
    uncached_size += static_cast<int64_t>(file_->count_uncached_bytes(range));
  }
  const bool is_cacheable = (plan_.cacheable_bytes -= size) >= 0;
  if (uncached_size == 0) return false;
  has_missed_cache_ = true;
  if (can_read_direct && !is_cacheable && 2 * uncached_size > size && file_->enable_direct_reads()) return true;
  for (const FileRange& range : ranges) file_->prefetch_range(range);
  return false;
}

// The extents of a frame with one block are too small to be read selectively.
void WindowReader::prefetch_sequentially() {
  while (prefetched_end_ < std::min(file_->get_size(), parser_.offset + kSequentialPrefetchBytes)) {
    const FileRange range{prefetched_end_, std::min(file_->get_size(), prefetched_end_ + kSequentialPrefetchBytes)};
    if (file_->count_uncached_bytes(range) > 0) file_->prefetch_range(range);
    prefetched_end_ = range.end;
  }
}

std::vector<FileRange> WindowReader::list_ranges(size_t begin, size_t end, size_t max_gap_bytes,
                                                 size_t alignment) const {
  std::vector<FileRange> ranges;
  for (size_t word = 0; word < word_count_; ++word) {
    for (size_t block = begin; block < end; ++block) {
      if (!is_needed(word, block)) continue;
      const WordEntry& entry = parser_.get_entry(word, block);
      const uint64_t offset = parser_.offset + entry.offset;
      const FileRange range{offset & -alignment, (offset + entry.size + alignment - 1) & -alignment};
      if (ranges.empty() || range.begin > ranges.back().end + max_gap_bytes) ranges.push_back(range);
      ranges.back().end = range.end;
    }
  }
  return ranges;
}

size_t WindowReader::find_window_end(size_t buffer_size) const {
  size_t size = 0;
  for (size_t block = next_block_; block < parser_.block_count; ++block) {
    for (size_t word = 0; word < word_count_; ++word) {
      if (is_needed(word, block)) size += parser_.get_entry(word, block).size;
    }
    if (size > buffer_size) return block;
  }
  return parser_.block_count;
}

void WindowReader::read_blocks(size_t end, bool is_direct, SegmentWindow& window) {
  const size_t alignment = is_direct ? ScanFile::kPageBytes : 1;
  const std::vector<FileRange> ranges = list_ranges(next_block_, end, is_direct ? kMaxDeviceGapBytes : 0, alignment);
  std::vector<size_t> buffer_offsets;
  size_t buffer_offset = -reinterpret_cast<uintptr_t>(window.buffer.data()) % alignment;
  size_t uncounted_row_count = 0;
  for (size_t block = next_block_; block < end; ++block) uncounted_row_count += parser_.get_block_row_count(block);
  const size_t rows_per_range = uncounted_row_count / std::max<size_t>(ranges.size(), 1);
  for (const FileRange& range : ranges) {
    uint8_t* const output = window.buffer.data() + buffer_offset;
    is_direct ? file_->read_direct(range, output) : file_->read_at(range.begin, {output, range.get_size()});
    buffer_offsets.push_back(buffer_offset);
    buffer_offset += range.get_size();
    // On a slow disk, a whole window takes longer than the leader waits for progress.
    plan_.counters.scanned_record_count += rows_per_range;
    uncounted_row_count -= rows_per_range;
  }
  const auto find_buffer_offset = [&](uint64_t offset) {
    const size_t index = std::ranges::upper_bound(ranges, offset, {}, &FileRange::begin) - ranges.begin() - 1;
    return buffer_offsets[index] + (offset - ranges[index].begin);
  };

  for (size_t block = next_block_; block < end; ++block) {
    const size_t row_count = parser_.get_block_row_count(block);
    if (std::ranges::contains(std::span(is_needed_).subspan(block * word_count_, word_count_), 1)) {
      window.blocks.push_back({.first_row = next_row_, .row_count = row_count});
      for (size_t word = 0; word < word_count_; ++word) {
        WordEntry& entry = window.entries.emplace_back(parser_.get_entry(word, block));
        entry.offset =
            is_needed(word, block) ? find_buffer_offset(parser_.offset + entry.offset) : SegmentWindow::kUnreadOffset;
      }
    }
    next_row_ += row_count;
  }
  plan_.counters.scanned_record_count += uncounted_row_count;
  next_block_ = end == parser_.block_count ? 0 : end;
}

}  // namespace tercet
