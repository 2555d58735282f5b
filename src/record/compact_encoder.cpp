#include "record/compact_encoder.h"

#include <array>
#include <numeric>

#include "record/codec_forms.h"

namespace tercet {
namespace {

using namespace codec;

enum Method : uint8_t { kFast, kByWidth, kByDelta, kByRun, kByRunDelta, kByFrequency, kByOrder, kMethodCount };

// The quarters of a bit per value that each method must save, to pay for its time.
constexpr std::array<size_t, kMethodCount> kMinSavedQuarterBits{0, 1, 1, 1, 1, 2, 8};
// kByOrder sorts, so it is tried only on values that still take this many bytes.
constexpr size_t kMinOrderedValueBytes = 3;
constexpr size_t kMinValueCount = 64;
constexpr size_t kSampleSize = 256;
constexpr size_t kMaxSplitCount = 3;
constexpr size_t kHeaderBitCount = 80;
constexpr int kSlotBitCount = 15;
constexpr size_t kExactlyRankedCount = 16;
constexpr uint8_t kMaxHintUseCount = 31;

using Words = std::array<Word, kMaxBlockRowCount + kArrayPaddingBytes / sizeof(Word)>;
using Indexes = std::array<uint16_t, kMaxBlockRowCount>;

// Returns the bounds of the values to split off: the narrowest or the widest of the two or three classes of widths that
// take the fewest bits. Returns nullopt unless they save half a bit per value, for the decoder's pass.
std::optional<WordBounds> choose_split(std::span<const Word> values, bool may_split_again) {
  const WordBounds bounds = compute_bounds(values);
  const size_t full_width = std::bit_width(bounds.maximum - bounds.minimum);
  std::array<size_t, 65> counts{};  // Of the sampled values that fit each width.
  for (size_t index = 0; index < kSampleSize; ++index)
    ++counts[std::bit_width(values[index * values.size() / kSampleSize] - bounds.minimum)];
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  const auto is_width_used = [&](size_t width) { return counts[width] > (width == 0 ? 0 : counts[width - 1]); };
  const auto get_split_cost = [&](size_t count) {
    return count * 3 / 2 + kHeaderBitCount * kSampleSize / values.size();
  };

  std::optional<WordBounds> best;
  size_t min_cost = kSampleSize * full_width;
  const auto consider_split = [&](size_t cost, size_t width, bool selects_narrow_values) {
    if (cost >= min_cost) return;
    min_cost = cost;
    const Word limit = bounds.minimum + (Word{1} << width);
    best = selects_narrow_values ? WordBounds{bounds.minimum, limit - 1} : WordBounds{limit, bounds.maximum};
  };
  for (size_t low = 0; low < full_width; ++low) {
    if (!is_width_used(low)) continue;
    const size_t low_cost = get_split_cost(kSampleSize) + counts[low] * low;
    const size_t other_count = kSampleSize - counts[low];
    consider_split(low_cost + other_count * full_width, low, true);
    for (size_t high = low + 1; may_split_again && high < full_width; ++high) {
      const size_t cost = low_cost + (counts[high] - counts[low]) * high + (kSampleSize - counts[high]) * full_width;
      consider_split(cost + get_split_cost(other_count), low, true);
      consider_split(cost + get_split_cost(counts[high]), high, false);
    }
  }
  return best;
}

// Each encode_ method returns the end of its output.
struct Workspace {
  alignas(64) Words remaining;
  alignas(64) Words selected;
  std::array<uint16_t, size_t{1} << kSlotBitCount> slots;
  Indexes representatives;  // For each value, the index of an equal one, which most equal values share.
  Indexes counts;           // By representative.
  Indexes ranked_representatives;
  std::array<Uint128, kMaxBlockRowCount> sorted_entries;
  std::array<uint8_t, 2 * kMaxBlockRowCount * sizeof(Word)> encoded;

