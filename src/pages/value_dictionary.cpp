// Linear probing without a branch that depends on the data: all open rows take one step before any takes the next.
// journal/design/parquet-dictionaries.md has the measurements.
#include "pages/value_dictionary.h"

#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pages/value_dictionary.cpp"
#include <hwy/foreach_target.h>

#include "record/bitmap-inl.h"
#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

using Table = ValueDictionary::Table;

// A probe is a slot above a row. Its top bit marks it for select_probes.
constexpr int kRowBitCount = 12;
static_assert(kMaxBlockRowCount == 1 << kRowBitCount);
constexpr int kMarkShift = 31;
constexpr hn::Rebind<uint32_t, WordTag> kProbeTag;
struct alignas(64) Probes : std::array<uint32_t, kMaxBlockRowCount + kArrayPaddingBytes / sizeof(uint32_t)> {};

template <size_t kWordCount>
HWY_INLINE WordVector find_first_slots(WordVector first_words, WordVector last_words, const Table& table) {
  const auto multiply_low_halves = [](WordVector words, Word factor) HWY_ATTR {
    const hn::Repartition<uint32_t, WordTag> half_tag;
    return hn::MulEven(hn::BitCast(half_tag, words), hn::BitCast(half_tag, hn::Set(kWordTag, factor)));
  };
  WordVector sums = hn::Add(multiply_low_halves(last_words, 0x9E3779B1),
                            multiply_low_halves(hn::ShiftRight<32>(last_words), 0x85EBCA77));
  if constexpr (kWordCount == 2) {
    sums = hn::Add(sums, hn::Add(multiply_low_halves(first_words, 0xC2B2AE3D),
                                 multiply_low_halves(hn::ShiftRight<32>(first_words), 0xA7D4EB2F)));
  }
  const WordVector hashes = multiply_low_halves(hn::Xor(sums, hn::ShiftRight<31>(sums)), 0x965667B1);
  const WordVector slots = hn::ShiftRight<32>(multiply_low_halves(hashes, table.slot_count));
  if constexpr (kWordCount == 2) return slots;
  return hn::MaskedAddOr(slots, hn::Lt(last_words, hn::Set(kWordTag, table.direct_count)), last_words,
                         hn::Set(kWordTag, table.slot_count));
}

HWY_INLINE void store_probes(WordVector slots, WordVector rows, uint32_t* probes) {
  hn::Store(hn::TruncateTo(kProbeTag, hn::Or(hn::ShiftLeft<kRowBitCount>(slots), rows)), kProbeTag, probes);
}

// Copies the marked ones of `count` probes to `output`, which may be `probes`, without the mark. Returns their number.
HWY_INLINE size_t select_probes(const uint32_t* probes, size_t count, uint32_t* output) {
  const hn::CappedTag<uint32_t, 16> tag;
  const auto mark = hn::Set(tag, 1U << kMarkShift);
  size_t selected_count = 0;
  for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
    const auto vector = hn::LoadU(tag, probes + index);
    const auto is_marked = hn::And(hn::TestBit(vector, mark), hn::FirstN(tag, count - index));
    hn::StoreU(compress_lanes(hn::AndNot(mark, vector), is_marked), tag, output + selected_count);
    selected_count += hn::CountTrue(tag, is_marked);
  }
  return selected_count;
}

template <size_t kWordCount>
struct RowIndexer {
  bool try_index_rows(size_t row_count) {
    Probes probes;
    // A copy cannot alias the indexes.
    size_t miss_count = kWordCount == 1 ? RowIndexer(*this).index_small_values(row_count, probes)
                                        : RowIndexer(*this).index_by_first_slots(row_count, probes);
    if (miss_count > table.capacity - table.entry_count) return false;
    if constexpr (kWordCount == 2) {
      // A block's new IPv4 addresses become adjacent entries, which share their prefix.
      Probes ipv4_probes;
      for (size_t index = 0; index < miss_count; ++index) {
        probes[index] |= uint32_t{first_words[probes[index] % kMaxBlockRowCount] != 0} << kMarkShift;
        ipv4_probes[index] = probes[index] ^ 1U << kMarkShift;
      }
      finish_probes(ipv4_probes.data(), select_probes(ipv4_probes.data(), miss_count, ipv4_probes.data()));
      miss_count = select_probes(probes.data(), miss_count, probes.data());
    }
    finish_probes(probes.data(), miss_count);
    return true;
  }

