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

class PageStreamWriter final : public SegmentEncoder {
 public:
  PageStreamWriter(MemoryBudget& budget, SegmentId id, const Schema& schema, bool has_sign, size_t dictionary_bytes,
                   Sink sink);
  ~PageStreamWriter() override;
  // Excludes `dictionary_bytes`.
  static size_t get_memory_bytes(size_t word_count);

  void append_block(BlockView& block) override;
  SegmentInfo finish_segment() override;

 private:
  void write_frame(size_t row_count, size_t list_size);

  size_t sign_word_;
  Sink sink_;
  std::unique_ptr<BlockEncoder> encoder_;
  Array<uint8_t> frame_;
  SegmentInfo info_;
};

// Passes each page list of stream `id` to `consumer`, and returns the number of records. Throws kCorrupt.
uint64_t read_page_stream(SegmentId id, const ByteSource& source, PageConsumer& consumer);

}  // namespace tercet
