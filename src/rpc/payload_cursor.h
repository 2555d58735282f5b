#pragma once

#include "rpc/server.h"

namespace tercet {

// A range of exactly one of `data`, `source` and `file`.
struct PayloadPiece {
  const uint8_t* data = nullptr;
  const PayloadSource* source = nullptr;
  const File* file = nullptr;
  uint64_t offset = 0;
  uint64_t size = 0;

  // Fills `output` with the piece's first bytes.
  void copy_prefix(MutableByteSpan output) const;
};

// Owns a payload, and consumes it from the front.
class PayloadCursor {
 public:
  explicit PayloadCursor(ResponsePayload payload);

  // Returns the unconsumed bytes. No piece is empty.
  std::span<const PayloadPiece> get_pieces() const { return std::span(pieces_).subspan(piece_index_); }
  void skip_bytes(uint64_t size);
  // `output` must not exceed the unconsumed bytes.
  void read_bytes(MutableByteSpan output);

 private:
  ResponsePayload payload_;
  std::vector<PayloadPiece> pieces_;
  size_t piece_index_ = 0;
};

uint64_t get_payload_size(const ResponsePayload& payload);

}  // namespace tercet
