#include "sketch/net_table.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/hash.h"
#include "base/prefetch.h"

namespace tercet {
namespace {

// Offsets in a slot.
constexpr size_t kHash = 0;
constexpr size_t kWeight = 1;
constexpr size_t kSecondHash = 3;
constexpr size_t kWideSlotWordCount = 4;

// Prefetching pays unless the rows share a few slots: the table has few entries, and few rows have a new key.
constexpr size_t kMinPrefetchedEntryCount = 1024;
constexpr ptrdiff_t kRowsPerTolerableMiss = 128;
constexpr size_t kPrefetchEntryCount = 48;

constexpr uint32_t kNoEntry = UINT32_MAX;

// Both words of a wide weight are signed, so the high word changes only if the low word overflows.
Int128 get_wide_weight(const Word* slot) {
  return static_cast<Int128>((Uint128{slot[kWeight + 1]} << 64) + static_cast<int64_t>(slot[kWeight]));
}

void add_wide_weight(Word* slot, Int128 weight) {
  const Uint128 sum = static_cast<Uint128>(get_wide_weight(slot)) + weight;
  slot[kWeight] = static_cast<Word>(sum);
  slot[kWeight + 1] = static_cast<Word>((sum - static_cast<int64_t>(sum)) >> 64);
}

}  // namespace

NetTable::NetTable(MemoryBudget& budget, NetLayout layout, size_t slot_count, TableArena* arena)
    : layout_(layout),
      slot_word_count_(layout.get_slot_word_count()),
      slot_mask_(slot_count - 1),
      slots_(budget, arena, slot_count * slot_word_count_),
      used_slots_(budget, slot_count / 2),
      next_entries_(budget, slot_count / 2),
      keys_(budget, slot_count * layout.key_word_count) {}

size_t NetTable::get_memory_bytes(NetLayout layout, size_t slot_count) {
  return slot_count *
         (layout.get_slot_word_count() * sizeof(Word) + sizeof(uint32_t) + layout.key_word_count * sizeof(Word));
}

// The masked hash is the byte offset of the slot. Sampling constrains the top bits of a hash, and its lowest is
// constant.
size_t NetTable::get_first_index(uint64_t hash) const {
  return hash >> std::countr_zero(slot_word_count_ * sizeof(Word)) & slot_mask_;
}

template <bool kIsWide, class FillKey>
[[gnu::always_inline]] inline Word* NetTable::find_slot(uint64_t hash, uint64_t second_hash, FillKey fill_key) {
  for (size_t index = get_first_index(hash);; ++index) {
    Word* slot = &slots_[(index & slot_mask_) * (kIsWide ? kWideSlotWordCount : 2)];
    if (slot[kHash] == hash && (!kIsWide || slot[kSecondHash] == second_hash)) [[likely]] {
      return slot;
    }
    if (slot[kHash] != 0) continue;
    if (std::is_null_pointer_v<FillKey> || entry_count_ == used_slots_.size()) return nullptr;
    used_slots_[entry_count_++] = index & slot_mask_;
    slot[kHash] = hash;
    slot[kWeight] = 0;
    if (kIsWide) {
      slot[kWeight + 1] = 0;
      slot[kSecondHash] = second_hash;
      if constexpr (!std::is_null_pointer_v<FillKey>) fill_key(get_key(index & slot_mask_));
    }
    return slot;
  }
}

// The loop is limited by its instruction count; see journal/statistics-scan.md.
template <bool kIsWide>
std::span<uint16_t> NetTable::add_to_first_slots(const uint64_t* hashes, const uint64_t* second_hashes,
                                                 const int64_t* products, std::span<uint16_t> rows) {
  constexpr size_t kSlotBytes = (kIsWide ? kWideSlotWordCount : 2) * sizeof(Word);
  const auto get_first_slot = [bytes = view_mutable_bytes(slots_).data(), mask = slot_mask_ * kSlotBytes](
                                  uint64_t hash) { return reinterpret_cast<Word*>(bytes + (hash & mask)); };
  if (entry_count_ >= kMinPrefetchedEntryCount || has_many_misses_) {
    for (const size_t row : rows) prefetch_to_second_level(get_first_slot(hashes[row]));
  }
  uint16_t* missed_end = rows.data();
#pragma GCC unroll 4
  for (const size_t row : rows) {
    const uint64_t hash = hashes[row];
    Word* const slot = get_first_slot(hash);
    int64_t sum = 0;
    if (__builtin_expect(slot[kHash] == hash, true) &&
        __builtin_expect(!kIsWide || slot[kSecondHash] == second_hashes[row], true) &&
        __builtin_expect(!__builtin_add_overflow(static_cast<int64_t>(slot[kWeight]), products[row], &sum), true)) {
      slot[kWeight] = sum;
    } else {
      *missed_end++ = row;
    }
  }
  has_many_misses_ = (missed_end - rows.data()) * kRowsPerTolerableMiss > std::ssize(rows);
  return {rows.data(), missed_end};
}

std::span<uint16_t> NetTable::add_frequent_records(const HashedKeys& keys, size_t hash_half, SignedWeights records,
                                                   std::span<uint16_t> rows) {
  if (records.products == nullptr) return rows;
  return layout_.is_wide
             ? add_to_first_slots<true>(keys.halves[0].hashes, keys.halves[1].hashes, records.products, rows)
             : add_to_first_slots<false>(keys.halves[hash_half].hashes, nullptr, records.products, rows);
}

// The entry that leaves the first slot stays reachable, because all the slots up to `slot` are in use.
Word* NetTable::move_to_first_slot(Word* slot) {
  const size_t first_index = get_first_index(slot[kHash]);
  Word* const first_slot = &slots_[first_index * slot_word_count_];
  if (first_slot == slot) return slot;
  std::swap_ranges(slot, slot + slot_word_count_, first_slot);
  if (layout_.key_word_count > 0) {
    std::swap_ranges(get_key(first_index), get_key(first_index + 1),
                     get_key((slot - slots_.data()) / kWideSlotWordCount));
  }
  return first_slot;
}

inline void NetTable::add_record(Word* slot, SignedWeights records, size_t row) const {
  if (layout_.is_wide) {
    const Int128 weight = records.weights ? records.weights[row] : 1;
    add_wide_weight(slot, records.signs[row] != 0 ? weight : -weight);
  } else {
    slot[kWeight] += 2 * records.signs[row] - 1;
  }
}

void NetTable::add_records(const HashedKeys& keys, size_t hash_half, SignedWeights records, Rows rows,
                           const std::function<void()>& free_slots) {
  const uint64_t* const hashes = keys.halves[layout_.is_wide ? 0 : hash_half].hashes;
  for (const size_t row : rows) {
    const auto fill_key = [&](Word* key) {
      for (size_t word = 0; word < layout_.key_word_count; ++word) key[word] = keys.packed_words[word][row];
    };
    const size_t entry_count = entry_count_;
    Word* slot = nullptr;
    while ((slot = layout_.is_wide ? find_slot<true>(hashes[row], keys.halves[1].hashes[row], fill_key)
                                   : find_slot<false>(hashes[row], 0, fill_key)) == nullptr) {
      free_slots();
    }
    add_record(entry_count_ == entry_count ? move_to_first_slot(slot) : slot, records, row);
  }
}

std::span<uint16_t> NetTable::add_known_records(const HashedKeys& keys, SignedWeights records,
                                                std::span<uint16_t> rows) {
  size_t unknown_count = 0;
  for (const uint16_t row : add_frequent_records(keys, 0, records, rows)) {
    if (Word* slot = find_slot<true>(keys.halves[0].hashes[row], keys.halves[1].hashes[row], nullptr)) {
      add_record(move_to_first_slot(slot), records, row);
    } else {
      rows[unknown_count++] = row;
    }
  }
  return rows.first(unknown_count);
}

// An encoded entry is the hash; if wide, the second hash and the key; and the weight as a zigzag varint.
uint8_t* NetTable::encode_entry(size_t index, uint8_t* output) const {
  const Word* slot = get_slot(index);
  const size_t fixed_size = layout_.get_min_entry_bytes() - 1;
  const auto [hash, weight, packed_key] = get_entry(index);
  std::memcpy(output, &hash, sizeof(Word));
  if (layout_.is_wide) {
    std::memcpy(output + sizeof(Word), slot + kSecondHash, sizeof(Word));
    std::memcpy(output + 2 * sizeof(Word), packed_key.data(), packed_key.size_bytes());
  }
  return write_varint(encode_zigzag(weight), output + fixed_size);
}

void NetTable::prefetch_slot(uint64_t hash) const {
  prefetch_to_second_level(&slots_[get_first_index(hash) * slot_word_count_]);
}

ByteSpan NetTable::merge_partial(ByteSpan partial) {
  const size_t fixed_size = layout_.get_min_entry_bytes() - 1;
  auto prefetch_next_entry = [&, remaining = partial]() mutable {
    if (remaining.size() <= fixed_size) return;
    uint64_t hash = 0;
    std::memcpy(&hash, remaining.data(), sizeof(hash));
    prefetch_slot(hash);
    size_t size = fixed_size + 1;
    while (size < remaining.size() && remaining[size - 1] >= 128) ++size;
    remaining = remaining.subspan(size);
  };
  for (size_t index = 0; index < kPrefetchEntryCount; ++index) prefetch_next_entry();
  while (!partial.empty()) {
    prefetch_next_entry();
    std::array<uint64_t, 2> hashes{};
    if (partial.size() > fixed_size) {
      std::memcpy(&hashes[0], partial.data(), sizeof(Word));
      if (layout_.is_wide) std::memcpy(&hashes[1], partial.data() + sizeof(Word), sizeof(Word));
    }
    if (hashes[0] == 0) throw_error(ErrorCode::kCorrupt, "malformed entry in the last {} bytes", partial.size());
    const auto fill_key = [&](Word* key) {
      std::memcpy(key, partial.data() + sizeof(hashes), layout_.key_word_count * sizeof(Word));
    };
    Word* slot = layout_.is_wide ? find_slot<true>(hashes[0], hashes[1], fill_key)
                                 : find_slot<false>(hashes[0], hashes[1], fill_key);
    if (slot == nullptr) break;
    partial = partial.subspan(fixed_size);
    const Int128 weight = decode_zigzag(read_varint(partial));
    if (layout_.is_wide) {
      add_wide_weight(slot, weight);
    } else {
      slot[kWeight] += static_cast<Word>(weight);
    }
  }
  return partial;
}

NetTable::Entry NetTable::get_entry(size_t index) const {
  // Callers visit the entries in order.
  if (index + kPrefetchEntryCount < entry_count_) prefetch_to_second_level(get_slot(index + kPrefetchEntryCount));
  const Word* slot = get_slot(index);
  if (!layout_.is_wide) return {slot[kHash], static_cast<int64_t>(slot[kWeight])};
  return {slot[kHash],
          get_wide_weight(slot),
          {keys_.data() + size_t{used_slots_[index]} * layout_.key_word_count, layout_.key_word_count}};
}

void NetTable::clear_table() {
  for (; entry_count_ > 0; --entry_count_) slots_[used_slots_[entry_count_ - 1] * slot_word_count_ + kHash] = 0;
}

uint64_t NetTable::keep_smallest_hashes(size_t count) {
  if (entry_count_ < count) return UINT64_MAX;
  std::vector<std::pair<uint64_t, Word>> entries(entry_count_);
  for (size_t index = 0; index < entry_count_; ++index) entries[index] = {get_slot(index)[0], get_slot(index)[1]};
  std::ranges::nth_element(entries, entries.begin() + count - 1);
  entries.resize(count);
  clear_table();
  for (const auto& [hash, weight] : entries) find_slot<false>(hash, 0, [](Word*) {})[kWeight] = weight;
  return entries.back().first;
}

void NetTable::keep_heaviest_entries(size_t count) {
  if (entry_count_ <= count) return;
  const std::span<uint32_t> indexes(next_entries_.data(), entry_count_);
  std::ranges::iota(indexes, 0);
  std::ranges::nth_element(indexes, indexes.begin() + count, std::greater(),
                           [&](size_t index) { return get_wide_weight(get_slot(index)); });
  Bytes partial(count * (layout_.get_min_entry_bytes() + kMaxVarintBytes));
  uint8_t* end = partial.data();
  for (const size_t index : indexes.first(count)) end = encode_entry(index, end);
  clear_table();
  merge_partial({partial.data(), end});
}

void NetTable::reset_weights() {
  for (size_t index = 0; index < entry_count_; ++index) {
    std::fill_n(&slots_[used_slots_[index] * slot_word_count_ + kWeight], 2, 0);
  }
}

Int128 NetTable::drain_table(uint32_t partition_count, uint64_t salt, bool keeps_zero_weights,
                             const PartialSink& sink) {
  // Links the entries of each partition into a list.
  std::vector<uint32_t> first_entries(partition_count, kNoEntry);
  Int128 total_weight = 0;
  for (size_t index = 0; index < entry_count_; ++index) {
    const Entry entry = get_entry(index);
    if (entry.weight == 0 && !keeps_zero_weights) continue;
    total_weight += entry.weight;
    next_entries_[index] =
        std::exchange(first_entries[reduce_hash(mix_bits(entry.hash + salt), partition_count)], index);
  }
  std::array<uint8_t, kMaxPartialBytes> buffer;
  const size_t max_entry_bytes = layout_.get_min_entry_bytes() + kMaxVarintBytes;
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    for (uint32_t index = first_entries[partition]; index != kNoEntry;) {
      uint8_t* output = buffer.data();
      for (; index != kNoEntry && output <= buffer.data() + buffer.size() - max_entry_bytes;
           index = next_entries_[index]) {
        output = encode_entry(index, output);
      }
      sink(partition, {buffer.data(), output});
    }
  }
  clear_table();
  return total_weight;
}

}  // namespace tercet
