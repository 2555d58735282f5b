#pragma once

#include "sort/block_projection.h"
#include "storage/segment.h"

namespace tercet {

// Passes a part's blocks to its encoder, and adds to `checksum` a value that depends only on the rows and their order.
class ChecksummingEncoder final : public SegmentEncoder {
 public:
  ChecksummingEncoder(std::unique_ptr<SegmentEncoder> encoder, size_t word_count, uint64_t& checksum);

  void append_block(BlockView& block) override;
  SegmentInfo finish_segment() override { return encoder_->finish_segment(); }

 private:
  std::unique_ptr<SegmentEncoder> encoder_;
  std::vector<uint32_t> source_words_;
  BlockProjection rows_;  // Has a last word for the row's index.
  uint64_t row_count_ = 0;
  uint64_t& checksum_;
};

}  // namespace tercet
