#pragma once

#include "base/hash.h"
#include "base/page_pool.h"
#include "sketch/key_hasher.h"
#include "sketch/net_entry.h"

namespace tercet {

// Divides net entries among partitions by their hash, and collects those of each partition into partials.
class EntryPartitioner {
 public:
  // The partitions share `buffer_bytes`. If a share is too small for an entry, each entry becomes a partial. Different
  // values of `salt` partition independently.
  EntryPartitioner(MemoryBudget& budget, NetLayout layout, uint32_t partition_count, size_t buffer_bytes, uint64_t salt,
                   PartialSink sink);
  static size_t get_memory_bytes(NetLayout layout, uint32_t partition_count, size_t buffer_bytes) {
    return buffer_bytes + layout.get_max_entry_bytes() + partition_count * sizeof(uint32_t);
  }

  // Ignores the lowest bit of `second_hash`, which can tell apart a key's positive and negative weights.
  static size_t find_partition(NetLayout layout, uint64_t hash, uint64_t second_hash, uint64_t salt,
                               size_t partition_count) {
    return reduce_hash(mix_bits(hash + salt) + (layout.is_wide ? mix_bits((second_hash | 1) - salt) : 0),
                       partition_count);
  }

  // The parameters are those of write_net_entry.
  [[gnu::always_inline]] void add_entry(uint64_t hash, uint64_t second_hash, auto get_key_word, Int128 weight) {
    const size_t partition = find_partition(layout_, hash, second_hash, salt_, sizes_.size());
    uint8_t* const buffer = buffers_.data() + partition * stride_;
    const size_t size =
        write_net_entry(layout_, hash, second_hash, get_key_word, weight, buffer + sizes_[partition]) - buffer;
    sizes_[partition] = size;
    // With many partitions, the hardware does not detect that their buffers fill sequentially.
    __builtin_prefetch(buffer + size + 64, 1);
    if (size > max_open_size_) [[unlikely]] {
      send_partial(partition);
    }
  }
  // Adds one entry per row. An entry's hash is half `hash_half`.
  void add_records(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows);
  // Adds the entries of `partial`. Throws kCorrupt.
  void add_partial(ByteSpan partial);
  // Sends every entry that is still buffered.
  void send_partials();

 private:
  void send_partial(size_t partition);

  NetLayout layout_;
  uint64_t salt_;
  PartialSink sink_;
  size_t stride_;         // Between the buffers of consecutive partitions.
  size_t max_open_size_;  // Of a partial that has room for another entry.
  ScratchArray<uint8_t> buffers_;
  Array<uint32_t> sizes_;
};

}  // namespace tercet
