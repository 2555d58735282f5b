#include "task/slice_output.h"

#include <ranges>

#include "base/message.h"

namespace tercet {
namespace {

constexpr Partition kCountPartition{kSharedJob, UINT32_MAX - 1};

struct SliceCount {
  uint32_t slice_index = 0;
  Word first_time = 0;
  uint64_t record_count = 0;
};

}  // namespace

void add_slice_count(std::map<Word, uint64_t>& counts, Word first_time, uint64_t record_count) {
  counts[first_time] += record_count;
  if (counts.size() <= kMaxSliceCountSize) return;
  const uint64_t first_count = counts.extract(counts.begin()).mapped();
  counts.begin()->second += first_count;
}

void write_slice_counts(const SliceCounts& counts, ChunkWriter& output) {
  std::vector<SliceCount> entries;
  for (const auto& [slice_index, time_counts] : counts) {
    for (const auto& [time, count] : time_counts) entries.push_back({slice_index, time, count});
  }
  for (const auto chunk : std::views::chunk(entries, kMaxChunkBytes / sizeof(SliceCount) - 1))
    output.write_chunk(kCountPartition, encode_message(std::vector(std::from_range, chunk)));
}

SliceCounts read_slice_counts(TaskContext& context, StageId scan) {
  const PartitionRange range{kSharedJob, kCountPartition.index, kCountPartition.index + 1};
  const auto reader = context.open_input(scan, {&range, 1});
  SliceCounts counts;
  while (const Chunk* chunk = reader->read_next_chunk()) {
    for (const SliceCount& entry : decode_message<std::vector<SliceCount>>(chunk->bytes))
      add_slice_count(counts[entry.slice_index], entry.first_time, entry.record_count);
  }
  return counts;
}

}  // namespace tercet
