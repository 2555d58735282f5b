#include "jobs/sketches/key_netter.h"

namespace tercet::statistics {
namespace {

constexpr size_t kMaxFanOut = 64;
constexpr size_t kMinKeyMargin = 1000;

}  // namespace

// A key among the smallest hashes of a pilot is among the smallest of every producer, so its count is complete. Other
// keys that do not fit one table are partitioned again, by a hash that depends on `depth`.
uint64_t KeyNetter::net_keys(PartialLog::List partials, const PartialSource& other_partials,
                             const TableConsumer& consume, uint64_t depth) {
  std::vector<PartialLog::List> children;
  {
    const auto layout = std::get<NetLayout>(reduction_.input);
    const bool is_pilot = reduction_.kind == ReductionKind::kCountPilotKeys;
    const size_t expected_count = 2 * reduction_.expected_key_count + kMinKeyMargin;
    const size_t max_key_count =
        partials.total_size / layout.get_min_entry_bytes() + (other_partials ? expected_count : 0);
    const size_t capacity = depth > 1 ? max_key_count : std::min(max_key_count, expected_count);
    // The remaining eighth of the memory is for a partitioner.
    const NetTableSize size = is_pilot ? get_pilot_table_size(reduction_.max_list_size)
                                       : NetTable::choose_size(layout, capacity, table_bytes_ / 8 * 7);
    TableArena arena(budget_, NetTable::get_memory_bytes(layout, size));
    NetTable table(arena, layout, size);
    std::optional<EntryPartitioner> partitioner;
    const PartialConsumer add_partial = [&](ByteSpan partial) {
      while (!partitioner && !(partial = table.merge_partial(partial)).empty()) {
        if (is_pilot) {
          table.keep_smallest_hashes(reduction_.max_list_size);
          continue;
        }
        children.resize(std::clamp<size_t>(4 * max_key_count / size.slot_count, 2, kMaxFanOut));
        partitioner.emplace(budget_, layout, children.size(), table_bytes_ / 16, depth << 32,
                            [&](uint32_t child, ByteSpan entries) {
                              log_.append_partial(reduction_.partition.job, children[child], entries);
                            });
        table.drain_table(*partitioner, true);
      }
      if (partitioner) partitioner->add_partial(partial);
    };
    for (ByteSpan partial; !(partial = log_.pop_partial(partials)).empty();) add_partial(partial);
    if (other_partials) other_partials(add_partial);
    if (!partitioner) {
      const uint64_t max_hash = is_pilot ? table.keep_smallest_hashes(reduction_.max_list_size) : UINT64_MAX;
      consume(table);
      return max_hash;
    }
    partitioner->send_partials();
  }
  for (const PartialLog::List& child : children) net_keys(child, nullptr, consume, depth + 1);
  return UINT64_MAX;
}

}  // namespace tercet::statistics
