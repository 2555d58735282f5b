#pragma once

#include "sketch/key_hasher.h"
#include "sketch/records.h"
#include "sketch/table_arena.h"

namespace tercet {

// What identifies a key in a NetTable, and what the table keeps of it.
struct NetLayout {
  // If false: one half of the hash, and a 64-bit net count. If true: both halves, and a 128-bit net weight.
  bool is_wide = false;
  uint32_t key_word_count = 0;  // Packed key words that a wide entry carries.

  size_t get_slot_word_count() const { return is_wide ? 4 : 2; }
  // Returns the least size of an encoded entry.
  size_t get_min_entry_bytes() const { return is_wide ? 17 + key_word_count * sizeof(Word) : 9; }
};

// A hash table of exact net weights per key. It accepts entries until half its slots are used.
class NetTable {
 public:
  struct Entry {
    uint64_t hash = 0;
    Int128 weight = 0;
    std::span<const Word> packed_key;
  };

  // `slot_count` is a power of two, at least 2.
  NetTable(MemoryBudget& budget, NetLayout layout, size_t slot_count, TableArena* arena = nullptr);
  static size_t get_arena_bytes(NetLayout layout, size_t slot_count) {
    return TableArena::get_aligned_size(slot_count * layout.get_slot_word_count() * sizeof(Word));
  }
  static size_t get_memory_bytes(NetLayout layout, size_t slot_count);

  // Adds the records whose key is in its first slot, which are most records of any key that repeats. Returns the other
  // rows, moved to the front of `rows`. A narrow table takes hash half `hash_half`.
  std::span<uint16_t> add_frequent_records(const HashedKeys& keys, size_t hash_half, SignedWeights records,
                                           std::span<uint16_t> rows);
  // Adds any records. When the table is full, calls `free_slots`, which must remove entries.
  void add_records(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows,
                   const std::function<void()>& free_slots);
  // Adds the records whose key is in a wide table, and returns the other rows, moved to the front of `rows`.
  std::span<uint16_t> add_known_records(const HashedKeys& keys, SignedWeights records, std::span<uint16_t> rows);
  // Adds the entries of a partial from drain_table until the table is full, and returns the others. Throws kCorrupt.
  ByteSpan merge_partial(ByteSpan partial);

  // Removes all but the `count` smallest hashes of a narrow table. Returns the largest hash that can still be among
  // the `count` smallest.
  uint64_t keep_smallest_hashes(size_t count);
  // Removes all but the `count` heaviest entries of a wide table.
  void keep_heaviest_entries(size_t count);
  // Sets the weights of a wide table to 0.
  void reset_weights();
  // Sends the entries to `partition_count` partitions, and resets the table. Different values of `salt` partition
  // independently. Returns the sum of the weights.
  Int128 drain_table(uint32_t partition_count, uint64_t salt, bool keeps_zero_weights, const PartialSink& sink);

  size_t get_entry_count() const { return entry_count_; }
  Entry get_entry(size_t index) const;

 private:
  template <bool kIsWide>
  std::span<uint16_t> add_to_first_slots(const uint64_t* hashes, const uint64_t* second_hashes, const int64_t* products,
                                         std::span<uint16_t> rows);
  // Returns the slot of a key, or nullptr if it is absent and the table is full. Calls `fill_key(words)` for a new key;
  // if `fill_key` is nullptr, adds no key.
  template <bool kIsWide, class FillKey>
  Word* find_slot(uint64_t hash, uint64_t second_hash, FillKey fill_key);
  const Word* get_slot(size_t entry_index) const { return &slots_[used_slots_[entry_index] * slot_word_count_]; }
  size_t get_first_index(uint64_t hash) const;
  Word* get_key(size_t slot_index) { return keys_.data() + slot_index * layout_.key_word_count; }
  Word* move_to_first_slot(Word* slot);
  void add_record(Word* slot, SignedWeights records, size_t row) const;
  void prefetch_slot(uint64_t hash) const;
  uint8_t* encode_entry(size_t index, uint8_t* output) const;
  void clear_table();

  NetLayout layout_;
  size_t slot_word_count_;
  size_t slot_mask_;
  size_t entry_count_ = 0;
  bool has_many_misses_ = false;  // In the last call of add_to_first_slots.
  TableArray<Word> slots_;        // The hash and weight; if wide, then the weight's high word and the second hash.
  Array<uint32_t> used_slots_;    // One per entry.
  Array<uint32_t> next_entries_;
  Array<Word> keys_;  // By slot, but apart, so that a slot is within one cache line.
};

}  // namespace tercet
