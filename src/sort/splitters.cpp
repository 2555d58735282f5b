#include "sort/splitters.h"

#include <zstd.h>

#include "base/error.h"

namespace tercet {
namespace {

// An upper bound on the state of zstd's level 1.
constexpr size_t kCompressorBytes = 768 * kKiB;

// Clears the bits of `splitter` below the first in which it differs from `predecessor`.
void shorten_splitter(const Word* predecessor, std::span<Word> splitter) {
  const size_t word = find_first_difference(predecessor, splitter.data(), splitter.size());
  if (word == splitter.size()) return;
  splitter[word] &= ~(std::bit_floor(predecessor[word] ^ splitter[word]) - 1);
  std::ranges::fill(splitter.subspan(word + 1), 0);
}

}  // namespace

Array<Word> select_splitters(MemoryBudget& budget, const RowLayout& layout, ExternalSorter& sample,
                             uint64_t sample_count, size_t range_count, const BlockSink& inspect_block) {
  const size_t stride = layout.get_stride();
  Array<Word> splitters(budget, (range_count - 1) * stride);
  Array<Word> predecessor(budget, stride);
  size_t range = 1;
  uint64_t first_rank = 0;
  while (BlockView* block = sample.read_next_block()) {
    if (inspect_block) inspect_block(*block);
    const uint64_t end_rank = first_rank + block->get_row_count();
    for (; range < range_count; ++range) {
      const uint64_t rank = sample_count * range / range_count;
      if (rank > first_rank && rank <= end_rank) layout.pack_rows(*block, rank - 1 - first_rank, 1, predecessor.data());
      if (rank >= end_rank) break;
      Word* splitter = splitters.data() + (range - 1) * stride;
      layout.pack_rows(*block, rank - first_rank, 1, splitter);
      shorten_splitter(predecessor.data(), {splitter, stride});
    }
    first_rank = end_rank;
  }
  check_invariant(first_rank == sample_count, "sample_count={} but the sorter returned {}", sample_count, first_rank);
  return splitters;
}

// The splitters are stored word by word, which puts equal and zero words side by side.
Bytes encode_splitters(MemoryBudget& budget, std::span<const Word> splitters, size_t stride, size_t range_count) {
  const size_t source_range_count = splitters.size() / stride + 1;
  const size_t count = range_count - 1;
  Array<Word> columns(budget, count * stride);
  for (size_t index = 0; index < count; ++index) {
    const size_t source_index = (index + 1) * source_range_count / range_count - 1;
    for (size_t word = 0; word < stride; ++word)
      columns[word * count + index] = splitters[source_index * stride + word];
  }
  const ByteSpan input = view_bytes(columns);
  const Reservation reservation(budget, ZSTD_compressBound(input.size()) + kCompressorBytes);
  Bytes output(ZSTD_compressBound(input.size()));
  const size_t size = ZSTD_compress(output.data(), output.size(), input.data(), input.size(), 1);
  check_invariant(ZSTD_isError(size) == 0, "cannot compress the splitters: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

size_t get_splitter_selection_bytes(size_t stride, size_t range_count) {
  const size_t size = range_count * stride * sizeof(Word);
  return 2 * size + ZSTD_compressBound(size) + kCompressorBytes;
}

Array<Word> decode_splitters(MemoryBudget& budget, ByteSpan encoded_splitters, size_t stride, size_t range_count) {
  const size_t count = range_count - 1;
  Array<Word> splitters(budget, count * stride);
  Array<Word> columns(budget, splitters.size());
  const MutableByteSpan output = view_mutable_bytes(columns);
  if (ZSTD_decompress(output.data(), output.size(), encoded_splitters.data(), encoded_splitters.size()) !=
      output.size()) {
    throw_error(ErrorCode::kCorrupt, "the splitters do not match range_count={} and stride={}", range_count, stride);
  }
  for (size_t index = 0; index < count; ++index) {
    Word* splitter = &splitters[index * stride];
    for (size_t word = 0; word < stride; ++word) splitter[word] = columns[word * count + index];
    if (index > 0 && is_row_less(splitter, splitter - stride, stride)) {
      throw_error(ErrorCode::kCorrupt, "splitter {} is below its predecessor", index);
    }
  }
  return splitters;
}

}  // namespace tercet
