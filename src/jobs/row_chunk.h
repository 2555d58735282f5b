#pragma once

#include "sort/slice.h"
#include "task/task.h"

namespace tercet {

// Writes `row_count` rows as chunks of one slice each, which decode_slice reads into a Block of up to twice
// `word_count` words. Word w of row r is `words[w * stride + r]`.
void write_row_chunks(ChunkWriter& writer, Partition partition, const Word* words, size_t stride, size_t word_count,
                      size_t row_count);
void write_row_chunks(ChunkWriter& writer, Partition partition, BlockView& block, size_t word_count);

}  // namespace tercet
