#pragma once

#include "rpc/payload_cursor.h"
#include "rpc/socket.h"

namespace tercet {

// Writes one response without a buffer of its own, so that a stalled reader holds almost no memory.
class ResponseWriter {
 public:
  // Sends `head`, then `payload` from `resume_offset` on.
  ResponseWriter(Bytes head, ResponsePayload payload, uint64_t resume_offset);
  bool is_finished() const { return head_offset_ == head_.size() && payload_.get_pieces().empty(); }
  // Writes what `socket` accepts, up to about 1 MiB. Throws kCorrupt if a file is shorter than its extent.
  Transfer::Status write_some(Socket& socket, MutableByteSpan scratch);

 private:
  Transfer write_next_piece(Socket& socket, MutableByteSpan scratch) const;

  Bytes head_;
  size_t head_offset_ = 0;
  PayloadCursor payload_;
};

}  // namespace tercet
