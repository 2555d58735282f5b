#include "sketch/entry_partitioner.h"

namespace tercet {

EntryPartitioner::EntryPartitioner(MemoryBudget& budget, NetLayout layout, uint32_t partition_count,
                                   size_t buffer_bytes, uint64_t salt, PartialSink sink)
    : layout_(layout),
      salt_(salt),
      sink_(std::move(sink)),
      stride_(std::min(buffer_bytes / partition_count, kMaxPartialBytes)),
      max_open_size_(stride_ - std::min(stride_, layout.get_max_entry_bytes())),
      buffers_(budget, buffer_bytes + layout.get_max_entry_bytes()),
      sizes_(budget, partition_count) {}

void EntryPartitioner::add_records(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows) {
  const uint64_t* const hashes = keys.halves[hash_half].hashes;
  const uint64_t* const second_hashes = layout_.is_wide ? keys.halves[1 - hash_half].hashes : hashes;

  for (const size_t row : rows) {
    const Int128 weight = records.get_weight(row);
    if (weight == 0) continue;
    add_entry(hashes[row], second_hashes[row], [&](size_t index) { return keys.pack_word(index, row); }, weight);
  }
}

void EntryPartitioner::add_partial(ByteSpan partial) {
  while (!partial.empty()) {
    const EncodedNetEntry entry = read_net_entry(layout_, partial);
    add_entry(
        entry.get_word(0), layout_.is_wide ? entry.get_word(1) : 0,
        [&](size_t index) { return entry.get_word(2 + index); }, entry.weight);
  }
}

void EntryPartitioner::send_partial(size_t partition) {
  sink_(partition, {buffers_.data() + partition * stride_, std::exchange(sizes_[partition], 0)});
}

void EntryPartitioner::send_partials() {
  for (size_t partition = 0; partition < sizes_.size(); ++partition) {
    if (sizes_[partition] > 0) send_partial(partition);
  }
}

}  // namespace tercet
