// Entries whose leading bits are spread evenly take two passes of a radix sort, and the others VQSort.
// journal/design/sort-avx2.md has the measurements.
#include "sort/entry_sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bitset>
#include <numeric>

namespace tercet {
namespace {

constexpr size_t kMinRadixSortCount = 2048;
constexpr size_t kMaxRadixSortCount = size_t{1} << 20;
constexpr int kMaxDigitBitCount = 11;
constexpr size_t kMaxInsertionSortCount = 8;

void sort_by_comparisons(std::span<Word> entries) {
  hwy::VQSort(reinterpret_cast<double*>(entries.data()), entries.size(), hwy::SortAscending());
}

// Returns whether a sample has almost no two entries with the same `bit_count` leading bits.
bool has_distinct_prefixes(std::span<const Word> entries, int bit_count) {
  constexpr size_t kSampleSize = 256;
  constexpr int kHashBitCount = 16;
  constexpr size_t kMaxCollisionCount = 3;
  std::bitset<size_t{1} << kHashBitCount> hashes;
  size_t collision_count = 0;
  for (size_t index = 0; index < kSampleSize && collision_count <= kMaxCollisionCount; ++index) {
    const Word prefix = entries[index * entries.size() / kSampleSize] >> (kEntryBitCount - bit_count);
    auto is_seen = hashes[prefix * 0x9E3779B97F4A7C15 >> (64 - kHashBitCount)];
    collision_count += is_seen ? 1 : 0;
    is_seen = true;
  }
  return collision_count <= kMaxCollisionCount;
}

// Sorts by the two leading digits of `bit_count` bits each.
void sort_by_prefixes(std::span<Word> entries, std::span<Word> spare, int bit_count) {
  using Offsets = std::array<uint32_t, size_t{1} << kMaxDigitBitCount>;
  const int high_shift = kEntryBitCount - bit_count;
  const int low_shift = high_shift - bit_count;
  const Word mask = (Word{1} << bit_count) - 1;
  Offsets high_offsets{};
  Offsets low_offsets{};
  for (const Word entry : entries) {
    ++high_offsets[entry >> high_shift & mask];
    ++low_offsets[entry >> low_shift & mask];
  }
  const auto distribute_entries = [mask](std::span<const Word> input, int shift, Offsets& offsets, Word* output) {
    std::exclusive_scan(offsets.begin(), offsets.begin() + mask + 1, offsets.begin(), uint32_t{0});
#pragma GCC unroll 4
    for (const Word entry : input) {
      Word* target = output + offsets[entry >> shift & mask]++;
      *target = entry;
      __builtin_prefetch(target + 8, 1);
    }
  };
  distribute_entries(entries, low_shift, low_offsets, spare.data());
  distribute_entries(spare.first(entries.size()), high_shift, high_offsets, entries.data());
}

// Finishes entries that are sorted by their `bit_count` leading bits.
void sort_equal_prefixes(std::span<Word> entries, int bit_count) {
  for (size_t index = 1; index < entries.size(); ++index) {
    const Word entry = entries[index];
    if (entry >= entries[index - 1]) continue;
    const auto has_prefix = [&](Word other) { return (other ^ entry) >> (kEntryBitCount - bit_count) == 0; };
    if (index >= kMaxInsertionSortCount && entry < entries[index - kMaxInsertionSortCount]) {
      size_t begin = index;
      while (begin > 0 && has_prefix(entries[begin - 1])) --begin;
      while (index + 1 < entries.size() && has_prefix(entries[index + 1])) ++index;
      sort_by_comparisons(entries.subspan(begin, index + 1 - begin));
      continue;
    }
    size_t position = index;
    for (; position > 0 && entry < entries[position - 1]; --position) entries[position] = entries[position - 1];
    entries[position] = entry;
  }
}

}  // namespace

void sort_entries(std::span<Word> entries, std::span<Word> spare) {
  const size_t count = entries.size();
  if (count >= kMinRadixSortCount && count <= std::min(spare.size(), kMaxRadixSortCount)) {
    // With 16 prefixes per entry, few entries share one.
    const int digit_bit_count = std::min((std::bit_width(count) + 5) / 2, kMaxDigitBitCount);
    if (has_distinct_prefixes(entries, 2 * digit_bit_count)) {
      sort_by_prefixes(entries, spare, digit_bit_count);
      return sort_equal_prefixes(entries, 2 * digit_bit_count);
    }
  }
  sort_by_comparisons(entries);
}

}  // namespace tercet