  // `values` may be `remaining`.
  uint8_t* encode_by_width(std::span<const Word> values, uint8_t* output) {
    std::array<std::span<const Word>, kMaxSplitCount> classes;
    size_t split_count = 0;
    for (Word* next = selected.data(); split_count < kMaxSplitCount && values.size() >= kMinValueCount;) {
      const std::optional<WordBounds> bounds = choose_split(values, split_count + 1 < kMaxSplitCount);
      if (!bounds) break;
      output = write_header(kSplit, 0, output);
      const size_t count = split_values(values, *bounds, next, remaining.data(), output);
      output += divide_rounding_up(values.size(), 8);
      classes[split_count++] = {std::exchange(next, next + count), count};
      values = {remaining.data(), values.size() - count};
    }
    output = write_packed_array(values, output);
    while (split_count > 0) output = write_packed_array(classes[--split_count], output);
    return output;
  }

  uint8_t* encode_by_delta(std::span<const Word> values, uint8_t* output) {
    output = write_header(kDelta, values[0], output);
    find_deltas(values, remaining.data());
    return encode_by_width({remaining.data(), values.size()}, output);
  }

  template <auto encode_runs>
  uint8_t* encode_by_run(std::span<const Word> values, uint8_t* output) {
    output = write_header(kRepeat, 0, output);
    const size_t run_count = find_runs(values, remaining.data(), output);
    return (this->*encode_runs)({remaining.data(), run_count}, output + divide_rounding_up(values.size(), 8));
  }

  // The last value of a slot owns it, and the others count as unique. That needs no branch and no cleared table.
  void count_values(std::span<const Word> values) {
    for (size_t index = 0; index < values.size(); ++index) {
      representatives[index] = (values[index] ^ values[index] >> 32) * 0x9E3779B97F4A7C15 >> (64 - kSlotBitCount);
      slots[representatives[index]] = index;
    }
    counts = {};
    for (size_t index = 0; index < values.size(); ++index) {
      const size_t owner = slots[representatives[index]];
      representatives[index] = values[owner] == values[index] ? owner : index;
      ++counts[representatives[index]];
    }
  }

  // Returns the representatives of the repeated values, by roughly descending count.
  std::span<const uint16_t> rank_repeated_values(size_t value_count) {
    size_t repeated_count = 0;
    for (size_t index = 0; index < value_count; ++index) {
      slots[repeated_count] = index;
      repeated_count += counts[index] > 1 ? 1 : 0;
    }
    const auto repeated = std::span(slots).first(repeated_count);
    std::array<size_t, 17> offsets{};
    for (const uint16_t index : repeated) ++offsets[std::countl_zero(counts[index]) + 1];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (const uint16_t index : repeated) ranked_representatives[offsets[std::countl_zero(counts[index])]++] = index;
    const auto ranked = std::span(ranked_representatives).first(repeated_count);
    std::ranges::sort(ranked.first(std::min(repeated_count, kExactlyRankedCount)), std::greater(),
                      [&](uint16_t index) { return counts[index] << 16 | index; });
    return ranked;
  }

  // A dictionary of the repeated values, from which the unique ones are split off. Returns null without the former.
  uint8_t* encode_by_frequency(std::span<const Word> values, uint8_t* output) {
    count_values(values);
    const std::span<const uint16_t> ranked = rank_repeated_values(values.size());
    if (ranked.empty()) return nullptr;
    Indexes& codes = counts = {};  // 0 for a unique value, and otherwise 1 plus its rank.
    for (size_t rank = 0; rank < ranked.size(); ++rank) codes[ranked[rank]] = rank + 1;
    size_t unique_count = 0;
    for (size_t index = 0; index < values.size(); ++index) {
      const Word rank = Word{codes[representatives[index]]} - 1;
      remaining[index - unique_count] = rank;
      slots[unique_count] = index;
      unique_count += rank >> 63;
    }
    const auto unique = std::span(slots).first(unique_count);
    if (!unique.empty()) {
      uint8_t* const bitmap = write_header(kSplit, 0, output);
      output = std::fill_n(bitmap, divide_rounding_up(values.size(), 8), 0);
      for (const uint16_t index : unique) bitmap[index / 8] |= 1 << index % 8;
    }
    output = write_header(kDictionary, ranked.size(), output);
    output = encode_by_width({remaining.data(), values.size() - unique_count}, output);
    for (const std::span<const uint16_t> indexes : {ranked, std::span<const uint16_t>(unique)}) {
      std::ranges::transform(indexes, selected.begin(), [&](uint16_t index) { return values[index]; });
      output += encode_words({selected.data(), indexes.size()}, output);
    }
    return output;
  }

