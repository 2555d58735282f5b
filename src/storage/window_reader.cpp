#include "storage/window_reader.h"

namespace tercet {

using namespace segment_format;

namespace {

// A device transfers this many unneeded bytes in less time than another operation takes.
constexpr size_t kMaxDeviceGapBytes = 32 * kKiB;
constexpr size_t kSequentialPrefetchBytes = 2 * kMiB;

}  // namespace

bool WindowReader::read_window(SegmentWindow& window) {
  window.blocks.clear();
  window.words.clear();
  window.segment.reset();
  if (!cursor_) segment_ = plan_.claim_segment();
  if (!segment_) return false;
  const uint64_t earlier_read_bytes = get_thread_device_read_bytes();
  try {
    if (!cursor_) cursor_ = std::make_unique<FrameCursor>(*segment_, word_count_, plan_);
    if (next_block_ > 0 || cursor_->advance_frame()) {
      const bool is_direct =
          next_block_ == 0 && prepare_frame_read(window.buffer.size() >= SegmentWindow::kWholeFrameBytes);
      read_blocks(find_window_end(window.buffer.size()), is_direct, window);
    } else {
      cursor_.reset();
      prefetched_end_ = 0;
    }
  } catch (const Error& error) {
    throw SegmentError(error, *segment_);
  }
  plan_.counters.storage_read_bytes += get_thread_device_read_bytes() - earlier_read_bytes;
  return true;
}

bool WindowReader::prepare_frame_read(bool can_read_direct) {
  const FrameParser& frame = get_frame();
  if (frame.file.version == kSingleBlockVersion) {
    if (plan_.block_kind == BlockKind::kRecords) prefetch_sequentially();
    return false;
  }
  // The gaps of a slice belong to other slices. Its many small requests run concurrently only through the page cache.
  const bool is_sliced = cursor_->is_sliced();
  std::vector<FileRange> ranges = list_ranges(0, frame.block_count, is_sliced ? 0 : kMaxDeviceGapBytes, 1);
  for (FileRange& range : ranges) range = cursor_->trim_range(range);
  std::erase_if(ranges, [](const FileRange& range) { return range.get_size() == 0; });
  for (FileRange& range : ranges) range.end = cursor_->find_read_ahead_end(range.end);
  int64_t size = 0;
  int64_t uncached_size = 0;
  for (const FileRange& range : ranges) {
    size += static_cast<int64_t>(range.get_size());
    uncached_size += static_cast<int64_t>(get_file().count_uncached_bytes(range));
  }
  const bool is_cacheable = (plan_.cacheable_bytes -= size) >= 0;
  if (uncached_size == 0) return false;
  has_missed_cache_ = true;
  if (can_read_direct && !is_sliced && !is_cacheable && 2 * uncached_size > size && get_file().enable_direct_reads())
    return true;
  for (const FileRange& range : ranges) get_file().prefetch_range(range);
  return false;
}

// The extents of a frame with one block are too small to be read selectively.
void WindowReader::prefetch_sequentially() {
  const FrameParser& frame = get_frame();
  while (prefetched_end_ < std::min(get_file().get_size(), frame.offset + kSequentialPrefetchBytes)) {
    const FileRange range{prefetched_end_, std::min(get_file().get_size(), prefetched_end_ + kSequentialPrefetchBytes)};
    if (get_file().count_uncached_bytes(range) > 0) get_file().prefetch_range(range);
    prefetched_end_ = range.end;
  }
}

std::vector<FileRange> WindowReader::list_ranges(size_t begin, size_t end, size_t max_gap_bytes,
                                                 size_t alignment) const {
  const FrameParser& frame = get_frame();
  std::vector<FileRange> ranges;
  for (size_t word = 0; word < frame.file.word_count; ++word) {
    for (size_t block = begin; block < end; ++block) {
      if (cursor_->get_use(word, block) != kNeededWord) continue;
      const WordEntry& entry = frame.get_entry(word, block);
      const uint64_t offset = frame.offset + entry.offset;
      const FileRange range{offset & -alignment, (offset + entry.size + alignment - 1) & -alignment};
      if (ranges.empty() || range.begin > ranges.back().end + max_gap_bytes) ranges.push_back(range);
      ranges.back().end = range.end;
    }
  }
  return ranges;
}

size_t WindowReader::find_window_end(size_t buffer_size) const {
  const FrameParser& frame = get_frame();
  size_t size = 0;
  for (size_t block = next_block_; block < frame.block_count; ++block) {
    for (size_t word = 0; word < frame.file.word_count; ++word) {
      if (cursor_->get_use(word, block) == kNeededWord) size += frame.get_entry(word, block).size;
    }
    if (size > buffer_size) return block;
  }
  return frame.block_count;
}

void WindowReader::read_blocks(size_t end, bool is_direct, SegmentWindow& window) {
  const FrameParser& frame = get_frame();
  const size_t alignment = is_direct ? ScanFile::kPageBytes : 1;
  const std::vector<FileRange> ranges = list_ranges(next_block_, end, is_direct ? kMaxDeviceGapBytes : 0, alignment);
  std::vector<size_t> buffer_offsets;
  size_t buffer_offset = -reinterpret_cast<uintptr_t>(window.buffer.data()) % alignment;
  size_t uncounted_row_count = 0;
  for (size_t block = next_block_; block < end; ++block) uncounted_row_count += frame.get_block_row_count(block);
  const size_t rows_per_range = uncounted_row_count / std::max<size_t>(ranges.size(), 1);
  for (const FileRange& range : ranges) {
    uint8_t* const output = window.buffer.data() + buffer_offset;
    is_direct ? get_file().read_direct(range, output) : cursor_->read_at(range.begin, {output, range.get_size()});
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

  window.segment = cursor_->get_segment();
  window.frame_offset = frame.offset;
  for (size_t block = next_block_; block < end; ++block) {
    if (!cursor_->is_block_selected(block)) continue;
    window.blocks.push_back({.first_row = cursor_->get_first_row(block),
                             .row_count = frame.get_block_row_count(block),
                             .absent_probes = cursor_->get_absent_probes(block)});
    const bool is_boundary_block = cursor_->is_boundary_block(block);
    for (size_t word = 0; word < frame.file.get_stored_word_count(); ++word) {
      auto& [entry, word_offset] = window.words.emplace_back(frame.get_entry(word, block));
      const uint8_t use = cursor_->get_use(word, block);
      if (use == kDeferredWord) word_offset = SegmentWindow::kDeferredOffset;
      if (use != kNeededWord) continue;
      word_offset = find_buffer_offset(frame.offset + entry.offset);
      if (is_boundary_block)
        cursor_->retain_word(frame.offset + entry.offset, {&window.buffer[word_offset], entry.size});
    }
  }
  plan_.counters.scanned_record_count += uncounted_row_count;
  next_block_ = end == frame.block_count ? 0 : end;
}

}  // namespace tercet
