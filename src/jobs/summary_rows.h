// Summaries whose chunks are slices of rows.
#pragma once

#include "sort/block_builder.h"
#include "task/summary_access.h"

namespace tercet {

class SummaryRows final : private ChunkWriter {
 public:
  static constexpr size_t kMemoryBytes = SummaryAccess::kMemoryBytes + kMaxChunkBytes;

  // Both arguments must outlive this object.
  SummaryRows(TaskContext& context, const SummaryParameters& parameters)
      : access_(context, parameters), chunk_(context.get_memory(), kMaxChunkBytes) {}

  SummaryAccess& get_access() { return access_; }
  // Appends the first `word_count` words of `rows` to the started partition.
  void write_rows(BlockView& rows, size_t word_count);
  // Like SummaryAccess::read_partition, but decodes each chunk into `block` before it calls `consume`.
  bool read_rows(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index, Block& block,
                 const std::function<void()>& consume);

 private:
  uint8_t* start_chunk(size_t /*max_size*/) override { return chunk_.data(); }
  void finish_chunk(Partition /*partition*/, size_t size) override { access_.write_chunk({chunk_.data(), size}); }

  SummaryAccess access_;
  Array<uint8_t> chunk_;
};

}  // namespace tercet
