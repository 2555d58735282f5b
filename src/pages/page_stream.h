// The form in which a part waits for its exporter: the checksummed page lists of its blocks. The reducer encodes them
// while a block is in its cache, and the exporter of a Parquet file only arranges them. It is never stored.
#pragma once

#include "pages/page.h"
#include "storage/segment.h"

namespace tercet {

class BlockEncoder;

// The first 8 bytes of a page stream, which distinguish it from a segment.
inline constexpr uint64_t kPageStreamMagic = 0x4750544543524554;  // "TERCETPG"

// Returns whether every column is an integer or an address. Other columns need a general compressor, whose time would
// be lost in an export to another format.
bool is_page_stream_supported(const Schema& schema);

// What a frame's header needs besides the frame's position in its stream.
struct PageFrameSummary {
  uint32_t row_count = 0;
  uint32_t retraction_count = 0;
  uint32_t list_size = 0;
  uint64_t list_hash = 0;
};

struct PageFrame {
  using HeaderBytes = std::array<uint8_t, 24>;

  PageFrameSummary summary;
  MutableByteSpan bytes;  // Room for the header, and then the page list.
};

// Encodes one frame at a time.
class PageFrameEncoder {
 public:
  PageFrameEncoder(MemoryBudget& budget, const Schema& schema, bool has_sign, size_t dictionary_bytes);
  ~PageFrameEncoder();

  // See BlockEncoder.
  void prefer_dictionaries();
  // Replaces the frame. `block` is not empty.
  void encode_block(BlockView& block);
  // Makes the frame, which has not been taken, the last of its row group.
  void end_row_group();
  // The result is valid until the next encode_block. A second call returns a frame without rows.
  PageFrame take_frame();

 private:
  size_t sign_word_;
  std::unique_ptr<BlockEncoder> encoder_;
  Array<uint8_t> frame_;
  PageFrameSummary summary_;
};

class PageStreamWriter final : public SegmentEncoder {
 public:
  PageStreamWriter(MemoryBudget& budget, SegmentId id, const Schema& schema, bool has_sign, size_t dictionary_bytes,
                   Sink sink);
  // Excludes `dictionary_bytes`.
  static size_t get_memory_bytes(size_t word_count);

  void append_block(BlockView& block) override;
  SegmentInfo finish_segment() override;

  // These two also take whole row groups of other encoders.
  void write_frame(const PageFrame& frame);
  // Returns the header of the stream's next frame, which the caller writes.
  PageFrame::HeaderBytes register_frame(const PageFrameSummary& summary);

 private:
  Sink sink_;
  PageFrameEncoder encoder_;
  SegmentInfo info_;
};

// Passes each page list of stream `id` to `consumer`, and returns the number of records. Throws kCorrupt.
uint64_t read_page_stream(SegmentId id, const ByteSource& source, PageConsumer& consumer);

}  // namespace tercet