  // The index_* methods write the first probes of the rows whose index they have not found, and return their number.
  HWY_INLINE size_t index_small_values(size_t row_count, Probes& probes) const {
    const ValueDictionary::Slot* const slots = table.slots + table.slot_count;
    for (size_t row = 0; row < row_count; row += kLaneCount) {
      const WordVector offsets = hn::Min(hn::LoadU(kWordTag, last_words + row), hn::Set(kWordTag, table.direct_count));
      hn::Store(hn::TruncateTo(kProbeTag, offsets), kProbeTag, &probes[row]);
    }
    TERCET_UNROLL(8)
    for (size_t row = 0; row < row_count; ++row) indexes[row] = slots[probes[row]] - 1;
    const hn::CappedTag<uint32_t, 16> tag;
    const hn::Rebind<uint16_t, decltype(tag)> index_tag;
    size_t count = 0;
    for (size_t row = 0; row < row_count; row += hn::Lanes(tag)) {
      const auto is_miss =
          hn::MaskedEq(hn::FirstN(tag, row_count - row), hn::PromoteTo(tag, hn::LoadU(index_tag, indexes + row)),
                       hn::Set(tag, UINT16_MAX));
      hn::StoreU(compress_lanes(hn::Iota(tag, row), is_miss), tag, &probes[count]);
      count += hn::CountTrue(tag, is_miss);
    }
    hn::StoreU(hn::Zero(tag), tag, &probes[count]);
    for (size_t index = 0; index < count; index += kLaneCount) {
      const WordVector rows = hn::PromoteTo(kWordTag, hn::Load(kProbeTag, &probes[index]));
      const WordVector words = hn::GatherIndex(kWordTag, last_words, hn::BitCast(hn::RebindToSigned<WordTag>(), rows));
      store_probes(find_first_slots<1>(words, words, table), rows, &probes[index]);
    }
    return count;
  }

  // Short loops keep more cache misses in flight.
  HWY_INLINE size_t index_by_first_slots(size_t row_count, Probes& probes) const {
    for (size_t row = 0; row < row_count; row += kLaneCount) {
      store_probes(
          find_first_slots<2>(hn::LoadU(kWordTag, first_words + row), hn::LoadU(kWordTag, last_words + row), table),
          hn::Iota(kWordTag, row), &probes[row]);
    }
    TERCET_UNROLL(8)
    for (size_t row = 0; row < row_count; ++row) indexes[row] = table.slots[probes[row] >> kRowBitCount] - 1;
    constexpr size_t kBatchRowCount = 512;
    alignas(64) std::array<Word, 2 * kBatchRowCount> values{};
    for (size_t first_row = 0; first_row < row_count; first_row += kBatchRowCount) {
      const size_t count = std::min(kBatchRowCount, row_count - first_row);
      TERCET_UNROLL(8)
      for (size_t index = 0; index < count; ++index)
        std::memcpy(&values[2 * index],
                    table.values + 2 * size_t{static_cast<uint16_t>(indexes[first_row + index] + 1)}, 2 * sizeof(Word));
      for (size_t row = first_row; row < first_row + count; row += kLaneCount) {
        WordVector first;
        WordVector last;
        hn::LoadInterleaved2(kWordTag, &values[2 * (row - first_row)], first, last);
        const WordMask is_equal = hn::And(hn::Eq(first, hn::LoadU(kWordTag, first_words + row)),
                                          hn::Eq(last, hn::LoadU(kWordTag, last_words + row)));
        const auto marks = hn::TruncateTo(kProbeTag, hn::IfThenZeroElse(is_equal, hn::Set(kWordTag, 1U << kMarkShift)));
        hn::Store(hn::Or(hn::Load(kProbeTag, &probes[row]), marks), kProbeTag, &probes[row]);
      }
    }
    return select_probes(probes.data(), row_count, probes.data());
  }

  HWY_INLINE uint32_t mark_difference(size_t row, size_t content) const {
    const Word* const value = table.values + content * kWordCount;
    const Word difference =
        (value[kWordCount - 1] ^ last_words[row]) | (kWordCount == 2 ? value[0] ^ first_words[row] : 0);
    return uint32_t{difference != 0} << kMarkShift;
  }

