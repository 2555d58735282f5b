#include "jobs/sort/slice_exchange.h"

namespace tercet {

size_t SliceWriter::get_max_row_count(size_t word_count) { return get_max_slice_row_count(word_count, kMaxChunkBytes); }

void SliceWriter::write_slice(Partition partition, uint32_t tag, BlockView& block, size_t word_count) {
  if (partition != partition_ || chunk_size_ + get_max_slice_size(word_count, block.get_row_count()) > kMaxChunkBytes) {
    finish_chunk();
  }
  if (chunk_ == nullptr) chunk_ = writer_.start_chunk(kMaxChunkBytes);
  partition_ = partition;
  chunk_size_ += encode_slice(block, word_count, tag, chunk_ + chunk_size_);
}

void SliceWriter::finish_chunk() {
  if (std::exchange(chunk_, nullptr) != nullptr) writer_.finish_chunk(partition_, std::exchange(chunk_size_, 0));
}

}  // namespace tercet
