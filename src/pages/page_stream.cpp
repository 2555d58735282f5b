#include "pages/page_stream.h"

#include "base/hash.h"
#include "pages/block_encoder.h"
#include "record/codec.h"

namespace tercet {
namespace {

// Precedes each page list. A frame without rows ends the stream.
struct FrameHeader {
  uint64_t magic = kPageStreamMagic;
  uint32_t row_count = 0;
  uint32_t list_size = 0;
  uint64_t checksum = 0;
};

// The checksum binds a frame to its stream and position.
uint64_t compute_checksum(SegmentId id, uint64_t first_row, const FrameHeader& header, ByteSpan list) {
  const std::array<uint64_t, 4> position{header.magic, id, first_row, header.row_count};
  return hash_bytes(view_bytes(position), hash_bytes(list));
}

}  // namespace

bool is_page_stream_supported(const Schema& schema) {
  return std::ranges::all_of(list_output_columns(schema, /*has_sign=*/false), &OutputColumn::is_integer_or_address);
}

PageStreamWriter::PageStreamWriter(MemoryBudget& budget, SegmentId id, const Schema& schema, bool has_sign,
                                   size_t dictionary_bytes, Sink sink)
    : sign_word_(schema.get_sign_word()),
      sink_(std::move(sink)),
      encoder_(std::make_unique<BlockEncoder>(budget, schema.get_word_count(), list_output_columns(schema, has_sign),
                                              dictionary_bytes)),
      frame_(budget, sizeof(FrameHeader) + BlockEncoder::get_max_list_size(schema.get_word_count())),
      info_{.id = id} {}

PageStreamWriter::~PageStreamWriter() = default;

size_t PageStreamWriter::get_memory_bytes(size_t word_count) {
  return BlockEncoder::kMinMemoryBytes + sizeof(FrameHeader) + BlockEncoder::get_max_list_size(word_count);
}

void PageStreamWriter::append_block(BlockView& block) {
  const size_t row_count = block.get_row_count();
  if (row_count == 0) return;
  write_frame(row_count, encoder_->encode_block(block, frame_.data() + sizeof(FrameHeader)));
  info_.retraction_count += count_zero_words({block.get_words(sign_word_), row_count});
}

SegmentInfo PageStreamWriter::finish_segment() {
  write_frame(/*row_count=*/0, /*list_size=*/0);
  return info_;
}

void PageStreamWriter::write_frame(size_t row_count, size_t list_size) {
  FrameHeader header{.row_count = static_cast<uint32_t>(row_count), .list_size = static_cast<uint32_t>(list_size)};
  const ByteSpan frame(frame_.data(), sizeof(header) + list_size);
  header.checksum = compute_checksum(info_.id, info_.record_count, header, frame.last(list_size));
  std::memcpy(frame_.data(), &header, sizeof(header));
  sink_(frame);
  info_.size += frame.size();
  info_.record_count += row_count;
}

uint64_t read_page_stream(SegmentId id, const ByteSource& source, PageConsumer& consumer) {
  uint64_t record_count = 0;
  consumer.start_stream();
  while (true) {
    FrameHeader header;
    source(view_mutable_bytes(std::span(&header, 1)));
    const MutableByteSpan buffer = consumer.start_page_list();
    const MutableByteSpan list = buffer.first(header.list_size <= buffer.size() ? header.list_size : 0);
    source(list);
    if (header.list_size != list.size() || header.checksum != compute_checksum(id, record_count, header, list)) {
      throw_error(ErrorCode::kCorrupt, "part {:016x} is corrupt after {} records", id, record_count);
    }
    if (header.row_count == 0) return record_count;
    consumer.finish_page_list(list.size());
    record_count += header.row_count;
  }
}

}  // namespace tercet
