#include "jobs/row_chunk.h"

#include "sort/block_projection.h"

namespace tercet {

void write_row_chunks(ChunkWriter& writer, Partition partition, const Word* words, size_t stride, size_t word_count,
                      size_t row_count) {
  if (row_count == 0) return;
  BlockProjection block(word_count);
  block.set_row_count(row_count);
  for (size_t word = 0; word < word_count; ++word) block.set_words(word, words + word * stride);
  write_row_chunks(writer, partition, block, word_count);
}

void write_row_chunks(ChunkWriter& writer, Partition partition, BlockView& block, size_t word_count) {
  const size_t chunk_row_count = get_max_slice_row_count(word_count, kMaxChunkBytes);
  BlockProjection rows(word_count);
  for (size_t first_row = 0; first_row < block.get_row_count(); first_row += chunk_row_count) {
    rows.set_row_count(std::min(chunk_row_count, block.get_row_count() - first_row));
    for (size_t word = 0; word < word_count; ++word) rows.set_words(word, block.get_words(word) + first_row);
    uint8_t* output = writer.start_chunk(get_max_slice_size(word_count, rows.get_row_count()));
    writer.finish_chunk(partition, encode_slice(rows, word_count, 0, output));
  }
}

}  // namespace tercet
