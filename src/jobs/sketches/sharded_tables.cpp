#include "jobs/sketches/sharded_tables.h"

#include <ranges>

namespace tercet::statistics {
namespace {

// Hashing a key takes about as long as updating this many tables.
constexpr size_t kHashCost = 2;

size_t estimate_group_cost(const KeyGroup& group) { return kHashCost + group.aggregations.size(); }

size_t count_logged_tables(const KeyGroup& group) {
  return std::ranges::count_if(group.aggregations, [](const Aggregation& aggregation) {
    return !std::holds_alternative<NettingSpec>(aggregation.table);
  });
}

size_t sum_groups(std::span<const KeyGroup> groups, size_t (*get_value)(const KeyGroup&)) {
  return std::ranges::fold_left(groups | std::views::transform(get_value), size_t{0}, std::plus());
}

}  // namespace

ShardedTables::Shard::Shard(MemoryBudget& budget, std::span<const KeyGroup> key_groups, size_t first_key_index,
                            size_t update_log_bytes)
    : arena(budget, sum_groups(key_groups, GroupAggregator::get_arena_bytes)),
      update_log(budget, update_log_bytes),
      state{.budget = budget, .arena = arena, .update_log = update_log} {
  for (const KeyGroup& group : key_groups) groups.emplace_back(state, first_key_index++, group);
}

ShardedTables::ShardedTables(MemoryBudget& budget, const ScanParameters& parameters, size_t thread_count)
    : unfinished_thread_count_(thread_count) {
  const std::span<const KeyGroup> groups = parameters.groups;
  const size_t shard_cost = sum_groups(groups, estimate_group_cost) / std::max(parameters.shard_count, 1U);
  const size_t log_bytes_per_table =
      parameters.update_log_bytes / std::max<size_t>(sum_groups(groups, count_logged_tables), 1);
  for (size_t begin = 0, end = 0; begin < groups.size(); begin = end) {
    size_t cost = estimate_group_cost(groups[end++]);
    while (end < groups.size() && cost + estimate_group_cost(groups[end]) / 2 <= shard_cost)
      cost += estimate_group_cost(groups[end++]);
    const std::span<const KeyGroup> members = groups.subspan(begin, end - begin);
    shards_.emplace_back(budget, members, begin, log_bytes_per_table * sum_groups(members, count_logged_tables));
  }
}

void ShardedTables::add_block(BlockInput& input, KeyHasher& hasher, ChunkWriter& output) {
  std::vector pending_shards(std::from_range, shards_ | std::views::transform([](Shard& shard) { return &shard; }));
  while (!pending_shards.empty()) {
    auto next = std::ranges::find_if(pending_shards, [](Shard* shard) { return shard->mutex.try_lock(); });
    if (next == pending_shards.end()) {
      next = pending_shards.begin();
      (*next)->mutex.lock();
    }
    Shard& shard = **next;
    const std::scoped_lock lock(std::adopt_lock, shard.mutex);
    pending_shards.erase(next);
    // The other thread's exception fails the task.
    if (std::exchange(shard.has_failed, true)) return;
    shard.state.input = &input;
    shard.state.output = &output;
    for (GroupAggregator& group : shard.groups) group.add_block(hasher);
    shard.update_log.finish_block();
    shard.has_failed = false;
  }
}

void ShardedTables::finish_thread(ChunkWriter& output) {
  if (--unfinished_thread_count_ > 0) return;
  for (; !shards_.empty(); shards_.pop_front()) {
    shards_.front().state.output = &output;
    std::ranges::for_each(shards_.front().groups, &GroupAggregator::finish_output);
  }
}

}  // namespace tercet::statistics
