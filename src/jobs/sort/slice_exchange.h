// Slices in exchange chunks. Consecutive slices of one partition share a chunk, so that the exchange's cost per chunk
// does not grow with the number of ranges.
#pragma once

#include "sort/slice.h"
#include "task/task.h"

namespace tercet {

class SliceWriter {
 public:
  explicit SliceWriter(ChunkWriter& writer) : writer_(writer) {}
  // Returns the most rows that write_slice accepts.
  static size_t get_max_row_count(size_t word_count);

  void write_slice(Partition partition, uint32_t tag, BlockView& block, size_t word_count);
  // Must be called before any other use of the chunk writer, and at the end.
  void finish_chunk();

 private:
  ChunkWriter& writer_;
  Partition partition_;
  uint8_t* chunk_ = nullptr;
  size_t chunk_size_ = 0;
};

// Calls `consume(header, slice)` for each slice of `chunk`.
template <class Consume>
void visit_chunk_slices(ByteSpan chunk, Consume consume) {
  while (!chunk.empty()) {
    const SliceHeader header = read_slice_header(chunk);
    consume(header, chunk.first(header.size));
    chunk = chunk.subspan(header.size);
  }
}

}  // namespace tercet
