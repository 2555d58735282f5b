#pragma once

#include <deque>

#include "base/page_pool.h"
#include "task/task.h"
#include "worker/part_store.h"

namespace tercet {

// Encodes whole row groups of a page stream, and buffers their frames in the memory that is reserved for the part.
class PageStreamFragment final : public PartFragment {
 public:
  // `stream` writes to `part`. See TaskContext::open_part_fragment for the last two parameters.
  PageStreamFragment(MemoryBudget& budget, const PartLayout& layout, PageStreamWriter& stream, PartBuffer& part,
                     size_t dictionary_bytes, std::function<void()> wait_for_turn);
  ~PageStreamFragment() override;

  void append_block(BlockView& block) override;
  void commit_fragment() override;

 private:
  struct BufferedFrame {
    size_t offset = 0;
    PageFrameSummary summary;
  };

  void buffer_frame();
  void write_buffered_frames();

  PageStreamWriter& stream_;
  PartBuffer& part_;
  std::function<void()> wait_for_turn_;
  PageFrameEncoder encoder_;
  Reservation last_buffer_reservation_;  // For the unused bytes of the last buffer.
  std::deque<ScratchArray<uint8_t>> buffers_;
  std::vector<BufferedFrame> frames_;
  size_t buffered_size_ = 0;  // These bytes are reserved through `part_`.
};

}  // namespace tercet
