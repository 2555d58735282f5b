#include "jobs/sketches/group_aggregator.h"

#include <ranges>

#include "record/filter_kernels.h"

namespace tercet::statistics {
namespace {

// Looking up only the selected rows pays if they are at most one in this many.
constexpr size_t kMinLookupRowInterval = 2;

size_t get_group_table_size(const KeyGroup& group) {
  return std::ranges::max(group.aggregations | std::views::transform(get_rejection_table_size));
}

void accept_buckets(const BucketFilter& filter, uint16_t rejection_bit, std::span<uint16_t> rejection_table) {
  const size_t size = rejection_table.size();
  for (const uint64_t bucket : filter.buckets) {
    const size_t end = divide_rounding_up((bucket + 1) * size, filter.bucket_count);
    for (size_t index = bucket * size / filter.bucket_count; index < end; ++index)
      rejection_table[index] &= ~rejection_bit;
  }
}

}  // namespace

ThreadBuffers::ThreadBuffers(MemoryBudget& budget, const Schema& schema, ChunkWriter& output)
    : hasher(budget, schema.get_word_count()),
      rejections(budget, kMaxBlockRowCount),
      rows(budget, kMaxBlockRowCount),
      output(output) {}

size_t ThreadBuffers::get_memory_bytes(const Schema& schema) {
  return KeyHasher::get_memory_bytes(schema.get_word_count()) + 2 * kMaxBlockRowCount * sizeof(uint16_t);
}

GroupAggregator::GroupAggregator(MemoryBudget& budget, TableArena& arena, const Schema& schema, const KeyGroup& group)
    : layout_(schema, group.key.fields),
      cipher_key_(derive_cipher_key(group.key.seed, group.key.function_index)),
      rejection_table_(arena.allocate_array<uint16_t>(get_group_table_size(group))) {
  std::ranges::fill(rejection_table_, UINT16_MAX);
  size_t filter_count = 0;
  for (const Aggregation& aggregation : group.aggregations) {
    uint16_t rejection_bit = 0;
    if (get_rejection_table_size(aggregation) > 0) {
      check_invariant(filter_count < kMaxGroupFilterCount, "a key group has over {} filters", kMaxGroupFilterCount);
      rejection_bit = 1U << filter_count++;
      accept_buckets(std::get<NettingSpec>(aggregation.table).bucket_filters[0], rejection_bit, rejection_table_);
    }
    members_.push_back({.aggregator = create_aggregator(budget, arena, aggregation, rejection_bit),
                        .uses_rejections = rejection_bit != 0});
  }
}

size_t GroupAggregator::get_arena_bytes(const KeyGroup& group) {
  return std::ranges::fold_left(group.aggregations | std::views::transform(statistics::get_arena_bytes),
                                TableArena::get_aligned_size(get_group_table_size(group) * sizeof(uint16_t)),
                                std::plus());
}

std::optional<Rows> GroupAggregator::list_sparse_rows(const WindowBlock& block, size_t row_interval,
                                                      ThreadBuffers& buffers, auto is_included) const {
  size_t max_count = 0;
  for (const Member& member : members_) max_count += is_included(member) ? member.rows.count : 0;
  if (max_count == 0) return Rows();
  if (max_count * row_interval > block.row_count) return std::nullopt;
  RowBitmap bitmap{};
  const size_t group_count = divide_rounding_up(block.row_count, 64);
  for (const Member& member : members_) {
    if (member.rows.count == 0 || !is_included(member)) continue;
    for (size_t group = 0; group < group_count; ++group) bitmap[group] |= member.rows.bitmap[group];
  }
  return Rows(buffers.rows.data(), list_set_bits(bitmap.data(), group_count, buffers.rows.data()));
}

void GroupAggregator::add_block(RecordWindow& window, const WindowBlock& block, ThreadBuffers& buffers) {
  HashDemand demand;
  for (Member& member : members_) {
    member.rows = member.aggregator->select_rows(block);
    if (member.rows.count > 0) member.aggregator->add_demand(demand);
  }
  const auto hashed_rows =
      list_sparse_rows(block, KeyHasher::kMinRowInterval, buffers, [](const Member&) { return true; });
  if (hashed_rows && hashed_rows->empty()) return;
  const HashedKeys keys =
      buffers.hasher.hash_keys(layout_, cipher_key_, demand, window, block.insertions.data(), hashed_rows);
  const uint16_t* const prefixes = keys.halves[0].prefixes;
  uint16_t* const rejections = buffers.rejections.data();
  if (const auto rows =
          list_sparse_rows(block, kMinLookupRowInterval, buffers, std::mem_fn(&Member::uses_rejections))) {
    const std::span<const uint16_t> table = rejection_table_;
    for (const size_t row : *rows) rejections[row] = table[prefixes[row] * table.size() >> 16];
  } else {
    look_up_prefixes(prefixes, block.row_count, rejection_table_, rejections);
  }
  const KeyedBlock input{.window = window, .block = block, .keys = keys, .rejections = rejections};
  for (const Member& member : members_) {
    if (member.rows.count > 0) member.aggregator->add_rows(input, member.rows, buffers.output);
  }
}

void GroupAggregator::finish_output(ChunkWriter& output) {
  for (const Member& member : members_) member.aggregator->finish_output(output);
}

}  // namespace tercet::statistics
