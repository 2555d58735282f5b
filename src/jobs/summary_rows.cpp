#include "jobs/summary_rows.h"

#include "jobs/row_chunk.h"

namespace tercet {

void SummaryRows::write_rows(BlockView& rows, size_t word_count) { write_row_chunks(*this, {}, rows, word_count); }

bool SummaryRows::read_rows(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index,
                            Block& block, const std::function<void()>& consume) {
  return access_.read_partition(series, kept, partition_index, [&](ByteSpan chunk) {
    decode_slice(chunk, block);
    consume();
  });
}

}  // namespace tercet