  HWY_NOINLINE void finish_probes(uint32_t* probes, size_t count) {
    const RowIndexer indexer = *this;
    const auto slot_limit = static_cast<uint32_t>(table.slot_count << kRowBitCount);
    size_t entry_count = table.entry_count;
    for (Probes new_rows; count > 0; count = select_probes(probes, count, probes)) {
      Word* new_value = indexer.table.values + (entry_count + 1) * kWordCount;
      for (size_t index = 0; index < count; ++index) {
        const uint32_t row = probes[index] % kMaxBlockRowCount;
        ValueDictionary::Slot& slot = indexer.table.slots[probes[index] >> kRowBitCount];
        const size_t is_new = slot == 0 ? 1 : 0;
        entry_count += is_new;
        slot |= entry_count & -is_new;
        indexer.indexes[row] = slot - 1;
        new_rows[index] = row | is_new << kMarkShift;
      }
      for (const uint32_t row : std::span(new_rows.data(), select_probes(new_rows.data(), count, new_rows.data()))) {
        if (kWordCount == 2) *new_value++ = indexer.first_words[row];
        *new_value++ = indexer.last_words[row];
      }
      for (uint32_t& probe : std::span(probes, count)) {
        const uint32_t next_probe = probe + kMaxBlockRowCount;
        probe = std::min(next_probe, next_probe - slot_limit) |
                indexer.mark_difference(probe % kMaxBlockRowCount, indexer.table.slots[probe >> kRowBitCount]);
      }
    }
    table.entry_count = entry_count;
  }

  Table table;
  const Word* first_words;
  const Word* last_words;
  uint16_t* indexes;
};

}  // namespace

bool try_index_block(Table& table, ColumnWords words, size_t row_count, uint16_t* indexes) {
  const auto run_indexer = [&](auto indexer) HWY_ATTR {
    const bool has_succeeded = indexer.try_index_rows(row_count);
    table = indexer.table;
    return has_succeeded;
  };
  return words.size() == 1 ? run_indexer(RowIndexer<1>{table, words.front(), words.back(), indexes})
                           : run_indexer(RowIndexer<2>{table, words.front(), words.back(), indexes});
}

// Gives slots to the first `entry_count` values of a table without entries.
void assign_slots(Table& table, size_t entry_count) {
  while (table.entry_count < entry_count) {
    const Word* const value = table.values + ++table.entry_count * table.word_count;
    const WordVector first = hn::Set(kWordTag, value[0]);
    size_t slot = hn::GetLane(table.word_count == 1 ? find_first_slots<1>(first, first, table)
                                                    : find_first_slots<2>(first, hn::Set(kWordTag, value[1]), table));
    while (table.slots[slot] != 0) slot = (slot + 1) % table.slot_count;
    table.slots[slot] = table.entry_count;
  }
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

namespace {

constexpr size_t kSlotsPerEntry = 2;

size_t count_direct_slots(size_t word_count, size_t capacity) {
  return word_count == 1 ? std::min<size_t>(4 * capacity, 1 << 16) : 0;
}

}  // namespace

HWY_EXPORT(try_index_block);
HWY_EXPORT(assign_slots);

ValueDictionary::ValueDictionary(size_t word_count, size_t capacity, Word* memory)
    : table_{.word_count = word_count,
             .capacity = capacity,
             .slot_count = kSlotsPerEntry * capacity,
             .direct_count = count_direct_slots(word_count, capacity),
             .values = memory,
             .slots = reinterpret_cast<Slot*>(memory + (capacity + 1) * word_count)} {
  std::memset(table_.slots, 0, (table_.slot_count + table_.direct_count + 1) * sizeof(Slot));
}

size_t ValueDictionary::get_memory_word_count(size_t word_count, size_t capacity) {
  constexpr size_t kWordsPerCacheLine = 8;
  const size_t slot_word_count = divide_rounding_up(
      (kSlotsPerEntry * capacity + count_direct_slots(word_count, capacity) + 1) * sizeof(Slot), sizeof(Word));
  return divide_rounding_up((capacity + 1) * word_count + slot_word_count, kWordsPerCacheLine) * kWordsPerCacheLine;
}

void ValueDictionary::load_entries(std::span<const Word> values) {
  std::ranges::copy(values, std::ranges::copy(values.first(table_.word_count), table_.values).out);
  HWY_DYNAMIC_DISPATCH(assign_slots)(table_, values.size() / table_.word_count);
}

bool ValueDictionary::try_index_rows(ColumnWords words, size_t row_count, uint16_t* indexes) {
  if (table_.entry_count == 0) {
    if (row_count > table_.capacity) return false;
    const std::array first_value{words.front()[0], words.back()[0]};
    load_entries(std::span(first_value).first(words.size()));
  }
  return HWY_DYNAMIC_DISPATCH(try_index_block)(table_, words, row_count, indexes);
}

void ValueDictionary::copy_words(size_t word, size_t first_index, Word* output) const {
  const Word* input = table_.values + (first_index + 1) * table_.word_count + word;
  for (const size_t stride = table_.word_count; Word& copy : std::span(output, table_.entry_count - first_index))
    copy = *std::exchange(input, input + stride);
}

}  // namespace tercet
#endif
