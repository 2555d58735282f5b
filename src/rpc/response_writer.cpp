#include "rpc/response_writer.h"

namespace tercet {
namespace {

// Below this size, copying a piece is cheaper than a write of its own.
constexpr size_t kMinDirectBytes = 16 * kKiB;
constexpr size_t kTlsRecordBytes = 16 * kKiB;
constexpr size_t kMaxTurnBytes = kMiB;

}  // namespace

uint64_t get_payload_size(const ResponsePayload& payload) {
  uint64_t size = payload.bytes ? payload.bytes->size() : 0;
  for (const FileExtent& extent : payload.extents) size += extent.size;
  return size;
}

ResponseWriter::ResponseWriter(Bytes head, ResponsePayload payload, uint64_t resume_offset)
    : head_(std::move(head)), payload_{.bytes = std::move(payload.bytes)} {
  bytes_offset_ = std::min<uint64_t>(resume_offset, payload_.bytes ? payload_.bytes->size() : 0);
  resume_offset -= bytes_offset_;
  // Drops what the client has, and merges adjacent extents, in place.
  size_t count = 0;
  for (FileExtent& extent : payload.extents) {
    const uint64_t skipped_size = std::min(resume_offset, extent.size);
    resume_offset -= skipped_size;
    extent.offset += skipped_size;
    extent.size -= skipped_size;
    FileExtent* previous = count > 0 ? &payload.extents[count - 1] : nullptr;
    if (previous != nullptr && previous->file == extent.file && previous->offset + previous->size == extent.offset) {
      previous->size += extent.size;
    } else if (extent.size > 0) {
      std::swap(payload.extents[count++], extent);
    }
  }
  payload.extents.resize(count);
  payload_.extents = std::move(payload.extents);
}

ResponseWriter::Piece ResponseWriter::get_piece(size_t index) const {
  Piece piece;
  if (index == 0) {
    piece = {.data = head_.data(), .size = head_.size()};
  } else if (index > 1) {
    const FileExtent& extent = payload_.extents[index - 2];
    piece = {.file = extent.file.get(), .offset = extent.offset, .size = extent.size};
  } else if (payload_.bytes) {
    piece = {.data = payload_.bytes->data(), .offset = bytes_offset_, .size = payload_.bytes->size() - bytes_offset_};
  }
  if (index == piece_index_) {
    piece.offset += piece_offset_;
    piece.size -= piece_offset_;
  }
  return piece;
}

void ResponseWriter::advance_position(uint64_t size) {
  while (!is_finished() && size >= get_piece(piece_index_).size) {
    size -= get_piece(piece_index_).size;
    ++piece_index_;
    piece_offset_ = 0;
  }
  piece_offset_ += size;
}

Transfer::Status ResponseWriter::write_some(Socket& socket, MutableByteSpan scratch) {
  for (size_t turn_size = 0; !is_finished() && turn_size < kMaxTurnBytes;) {
    const Piece piece = get_piece(piece_index_);
    const size_t size = std::min<uint64_t>(piece.size, kMaxTurnBytes);
    Transfer transfer;
    if (size < kMinDirectBytes || socket.has_tls()) {
      transfer = write_gathered(socket, scratch);
    } else if (piece.file != nullptr) {
      transfer = socket.send_file(*piece.file, piece.offset, size);
    } else {
      transfer = socket.write_some({piece.data + piece.offset, size});
    }
    advance_position(transfer.size);
    if (transfer.status != Transfer::kDone) return transfer.status;
    turn_size += transfer.size;
  }
  return Transfer::kDone;
}

// What the socket does not accept is gathered again by the next call.
Transfer ResponseWriter::write_gathered(Socket& socket, MutableByteSpan scratch) {
  size_t gathered_size = 0;
  bool has_more = false;
  for (size_t index = piece_index_; index < get_piece_count() && !has_more; ++index) {
    const Piece piece = get_piece(index);
    const bool is_direct = piece.size >= kMinDirectBytes && !socket.has_tls();
    const size_t size = is_direct ? 0 : std::min<uint64_t>(piece.size, scratch.size() - gathered_size);
    if (piece.file != nullptr) {
      piece.file->read_at(piece.offset, scratch.subspan(gathered_size, size));
    } else {
      std::copy_n(piece.data + piece.offset, size, scratch.begin() + gathered_size);
    }
    gathered_size += size;
    has_more = size < piece.size;
  }
  // OpenSSL writes each record separately, which would make it a packet of its own.
  const bool is_corked = socket.has_tls() && gathered_size > kTlsRecordBytes;
  if (is_corked) socket.set_corked(true);
  Transfer total;
  while (total.status == Transfer::kDone && total.size < gathered_size) {
    const Transfer transfer = socket.write_some(scratch.first(gathered_size).subspan(total.size), has_more);
    total = {transfer.status, total.size + transfer.size};
  }
  if (is_corked) socket.set_corked(false);
  return total;
}

}  // namespace tercet
