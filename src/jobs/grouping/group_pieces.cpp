#include "jobs/grouping/group_pieces.h"

#include <ranges>
#include <set>

#include "jobs/quantiles/order_job.h"
#include "jobs/row_chunk.h"

namespace tercet {
namespace {

constexpr uint32_t kMaxSliceCount = 4096;  // Per piece. The last slice has all further ranks.
constexpr uint64_t kMinSliceRankCount = 1024;

uint32_t get_slice_index(int64_t rank, uint64_t slice_rank_count) {
  return std::min<uint64_t>((rank - 1) / slice_rank_count, kMaxSliceCount - 1);
}

}  // namespace

uint64_t choose_slice_rank_count(double record_count, uint32_t worker_count) {
  return std::max(kMinSliceRankCount, static_cast<uint64_t>(2 * record_count / worker_count / kMaxSliceCount));
}

PieceWriter::PieceWriter(TaskContext& context, JobIndex job, size_t value_word_count, uint64_t slice_rank_count)
    : task_index_(context.get_task_index()),
      slice_rank_count_(slice_rank_count),
      partition_{.job = job},
      row_(value_word_count + 1),
      builder_(context.get_memory(), row_.size(), get_block_capacity(row_.size()),
               [this, &writer = context.open_output()](BlockView& block) {
                 write_row_chunks(writer, partition_, block.get_words(0), block.get_words(1) - block.get_words(0),
                                  row_.size(), block.get_row_count());
               }) {}

size_t PieceWriter::get_memory_bytes(size_t value_word_count) {
  return ChunkWriter::kMemoryBytes + get_block_bytes(value_word_count + 1);
}

void PieceWriter::start_piece(uint32_t group_index) {
  // From one piece to the next, neither index falls and one grows.
  piece_ = {.group_index = group_index, .first_partition = (group_index + task_index_) * kMaxSliceCount};
}

void PieceWriter::write_row(Row value, uint32_t slice_index) {
  if (partition_.index != piece_.first_partition + slice_index) builder_.flush_rows();
  partition_.index = piece_.first_partition + slice_index;
  *std::ranges::copy(value, row_.begin()).out = piece_.net_count;
  builder_.append_copies(row_, 1);
}

void PieceWriter::add_value(Row value, int64_t net_count) {
  piece_.net_count += net_count;
  if (piece_.net_count <= piece_.max_count) return;
  const uint32_t last_index = get_slice_index(piece_.net_count, slice_rank_count_);
  for (uint32_t index = get_slice_index(piece_.max_count + 1, slice_rank_count_); index <= last_index; ++index)
    write_row(value, index);
  piece_.max_count = piece_.net_count;
}

void PieceWriter::add_bin(Row sum, int64_t net_count) {
  piece_.net_count += net_count;
  write_row(sum, 0);
}

PieceReport PieceWriter::finish_piece() {
  builder_.flush_rows();
  return piece_;
}

std::vector<SplitGroup> locate_percentiles(const GroupingSpec& spec, const GroupSplit& split,
                                           std::span<const PieceReport> pieces) {
  std::vector<SplitGroup> groups(split.get_group_count());
  for (uint32_t index = 0; index < groups.size(); ++index) {
    SplitGroup& group = groups[index];
    group.key.assign_range(split.get_group_key(index));
    const auto group_pieces = std::ranges::equal_range(pieces, index, {}, &PieceReport::group_index);
    for (const PieceReport& piece : group_pieces) group.net_count += piece.net_count;
    if (group.net_count <= 0) continue;
    if (spec.bin_count > 0) {
      for (const PieceReport& piece : group_pieces) group.locations.push_back({.partition = piece.first_partition});
      continue;
    }
    for (const Decimal& percentile : spec.percentiles) {
      auto rank = static_cast<int64_t>(compute_percentile_rank(percentile, group.net_count));
      auto piece = group_pieces.begin();
      for (; rank > piece->max_count; ++piece) rank -= piece->net_count;
      group.locations.push_back({piece->first_partition + get_slice_index(rank, spec.slice_rank_count), rank});
    }
  }
  return groups;
}

void read_slices(TaskContext& context, StageId stage, JobIndex job, const SplitGroup& group, size_t value_word_count,
                 const std::function<void(uint32_t partition, BlockView& rows)>& visit) {
  if (group.locations.empty()) return;
  const std::set<uint32_t> partitions(std::from_range,
                                      group.locations | std::views::transform(&RankLocation::partition));
  std::vector<PartitionRange> ranges;
  ranges.reserve(partitions.size());
  for (const uint32_t partition : partitions) ranges.push_back({job, partition, partition + 1});
  const auto reader = context.open_input(stage, ranges);
  Block block(context.get_memory(), value_word_count + 1);
  while (const Chunk* chunk = reader->read_next_chunk()) {
    decode_slice(chunk->bytes, block);
    visit(chunk->partition.index, block);
  }
}

}  // namespace tercet
