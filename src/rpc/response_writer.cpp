#include "rpc/response_writer.h"

namespace tercet {
namespace {

// Below this size, copying a piece is cheaper than a write of its own.
constexpr size_t kMinDirectBytes = 16 * kKiB;
constexpr size_t kTlsRecordBytes = 16 * kKiB;
constexpr size_t kMaxTurnBytes = kMiB;
// OpenSSL requires that a repeated write has all the bytes of the record that it has begun to send.
static_assert(kMinDirectBytes >= kTlsRecordBytes);

bool can_write_directly(const Socket& socket, const PayloadPiece& piece) {
  return piece.size >= kMinDirectBytes && (piece.data != nullptr || (piece.file != nullptr && !socket.has_tls()));
}

Transfer write_memory(Socket& socket, ByteSpan bytes, bool has_more) {
  // OpenSSL writes each record separately, which would make it a packet of its own.
  const bool is_corked = socket.has_tls() && bytes.size() > kTlsRecordBytes;
  if (is_corked) socket.set_corked(true);
  Transfer total;
  while (total.status == Transfer::kDone && total.size < bytes.size()) {
    const Transfer transfer = socket.write_some(bytes.subspan(total.size), has_more);
    total = {transfer.status, total.size + transfer.size};
  }
  if (is_corked) socket.set_corked(false);
  return total;
}

}  // namespace

ResponseWriter::ResponseWriter(Bytes head, ResponsePayload payload, uint64_t resume_offset)
    : head_(std::move(head)), payload_(std::move(payload)) {
  payload_.skip_bytes(resume_offset);
}

Transfer::Status ResponseWriter::write_some(Socket& socket, MutableByteSpan scratch) {
  for (size_t turn_size = 0; !is_finished() && turn_size < kMaxTurnBytes;) {
    const Transfer transfer = write_next_piece(socket, scratch);
    const size_t head_size = std::min(transfer.size, head_.size() - head_offset_);
    head_offset_ += head_size;
    payload_.skip_bytes(transfer.size - head_size);
    if (transfer.status != Transfer::kDone) return transfer.status;
    turn_size += transfer.size;
  }
  return Transfer::kDone;
}

// Small pieces are gathered in `scratch`. What the socket does not accept is gathered again by the next call.
Transfer ResponseWriter::write_next_piece(Socket& socket, MutableByteSpan scratch) const {
  const ByteSpan head = ByteSpan(head_).subspan(head_offset_);
  const std::span<const PayloadPiece> pieces = payload_.get_pieces();
  if (head.size() >= kMinDirectBytes) {
    return write_memory(socket, head.first(std::min(head.size(), kMaxTurnBytes)), false);
  }
  if (head.empty() && can_write_directly(socket, pieces.front())) {
    const PayloadPiece& piece = pieces.front();
    const size_t size = std::min<uint64_t>(piece.size, kMaxTurnBytes);
    return piece.file != nullptr ? socket.send_file(*piece.file, piece.offset, size)
                                 : write_memory(socket, {piece.data + piece.offset, size}, false);
  }
  std::ranges::copy(head, scratch.begin());
  size_t gathered_size = head.size();
  for (const PayloadPiece& piece : pieces) {
    const size_t size =
        can_write_directly(socket, piece) ? 0 : std::min<uint64_t>(piece.size, scratch.size() - gathered_size);
    piece.copy_prefix(scratch.subspan(gathered_size, size));
    gathered_size += size;
    if (size < piece.size) return write_memory(socket, scratch.first(gathered_size), true);
  }
  return write_memory(socket, scratch.first(gathered_size), false);
}

}  // namespace tercet