  // A dictionary of all values in ascending order, which stores their common prefixes once.
  uint8_t* encode_by_order(std::span<const Word> values, uint8_t* output) {
    count_values(values);
    size_t entry_count = 0;
    for (size_t index = 0; index < values.size(); ++index) {
      sorted_entries[entry_count] = Uint128{values[index]} << 64 | index;
      entry_count += counts[index] > 0 ? 1 : 0;
    }
    std::sort(sorted_entries.begin(), sorted_entries.begin() + entry_count);
    Indexes& ranks = counts;
    for (size_t rank = 0; rank < entry_count; ++rank) ranks[static_cast<uint16_t>(sorted_entries[rank])] = rank;
    for (size_t index = 0; index < values.size(); ++index) remaining[index] = ranks[representatives[index]];
    output = write_packed_array({remaining.data(), values.size()}, write_header(kDictionary, entry_count, output));
    for (size_t rank = 0; rank < entry_count; ++rank) remaining[rank] = sorted_entries[rank] >> 64;
    return encode_by_delta({remaining.data(), entry_count}, output);
  }

  // Fills `encoded`, and returns the size or SIZE_MAX.
  size_t encode_by_method(size_t method, std::span<const Word> values) {
    constexpr std::array kFunctions{&Workspace::encode_by_width,
                                    &Workspace::encode_by_delta,
                                    &Workspace::encode_by_run<&Workspace::encode_by_width>,
                                    &Workspace::encode_by_run<&Workspace::encode_by_delta>,
                                    &Workspace::encode_by_frequency,
                                    &Workspace::encode_by_order};
    if (method == kFast) return encode_words(values, encoded.data());
    const uint8_t* const end = (this->*kFunctions[method - kByWidth])(values, encoded.data());
    return end == nullptr ? SIZE_MAX : end - encoded.data();
  }
};

}  // namespace

CompactEncoder::CompactEncoder(MemoryBudget& budget) : workspace_(budget, sizeof(Workspace)) {}

size_t CompactEncoder::get_memory_bytes() { return sizeof(Workspace); }

size_t CompactEncoder::encode_array(std::span<const Word> words, uint8_t* output, WordBounds& bounds,
                                    EncodingHint& hint) {
  bounds = compute_bounds(words);
  if (words.size() < kMinValueCount || bounds.maximum - bounds.minimum <= 1) return encode_words(words, output);
  Workspace& workspace = *new (workspace_.data()) Workspace;
  if (hint.remaining_use_count > 0) {
    --hint.remaining_use_count;
    const size_t size = workspace.encode_by_method(hint.method, words);
    // Another size shows that the distribution has changed.
    const size_t tolerance = hint.size / 4 + words.size() / 4;
    if (size <= std::min(hint.size + tolerance, get_max_encoded_size(words.size())) && size + tolerance >= hint.size) {
      std::memcpy(output, workspace.encoded.data(), size);
      return size;
    }
  }
  hint = {.method = kFast,
          .remaining_use_count = kMaxHintUseCount,
          .size = static_cast<uint32_t>(encode_words(words, output))};
  for (uint8_t method = kByWidth; method < kMethodCount; ++method) {
    const size_t min_saving = words.size() * kMinSavedQuarterBits[method] / 32;
    if (hint.size <= (method == kByOrder ? words.size() * kMinOrderedValueBytes : min_saving)) break;
    const size_t size = workspace.encode_by_method(method, words);
    if (size >= hint.size - min_saving) continue;
    std::memcpy(output, workspace.encoded.data(), size);
    hint.method = method;
    hint.size = size;
  }
  return hint.size;
}

}  // namespace tercet
