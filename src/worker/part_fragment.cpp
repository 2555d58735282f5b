#include "worker/part_fragment.h"

#include "base/failpoint.h"

namespace tercet {

PageStreamFragment::PageStreamFragment(MemoryBudget& budget, const PartLayout& layout, PageStreamWriter& stream,
                                       PartBuffer& part, size_t dictionary_bytes, std::function<void()> wait_for_turn)
    : stream_(stream),
      part_(part),
      wait_for_turn_(std::move(wait_for_turn)),
      encoder_(budget, layout.schema, layout.has_sign, dictionary_bytes),
      last_buffer_reservation_(budget, kBufferBytes) {
  encoder_.prefer_dictionaries();  // Offsets the bytes that its short last row group costs.
}

PageStreamFragment::~PageStreamFragment() {
  buffers_.clear();
  if (buffered_size_ > 0) part_.release_bytes(buffered_size_);
}

void PageStreamFragment::append_block(BlockView& block) {
  if (block.get_row_count() == 0) return;
  buffer_frame();
  encoder_.encode_block(block);
}

void PageStreamFragment::commit_fragment() {
  encoder_.end_row_group();
  buffer_frame();
  write_buffered_frames();
}

void PageStreamFragment::buffer_frame() {
  const PageFrame frame = encoder_.take_frame();
  if (frame.summary.row_count == 0) return;
  const bool is_forced_to_wait = frames_.size() == 1 && evaluate_failpoint("part.deny_fragment_memory");
  if (is_forced_to_wait || !part_.try_reserve_bytes(frame.bytes.size())) {
    write_buffered_frames();
    return stream_.write_frame(frame);
  }
  size_t offset = std::exchange(buffered_size_, buffered_size_ + frame.bytes.size());
  frames_.push_back({offset, frame.summary});
  while (offset < buffered_size_) {
    if (offset % kBufferBytes == 0) buffers_.emplace_back(get_unlimited_budget(), kBufferBytes);
    const size_t size = std::min(buffered_size_ - offset, kBufferBytes - offset % kBufferBytes);
    std::memcpy(&buffers_.back()[offset % kBufferBytes], frame.bytes.last(buffered_size_ - offset).data(), size);
    offset += size;
  }
}

void PageStreamFragment::write_buffered_frames() {
  wait_for_turn_();
  for (auto [offset, summary] : std::exchange(frames_, {})) {
    for (const uint8_t byte : stream_.register_frame(summary)) {
      buffers_[offset / kBufferBytes][offset % kBufferBytes] = byte;
      ++offset;
    }
  }
  for (; !buffers_.empty(); buffers_.pop_front()) {
    const size_t size = std::min(buffered_size_, kBufferBytes);
    part_.append_reserved_bytes(buffers_.front().first(size));
    buffered_size_ -= size;
  }
}

}  // namespace tercet
