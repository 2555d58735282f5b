#pragma once

#include "base/prefetch.h"
#include "sketch/entry_partitioner.h"
#include "sketch/table_arena.h"

namespace tercet {

struct NetTableSize {
  uint32_t max_entry_count = 0;
  uint32_t slot_count = 0;  // A greater power of two.
};

// A hash table of exact net weights per key.
class NetTable {
 public:
  struct Entry {
    uint64_t hash = 0;
    Int128 weight = 0;
    std::span<const Word> packed_key;
  };

  NetTable(TableArena& arena, NetLayout layout, NetTableSize size);
  // All of it comes from the arena.
  static size_t get_memory_bytes(NetLayout layout, NetTableSize size);
  // Returns a size for `entry_count` entries, or for as many as fit `max_bytes`.
  static NetTableSize choose_size(NetLayout layout, size_t entry_count, size_t max_bytes);

  void prefetch_slots(const uint64_t* hashes, Rows rows) const;
  // Adds the records whose key is in its first slot, which are most records of any key that repeats.
  // Returns the other rows, moved to the front of `rows`. An entry's hash is half `hash_half`.
  std::span<uint16_t> add_frequent_records(const HashedKeys& keys, size_t hash_half, SignedWeights records,
                                           std::span<uint16_t> rows);
  // Adds any records until the table is full, and returns the other rows.
  Rows add_records(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows);
  // Adds the entries of a partial until the table is full, and returns the others. Throws kCorrupt.
  ByteSpan merge_partial(ByteSpan partial);

  // Removes all but the `count` smallest hashes of a wide table without keys. Returns the largest hash that can still
  // be among the `count` smallest.
  uint64_t keep_smallest_hashes(size_t count);
  // Moves the entries to `partitioner`. Those of weight 0 are dropped unless `keeps_zeros`.
  void drain_table(EntryPartitioner& partitioner, bool keeps_zeros);

  size_t get_entry_count() const { return entry_count_; }
  Entry get_entry(size_t index) const {
    // Callers visit the entries in order.
    if (index + kPrefetchEntryCount < entry_count_) prefetch_to_second_level(get_slot(index + kPrefetchEntryCount));
    const Word* slot = get_slot(index);
    if (!layout_.is_wide) return {slot[kHash], static_cast<int64_t>(slot[kWeight])};
    return {slot[kHash], get_wide_weight(slot), {get_key(used_slots_[index]), layout_.key_word_count}};
  }

 private:
  // Offsets in a slot.
  static constexpr size_t kHash = 0;
  static constexpr size_t kWeight = 1;
  static constexpr size_t kSecondHash = 3;
  static constexpr size_t kPrefetchEntryCount = 48;

  // Both words of a wide weight are signed, so the high word changes only if the low word overflows.
  static Int128 get_wide_weight(const Word* slot) {
    return static_cast<Int128>((Uint128{slot[kWeight + 1]} << 64) + static_cast<int64_t>(slot[kWeight]));
  }
  template <bool kIsWide>
  static void add_weight(Word* slot, Int128 weight);
  template <bool kIsWide>
  std::span<uint16_t> add_to_first_slots(const uint64_t* hashes, const uint64_t* second_hashes, const Word* weights,
                                         std::span<uint16_t> rows);
  // Returns the slot of a key, or nullptr if it is absent and the table is full. Calls `fill_key(words)` for a new key.
  template <bool kIsWide, class FillKey>
  Word* find_slot(uint64_t hash, uint64_t second_hash, FillKey fill_key);
  const Word* get_slot(size_t entry_index) const { return &slots_[used_slots_[entry_index] * slot_word_count_]; }

  Word* get_key(size_t slot_index) const { return keys_.data() + slot_index * layout_.key_word_count; }
  template <bool kIsWide>
  Word* move_to_first_slot(Word* slot);

  template <bool kIsWide>
  Rows add_to_any_slots(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows);
  template <bool kIsWide>
  ByteSpan merge_entries(ByteSpan partial);
  void clear_table();

  NetLayout layout_;
  size_t slot_word_count_;
  size_t slot_count_;
  size_t entry_count_ = 0;
  size_t miss_count_ = 0;           // The records whose key was in a later slot.
  std::span<Word> slots_;           // The hash and weight; if wide, then the weight's high word and the second hash.
  std::span<uint32_t> used_slots_;  // One per entry.
  std::span<Word> keys_;            // By slot, but apart, so that a slot is within one cache line.
};

}  // namespace tercet
