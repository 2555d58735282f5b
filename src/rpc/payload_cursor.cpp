#include "rpc/payload_cursor.h"

namespace tercet {

uint64_t get_payload_size(const ResponsePayload& payload) {
  uint64_t size = (payload.bytes ? payload.bytes->size() : 0) + (payload.source ? payload.source->get_size() : 0);
  for (const ByteSpan span : payload.spans) size += span.size();
  for (const FileExtent& extent : payload.extents) size += extent.size;
  return size;
}

void PayloadPiece::copy_prefix(MutableByteSpan output) const {
  if (file != nullptr) {
    file->read_at(offset, output);
  } else if (source != nullptr) {
    source->read_at(offset, output);
  } else {
    std::copy_n(data + offset, output.size(), output.begin());
  }
}

PayloadCursor::PayloadCursor(ResponsePayload payload) : payload_(std::move(payload)) {
  if (payload_.bytes) pieces_.push_back({.data = payload_.bytes->data(), .size = payload_.bytes->size()});
  for (const ByteSpan span : payload_.spans) pieces_.push_back({.data = span.data(), .size = span.size()});
  if (payload_.source) pieces_.push_back({.source = payload_.source.get(), .size = payload_.source->get_size()});
  for (const FileExtent& extent : payload_.extents) {
    if (!pieces_.empty() && pieces_.back().file == extent.file.get() &&
        pieces_.back().offset + pieces_.back().size == extent.offset) {
      pieces_.back().size += extent.size;
    } else {
      pieces_.push_back({.file = extent.file.get(), .offset = extent.offset, .size = extent.size});
    }
  }
  std::erase_if(pieces_, [](const PayloadPiece& piece) { return piece.size == 0; });
}

void PayloadCursor::skip_bytes(uint64_t size) {
  while (size > 0 && piece_index_ < pieces_.size()) {
    PayloadPiece& piece = pieces_[piece_index_];
    const uint64_t skipped_size = std::min(size, piece.size);
    piece.offset += skipped_size;
    piece.size -= skipped_size;
    size -= skipped_size;
    if (piece.size == 0) ++piece_index_;
  }
}

void PayloadCursor::read_bytes(MutableByteSpan output) {
  while (!output.empty()) {
    const PayloadPiece& piece = pieces_.at(piece_index_);
    const size_t size = std::min<uint64_t>(piece.size, output.size());
    piece.copy_prefix(output.first(size));
    skip_bytes(size);
    output = output.subspan(size);
  }
}

}  // namespace tercet
