#include "jobs/sketches/group_aggregator.h"

#include <ranges>

#include "base/prefetch.h"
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

GroupAggregator::GroupAggregator(const ShardState& state, size_t key_index, const KeyGroup& group)
    : state_(state),
      key_index_(key_index),
      rejection_table_(state.arena.allocate_array<uint16_t>(get_group_table_size(group))) {
  std::ranges::fill(rejection_table_, UINT16_MAX);
  size_t filter_count = 0;
  for (const Aggregation& aggregation : group.aggregations) {
    uint16_t rejection_bit = 0;
    if (get_rejection_table_size(aggregation) > 0) {
      check_invariant(filter_count < kMaxGroupFilterCount, "a key group has over {} filters", kMaxGroupFilterCount);
      rejection_bit = 1U << filter_count++;
      accept_buckets(std::get<NettingSpec>(aggregation.table).bucket_filters[0], rejection_bit, rejection_table_);
    }
    members_.push_back({.aggregator = create_aggregator(state, aggregation, rejection_bit),
                        .filter_index = aggregation.filter_index,
                        .uses_rejections = rejection_bit != 0});
  }
}

size_t GroupAggregator::get_arena_bytes(const KeyGroup& group) {
  return std::ranges::fold_left(group.aggregations | std::views::transform(statistics::get_arena_bytes),
                                TableArena::get_aligned_size(get_group_table_size(group) * sizeof(uint16_t)),
                                std::plus());
}

std::optional<Rows> GroupAggregator::list_sparse_rows(size_t row_interval, RowList& rows, auto is_included) const {
  size_t max_count = 0;
  for (const Member& member : members_) max_count += is_included(member) ? member.rows.count : 0;
  if (max_count == 0) return Rows();
  if (max_count * row_interval > state_.input->get_row_count()) return std::nullopt;
  RowBitmap bitmap{};
  const size_t group_count = divide_rounding_up(state_.input->get_row_count(), 64);
  for (const Member& member : members_) {
    if (member.rows.count == 0 || !is_included(member)) continue;
    for (size_t group = 0; group < group_count; ++group) bitmap[group] |= member.rows.bitmap[group];
  }
  return Rows(rows.data(), list_set_bits(bitmap.data(), group_count, rows.data()));
}

void GroupAggregator::add_block(KeyHasher& hasher) {
  HashDemand demand;
  for (Member& member : members_) {
    member.rows = state_.input->get_filter_rows(member.filter_index);
    if (member.rows.count > 0) member.rows = member.aggregator->select_rows(member.rows, demand);
  }
  RowList listed_rows;
  const auto hashed_rows =
      list_sparse_rows(KeyHasher::kMinRowInterval, listed_rows, [](const Member&) { return true; });
  if (hashed_rows && hashed_rows->empty()) return;
  // The table arrives while the keys are hashed.
  for (size_t index = 0; !hashed_rows && index < rejection_table_.size();
       index += TableArena::kAlignment / sizeof(uint16_t)) {
    prefetch_to_second_level(&rejection_table_[index]);
  }
  alignas(64) RowList rejections;
  const HashedKeys hashed_keys = hasher.hash_keys(key_index_, demand, hashed_rows);
  find_key_runs(hashed_keys, hashed_rows ? 0 : state_.input->get_row_count(), runs_);
  const BlockKeys keys{.hashed = hashed_keys, .rejections = rejections.data(), .runs = runs_};

  const uint16_t* const prefixes = keys.hashed.halves[0].prefixes;
  if (const auto rows = list_sparse_rows(kMinLookupRowInterval, listed_rows, std::mem_fn(&Member::uses_rejections))) {
    for (const size_t row : *rows) rejections[row] = rejection_table_[prefixes[row] * rejection_table_.size() >> 16];
  } else {
    look_up_prefixes(prefixes, state_.input->get_row_count(), rejection_table_, rejections.data());
  }
  add_rows(keys);
}

// Each table's prefetches arrive while the previous table is updated.
void GroupAggregator::add_rows(const BlockKeys& keys) {
  std::array<RowList, 2> buffers;
  Aggregator* pending_aggregator = nullptr;
  std::span<uint16_t> pending_rows;
  for (const Member& member : members_) {
    if (member.rows.count == 0) continue;
    const std::span<uint16_t> rows =
        member.aggregator->add_rows(keys, member.rows, buffers[pending_rows.data() == buffers[0].data() ? 1 : 0]);
    if (rows.empty()) continue;
    if (pending_aggregator != nullptr) pending_aggregator->add_prefetched_rows(keys.hashed, pending_rows);
    pending_aggregator = member.aggregator.get();
    pending_rows = rows;
  }
  if (pending_aggregator != nullptr) pending_aggregator->add_prefetched_rows(keys.hashed, pending_rows);
}

void GroupAggregator::finish_output() {
  for (const Member& member : members_) member.aggregator->finish_output();
}

}  // namespace tercet::statistics
