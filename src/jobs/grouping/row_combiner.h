#pragma once

#include "base/page_pool.h"
#include "jobs/grouping/group_split.h"

namespace tercet {

struct CombinerOptions {
  JobIndex job = 0;
  uint32_t key_word_count = 0;
  uint32_t value_count = 0;
  uint32_t row_capacity = 0;
  uint32_t partition_count = 1;
  // If empty, a hash of the key chooses the partition. Otherwise these are `partition_count` - 1 ascending key
  // prefixes.
  std::vector<Word> splitters;
  uint64_t max_hash = UINT64_MAX;  // Keys with a greater hash are dropped, which samples the distinct keys.
  RunBufferOptions run_buffer;
  uint32_t leading_row_count = 0;   // If positive, a row's position chooses its RankPartition.
  std::optional<GroupSplit> split;  // The rows of its groups go to the partitions after those of `splitters`.
};

// The first `leading_row_count` rows, the next one, and the others.
enum RankPartition : uint8_t { kLeadingPartition, kBoundaryPartition, kTrailingPartition, kRankPartitionCount };

// A chunk that says that its producer lacked a summary. It is shorter than any slice.
inline constexpr std::array<uint8_t, 1> kLostSummaryChunk{};

uint32_t choose_hashed_partition(Row key, uint32_t partition_count);

// Adds up rows with equal keys in a hash table, and writes them to their partitions whenever the table is full.
class RowCombiner {
 public:
  static constexpr size_t kBatchRowCount = 256;
  static constexpr size_t kMaxRowCapacity = (size_t{1} << 22) - 1;

  RowCombiner(TaskContext& context, const CombinerOptions& options);
  // Returns the memory apart from that of the rows and the run buffer.
  static size_t get_fixed_bytes(size_t word_count, size_t partition_count);
  static size_t get_bytes_per_row(size_t word_count);

  // Returns the values of the keys of up to kBatchRowCount `rows`, to which the caller adds. They are valid until the
  // next call. `key_words` has one array per key word.
  std::span<Word* const> find_values(std::span<const Word* const> key_words, std::span<const uint16_t> rows);
  // Adds a row whose key is not in the table. It must not be mixed with find_values.
  void append_row(Row row);
  void flush_rows();
  // Writes kLostSummaryChunk to every partition.
  void mark_lost_summary();

 private:
  template <size_t kKeyWordCount>
  void find_batch_values(std::span<const Word* const, kKeyWordCount> key_words, std::span<const uint16_t> rows);
  // Returns `partition_count` for a key that is dropped.
  uint32_t choose_partition(size_t row_index) const;
  void write_partition(uint32_t partition, std::span<const uint32_t> row_indexes);

  const CombinerOptions& options_;
  ChunkWriter& writer_;
  size_t word_count_;
  size_t row_count_ = 0;
  uint64_t flushed_row_count_ = 0;
  ScratchArray<Word> rows_;
  // 0 if empty, or else bits of the key's hash above its row's index plus 1. A flush uses it to order the rows.
  ScratchArray<uint32_t> slots_;
  Array<uint32_t> partition_offsets_;
  Block block_;
  std::array<Word*, kBatchRowCount> batch_values_{};
};

}  // namespace tercet
