#include "sketch/net_table.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>

namespace tercet {
namespace {

template <bool kIsWide>
constexpr size_t kSlotWordCount = NetLayout{kIsWide}.get_slot_word_count();

constexpr size_t kMissesPerMove = 8;
constexpr size_t kMergedBatchSize = 128;

constexpr size_t kMaxEntryCount = size_t{1} << 21;

// The masked hash is the byte offset of the slot. Sampling constrains the top bits of a hash, and its lowest is
// constant.
template <bool kIsWide>
size_t get_first_index(uint64_t hash, size_t slot_count) {
  return hash / (kSlotWordCount<kIsWide> * sizeof(Word)) & (slot_count - 1);
}

}  // namespace

NetTable::NetTable(TableArena& arena, NetLayout layout, NetTableSize size)
    : layout_(layout),
      slot_word_count_(layout.get_slot_word_count()),
      slot_count_(size.slot_count),
      slots_(arena.allocate_array<Word>(slot_count_ * slot_word_count_)),
      used_slots_(arena.allocate_array<uint32_t>(size.max_entry_count)),
      keys_(arena.allocate_array<Word>(slot_count_ * layout.key_word_count)) {}

size_t NetTable::get_memory_bytes(NetLayout layout, NetTableSize size) {
  return size.slot_count * (layout.get_slot_word_count() + layout.key_word_count) * sizeof(Word) +
         size.max_entry_count * sizeof(uint32_t) + 3 * TableArena::kAlignment;
}

NetTableSize NetTable::choose_size(NetLayout layout, size_t entry_count, size_t max_bytes) {
  const size_t fixed_bytes = get_memory_bytes(layout, {});
  const size_t max_count =
      (std::max(max_bytes, fixed_bytes) - fixed_bytes) / (get_memory_bytes(layout, {1, 2}) - fixed_bytes);
  const uint32_t count = std::clamp<size_t>(std::min(entry_count, std::bit_floor(max_count)), 1, kMaxEntryCount);
  return {.max_entry_count = count, .slot_count = std::bit_ceil(count + count / 2 + 1)};
}

template <bool kIsWide>
[[gnu::always_inline]] inline void NetTable::add_weight(Word* slot, Int128 weight) {
  if constexpr (kIsWide) {
    const Uint128 sum = static_cast<Uint128>(get_wide_weight(slot)) + weight;
    slot[kWeight] = static_cast<Word>(sum);
    slot[kWeight + 1] = static_cast<Word>((sum - static_cast<int64_t>(sum)) >> 64);
  } else {
    slot[kWeight] += static_cast<Word>(weight);
  }
}

template <bool kIsWide, class FillKey>
[[gnu::always_inline]] inline Word* NetTable::find_slot(uint64_t hash, uint64_t second_hash, FillKey fill_key) {
  for (size_t index = get_first_index<kIsWide>(hash, slot_count_);; index = (index + 1) & (slot_count_ - 1)) {
    Word* slot = &slots_[index * kSlotWordCount<kIsWide>];
    if (slot[kHash] == hash && (!kIsWide || slot[kSecondHash] == second_hash)) [[likely]] {
      return slot;
    }
    if (slot[kHash] != 0) continue;
    if (entry_count_ == used_slots_.size()) return nullptr;
    used_slots_[entry_count_++] = index;
    slot[kHash] = hash;
    slot[kWeight] = 0;
    if (kIsWide) {
      slot[kWeight + 1] = 0;
      slot[kSecondHash] = second_hash;
      fill_key(get_key(index));
    }
    return slot;
  }
}

// The loop is limited by its instruction count; see journal/design/statistics-scan.md.
template <bool kIsWide>
std::span<uint16_t> NetTable::add_to_first_slots(const uint64_t* hashes, const uint64_t* second_hashes,
                                                 const Word* weights, std::span<uint16_t> rows) {
  constexpr size_t kSlotBytes = kSlotWordCount<kIsWide> * sizeof(Word);
  const auto get_first_slot = [bytes = view_mutable_bytes(slots_).data(), mask = (slot_count_ - 1) * kSlotBytes](
                                  uint64_t hash) { return reinterpret_cast<Word*>(bytes + (hash & mask)); };
  uint16_t* missed_end = rows.data();
#pragma GCC unroll 4
  for (const size_t row : rows) {
    const uint64_t hash = hashes[row];
    Word* const slot = get_first_slot(hash);
    int64_t sum = 0;
    if (__builtin_expect(slot[kHash] == hash, true) &&
        __builtin_expect(!kIsWide || slot[kSecondHash] == second_hashes[row], true) &&
        __builtin_expect(
            !__builtin_add_overflow(static_cast<int64_t>(slot[kWeight]), static_cast<int64_t>(weights[row]), &sum),
            true)) {
      slot[kWeight] = sum;
    } else {
      *missed_end++ = row;
    }
  }
  return {rows.data(), missed_end};
}

void NetTable::prefetch_slots(const uint64_t* hashes, Rows rows) const {
  const uint8_t* const bytes = view_bytes(slots_).data();
  const size_t mask = (slot_count_ - 1) * slot_word_count_ * sizeof(Word);
#pragma GCC unroll 8
  for (const size_t row : rows) prefetch_to_second_level(bytes + (hashes[row] & mask));
}

std::span<uint16_t> NetTable::add_frequent_records(const HashedKeys& keys, size_t hash_half, SignedWeights records,
                                                   std::span<uint16_t> rows) {
  if (records.insertions != nullptr) return rows;
  return layout_.is_wide ? add_to_first_slots<true>(keys.halves[hash_half].hashes, keys.halves[1 - hash_half].hashes,
                                                    records.words, rows)
                         : add_to_first_slots<false>(keys.halves[hash_half].hashes, nullptr, records.words, rows);
}

// The entry that leaves the first slot stays reachable, because all the slots up to `slot` are in use.
template <bool kIsWide>
[[gnu::always_inline]] inline Word* NetTable::move_to_first_slot(Word* slot) {
  const size_t first_index = get_first_index<kIsWide>(slot[kHash], slot_count_);
  Word* const first_slot = &slots_[first_index * kSlotWordCount<kIsWide>];
  using Slot = std::array<Word, kSlotWordCount<kIsWide>>;
  Slot displaced;
  std::memcpy(&displaced, first_slot, sizeof(Slot));
  std::memmove(first_slot, slot, sizeof(Slot));
  std::memcpy(slot, &displaced, sizeof(Slot));
  for (size_t word = 0; kIsWide && word < layout_.key_word_count; ++word) {
    std::swap(get_key(first_index)[word], get_key((slot - slots_.data()) / kSlotWordCount<kIsWide>)[word]);
  }
  return first_slot;
}

template <bool kIsWide>
Rows NetTable::add_to_any_slots(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows) {
  const uint64_t* const hashes = keys.halves[hash_half].hashes;
  const uint64_t* const second_hashes = keys.halves[1 - hash_half].hashes;
  // The first slots are in the cache. A search often continues in the next line, and a new key is stored apart.
  for (const size_t row : rows.first(std::min(rows.size(), used_slots_.size() - entry_count_))) {
    const size_t index = get_first_index<kIsWide>(hashes[row], slot_count_);
    prefetch_to_second_level(&slots_[((index + 2) & (slot_count_ - 1)) * kSlotWordCount<kIsWide>]);
    if (kIsWide) prefetch_to_second_level(get_key(index));
  }
  for (; !rows.empty(); rows = rows.subspan(1)) {
    const size_t row = rows[0];
    const size_t entry_count = entry_count_;
    Word* const slot = find_slot<kIsWide>(hashes[row], kIsWide ? second_hashes[row] : 0, [&](Word* key) {
      for (size_t word = 0; word < layout_.key_word_count; ++word) key[word] = keys.pack_word(word, row);
    });
    if (slot == nullptr) break;
    // Moving only some keys keeps a rare one from displacing a frequent one.
    add_weight<kIsWide>(
        entry_count_ == entry_count && ++miss_count_ % kMissesPerMove == 0 ? move_to_first_slot<kIsWide>(slot) : slot,
        records.get_weight(row));
  }
  return rows;
}

Rows NetTable::add_records(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows) {
  return layout_.is_wide ? add_to_any_slots<true>(keys, hash_half, records, rows)
                         : add_to_any_slots<false>(keys, hash_half, records, rows);
}

template <bool kIsWide>
ByteSpan NetTable::merge_entries(ByteSpan partial) {
  const NetLayout layout{kIsWide, layout_.key_word_count};
  std::array<EncodedNetEntry, kMergedBatchSize> entries;
  while (!partial.empty()) {
    size_t count = 0;
    for (; count < entries.size() && !partial.empty(); ++count) {
      const auto [bytes, weight] = read_net_entry(layout, partial);
      entries[count].bytes = bytes;
      entries[count].weight = weight;
      prefetch_to_second_level(
          &slots_[get_first_index<kIsWide>(load_word(bytes), slot_count_) * kSlotWordCount<kIsWide>]);
    }
    for (const EncodedNetEntry& entry : std::span(entries).first(count)) {
      Word* const slot = find_slot<kIsWide>(entry.get_word(0), kIsWide ? entry.get_word(1) : 0, [&](Word* key) {
        for (size_t word = 0; word < layout.key_word_count; ++word) key[word] = entry.get_word(2 + word);
      });
      if (slot == nullptr) return {entry.bytes, partial.data() + partial.size()};
      add_weight<kIsWide>(slot, entry.weight);
    }
  }
  return partial;
}

ByteSpan NetTable::merge_partial(ByteSpan partial) {
  return layout_.is_wide ? merge_entries<true>(partial) : merge_entries<false>(partial);
}

void NetTable::clear_table() {
  for (; entry_count_ > 0; --entry_count_) slots_[used_slots_[entry_count_ - 1] * slot_word_count_ + kHash] = 0;
}

uint64_t NetTable::keep_smallest_hashes(size_t count) {
  if (entry_count_ < count) return UINT64_MAX;
  using Slot = std::array<Word, kSlotWordCount<true>>;
  std::vector<Slot> entries(entry_count_);
  std::vector<uint64_t> hashes(entry_count_);
  for (size_t index = 0; index < entry_count_; ++index) {
    hashes[index] = get_entry(index).hash;
    std::memcpy(&entries[index], get_slot(index), sizeof(Slot));
  }
  hwy::VQSelect(hashes.data(), hashes.size(), count - 1, hwy::SortAscending());
  const uint64_t max_hash = hashes[count - 1];
  size_t kept_count = 0;
  for (const Slot entry : entries) {  // Without the unpredictable branch of std::erase_if.
    entries[kept_count] = entry;
    kept_count += static_cast<size_t>(entry[kHash] <= max_hash);
  }
  entries.resize(kept_count);
  if (entries.size() > count)
    std::ranges::sort(entries, {}, [](const Slot& entry) { return std::pair(entry[kHash], entry[kSecondHash]); });
  clear_table();
  for (const Slot& entry : std::span(entries).first(count)) {
    std::ranges::copy(entry, find_slot<true>(entry[kHash], entry[kSecondHash], [](Word*) {}));
  }
  return max_hash;
}

void NetTable::drain_table(EntryPartitioner& partitioner, bool keeps_zeros) {
  for (size_t index = 0; index < entry_count_; ++index) {
    if (index + kPrefetchEntryCount < entry_count_)
      prefetch_to_second_level(get_key(used_slots_[index + kPrefetchEntryCount]));
    const Entry entry = get_entry(index);
    if (entry.weight == 0 && !keeps_zeros) continue;
    partitioner.add_entry(
        entry.hash, layout_.is_wide ? get_slot(index)[kSecondHash] : 0,
        [&](size_t word) { return entry.packed_key[word]; }, entry.weight);
  }
  clear_table();
}

}  // namespace tercet
