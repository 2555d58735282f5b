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
uint64_t compute_checksum(SegmentId id, uint64_t first_row, const FrameHeader& header, uint64_t list_hash) {
  const std::array<uint64_t, 4> position{header.magic, id, first_row, header.row_count};
  return hash_bytes(view_bytes(position), list_hash);
}

}  // namespace

bool is_page_stream_supported(const Schema& schema) {
  return std::ranges::all_of(list_output_columns(schema, /*has_sign=*/false), &OutputColumn::is_integer_or_address);
}

PageFrameEncoder::PageFrameEncoder(MemoryBudget& budget, const Schema& schema, bool has_sign, size_t dictionary_bytes)
    : sign_word_(schema.get_sign_word()),
      encoder_(std::make_unique<BlockEncoder>(budget, schema.get_word_count(), list_output_columns(schema, has_sign),
                                              dictionary_bytes)),
      frame_(budget, sizeof(FrameHeader) + BlockEncoder::get_max_list_size(schema.get_word_count())) {}

PageFrameEncoder::~PageFrameEncoder() = default;

void PageFrameEncoder::prefer_dictionaries() { encoder_->prefer_dictionaries(); }

void PageFrameEncoder::encode_block(BlockView& block) {
  summary_.row_count = block.get_row_count();
  summary_.list_size = encoder_->encode_block(block, frame_.data() + sizeof(FrameHeader));
  summary_.retraction_count = count_zero_words({block.get_words(sign_word_), block.get_row_count()});
}

void PageFrameEncoder::end_row_group() {
  summary_.list_size += encoder_->end_row_group(frame_.data() + sizeof(FrameHeader) + summary_.list_size);
}

PageFrame PageFrameEncoder::take_frame() {
  const MutableByteSpan bytes(frame_.data(), sizeof(FrameHeader) + summary_.list_size);
  summary_.list_hash = hash_bytes(ByteSpan(bytes).last(summary_.list_size));
  return {std::exchange(summary_, {}), bytes};
}

PageStreamWriter::PageStreamWriter(MemoryBudget& budget, SegmentId id, const Schema& schema, bool has_sign,
                                   size_t dictionary_bytes, Sink sink)
    : sink_(std::move(sink)), encoder_(budget, schema, has_sign, dictionary_bytes), info_{.id = id} {}

size_t PageStreamWriter::get_memory_bytes(size_t word_count) {
  return BlockEncoder::kMinMemoryBytes + sizeof(FrameHeader) + BlockEncoder::get_max_list_size(word_count);
}

void PageStreamWriter::append_block(BlockView& block) {
  if (block.get_row_count() == 0) return;
  encoder_.encode_block(block);
  write_frame(encoder_.take_frame());
}

SegmentInfo PageStreamWriter::finish_segment() {
  write_frame(encoder_.take_frame());
  return info_;
}

void PageStreamWriter::write_frame(const PageFrame& frame) {
  std::ranges::copy(register_frame(frame.summary), frame.bytes.begin());
  sink_(frame.bytes);
}

PageFrame::HeaderBytes PageStreamWriter::register_frame(const PageFrameSummary& summary) {
  FrameHeader header{.row_count = summary.row_count, .list_size = summary.list_size};
  header.checksum = compute_checksum(info_.id, info_.record_count, header, summary.list_hash);
  info_.size += sizeof(header) + summary.list_size;
  info_.record_count += summary.row_count;
  info_.retraction_count += summary.retraction_count;
  return std::bit_cast<PageFrame::HeaderBytes>(header);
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
    if (header.list_size != list.size() ||
        header.checksum != compute_checksum(id, record_count, header, hash_bytes(list))) {
      throw_error(ErrorCode::kCorrupt, "part {:016x} is corrupt after {} records", id, record_count);
    }
    if (header.row_count == 0) return record_count;
    consumer.finish_page_list(list.size());
    record_count += header.row_count;
  }
}

}  // namespace tercet
