// An encoded array is a tree of forms; docs/internals/formats.md has the layout and journal/design/word-codec.md the
// measurements.
#include "record/codec.h"

#include <boost/container/static_vector.hpp>

#include "base/error.h"
#include "record/codec_forms.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "record/codec.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

using namespace codec;

// Makes the unsigned order of differences their signed order.
constexpr Word kDeltaBias = Word{1} << 63;
// A form must save this many bits per value, and then kFormOverheadBits, to pay for its passes over the values.
constexpr size_t kMinSavedBitsPerValue = 2;
constexpr size_t kFormOverheadBits = 128;
constexpr size_t kSampleSize = 32;
// The candidate widths of a patched form's common values.
alignas(32) constexpr std::array<uint16_t, 16> kPatchWidths = {0,  2,  4,  6,  8,  10, 12, 14,
                                                               16, 20, 24, 28, 32, 40, 48, 56};

using Sample = std::array<Word, kSampleSize>;
using Scratch = std::array<Word, kMaxBlockRowCount + kArrayPaddingBytes / sizeof(Word)>;

// The common values of a patched form equal `pivot` in all but the low `width` bits.
struct Patch {
  Word pivot = 0;
  size_t width = 0;
  size_t sample_bit_count = 0;  // The estimated size of kSampleSize values.
};

// Returns the approximate number of values that differ from their predecessor.
size_t estimate_change_count(const Word* values, size_t count) {
  // A long array is sampled in octets, at a distance that is not a power of two.
  const size_t distance = count < 256 ? 8 : 24;
  if (count <= distance) return count;
  WordVector repeat_counts = hn::Zero(kWordTag);
  size_t compared_count = 0;
  for (size_t first = 0; first + 8 < count; first += distance, compared_count += 8) {
    visit_octet(0, [&, octet = values + first](size_t index) HWY_ATTR {
      const WordMask is_repeat = hn::Eq(hn::LoadU(kWordTag, octet + index), hn::LoadU(kWordTag, octet + index + 1));
      repeat_counts = hn::Sub(repeat_counts, hn::VecFromMask(kWordTag, is_repeat));
    });
  }
  return count - count * hn::ReduceSum(kWordTag, repeat_counts) / compared_count;
}

// Takes evenly spaced values.
HWY_INLINE Sample take_sample(const Word* values, size_t count) {
  Sample sample;
  TERCET_UNROLL(32)
  for (size_t index = 0; index < kSampleSize; ++index) sample[index] = values[index * count / kSampleSize];
  return sample;
}

// Returns a bitwise majority of majorities, whose high bits are those of a dominant cluster of values.
Word vote_on_bits(const Sample& sample) {
  const auto vote = [](Word first, Word second, Word third) { return (first & second) | (third & (first | second)); };
  std::array<Word, 9> votes;
  for (size_t index = 0; index < 9; ++index) votes[index] = vote(sample[index], sample[index + 9], sample[index + 18]);
  return vote(vote(votes[0], votes[3], votes[6]), vote(votes[1], votes[4], votes[7]),
              vote(votes[2], votes[5], votes[8]));
}

// Highway requires LZCNT of these targets but does not enable it, and BSR needs a branch and is microcoded on Zen 3.
HWY_INLINE size_t count_leading_zeros(Word value) {
#if HWY_TARGET <= HWY_AVX2
  asm("lzcnt %0, %0" : "+r"(value) : : "cc");
  return value;
#else
  return std::countl_zero(value);
#endif
}

// For each number of leading zeros of a value: 1 for the candidate widths that it exceeds.
alignas(32) constexpr auto kIsException = [] {
  std::array<std::array<uint16_t, kPatchWidths.size()>, 65> table{};
  for (size_t zero_count = 0; zero_count <= 64; ++zero_count) {
    for (size_t index = 0; index < kPatchWidths.size(); ++index) {
      table[zero_count][index] = 64 - zero_count > kPatchWidths[index] ? 1 : 0;
    }
  }
  return table;
}();

// Returns the cheapest patch around `pivot`. `full_width` is the width of all the values.
Patch choose_patch(const Sample& sample, Word pivot, size_t full_width) {
  const hn::CappedTag<uint16_t, kPatchWidths.size()> tag;  // One lane per candidate.
  uint16_t best = UINT16_MAX;                              // The size, then the candidate in the low 4 bits.
  for (size_t index = 0; index < kPatchWidths.size(); index += hn::Lanes(tag)) {
    auto exception_counts = hn::Set(tag, 1);  // The sample misses rare values.
    TERCET_UNROLL(32)
    for (const Word value : sample) {
      exception_counts =
          hn::Add(exception_counts, hn::Load(tag, &kIsException[count_leading_zeros(value ^ pivot)][index]));
    }
    const auto widths = hn::Load(tag, &kPatchWidths[index]);
    const auto sizes = hn::MulAdd(exception_counts, hn::SaturatedSub(hn::Set(tag, full_width), widths),
                                  hn::Mul(hn::Add(widths, hn::Set(tag, 1)), hn::Set(tag, kSampleSize)));
    best = std::min(best, hn::ReduceMin(tag, hn::Or(hn::ShiftLeft<4>(sizes), hn::Iota(tag, index))));
  }
  return {pivot, kPatchWidths[best & 15], static_cast<size_t>(best >> 4)};
}

// Returns the estimated size of kSampleSize differences, given a sample of the first `count` - 1 values.
size_t estimate_delta_bit_count(const Sample& sample, const Word* values, size_t count, size_t full_width) {
  Sample differences = take_sample(values + 1, count - 1);
  Word all_bits = 0;
  for (size_t index = 0; index < kSampleSize; ++index) {
    const auto difference = static_cast<int64_t>(differences[index] - sample[index]);
    differences[index] = (static_cast<Word>(difference) << 1) ^ static_cast<Word>(difference >> 63);
    all_bits |= differences[index];
  }
  return std::min(choose_patch(differences, 0, full_width).sample_bit_count,
                  kSampleSize * (std::bit_width(all_bits) + 1));
}

uint8_t* encode_packed(const Word* values, size_t count, WordBounds bounds, uint8_t* output) {
  if (count == 0) return output;
  const size_t width = get_packed_width(bounds.maximum - bounds.minimum);
  output = write_header(kPacked, bounds.minimum, output);
  *output++ = static_cast<uint8_t>(width);
  return pack_values(values, count, bounds.minimum, width, output);
}

// In collapse_runs, compute_deltas and encode_patched, `values` may equal `scratch`.

// Returns the number of runs, and stores their values in `scratch`.
size_t collapse_runs(const Word* values, size_t count, Word* scratch, uint8_t* bitmap) {
  WordVector previous = hn::Set(kWordTag, ~values[0]);
  size_t run_count = 0;
  visit_vectors(values, count, [&](WordVector vector, size_t index, WordMask) HWY_ATTR {
    const WordMask starts_run = hn::Ne(vector, get_predecessors(previous, vector));
    store_mask(starts_run, index, bitmap);
    run_count += store_selected(vector, starts_run, scratch + run_count);
    previous = vector;
  });
  return run_count;
}

void compute_deltas(const Word* values, size_t count, Word* scratch) {
  WordVector previous = hn::Set(kWordTag, values[0]);
  visit_vectors(values, count, [&](WordVector vector, size_t index, WordMask) HWY_ATTR {
    const WordVector differences = hn::Sub(vector, get_predecessors(previous, vector));
    hn::StoreU(hn::Xor(differences, hn::Set(kWordTag, kDeltaBias)), kWordTag, scratch + index);
    previous = vector;
  });
}

HWY_NOINLINE uint8_t* encode_patched(const Word* values, size_t count, Patch patch, Word* scratch, uint8_t* output) {
  alignas(64) Scratch exceptions;
  uint8_t* const bitmap = write_header(kPatched, 0, output);
  const WordVector high_mask = hn::Set(kWordTag, ~Word{0} << patch.width);
  const WordVector pivots = hn::And(hn::Set(kWordTag, patch.pivot), high_mask);
  size_t exception_count = 0;
  const auto split_values = [&](auto is_common_constant) HWY_ATTR {
    visit_vectors(values, count, [&](WordVector vector, size_t index, WordMask is_valid) HWY_ATTR {
      const WordMask is_exception = hn::MaskedNe(is_valid, hn::And(vector, high_mask), pivots);
      store_mask(is_exception, index, bitmap);
      if (!is_common_constant) store_selected(vector, hn::Not(is_exception), scratch + index - exception_count);
      exception_count += store_selected(vector, is_exception, exceptions.data() + exception_count);
    });
  };
  patch.width == 0 ? split_values(std::true_type{}) : split_values(std::false_type{});
  const size_t common_count = count - exception_count;
  const WordBounds common_bounds =
      patch.width == 0 ? WordBounds{patch.pivot, patch.pivot} : find_bounds(scratch, common_count);
  output = encode_packed(scratch, common_count, common_bounds, bitmap + get_packed_size(count, 1));
  return encode_packed(exceptions.data(), exception_count, find_bounds(exceptions.data(), exception_count), output);
}

// Sets `bounds`, and writes the form up to `max_form` that has the least estimated size. `count` is positive.
uint8_t* encode_array(const Word* values, size_t count, Form max_form, Word* scratch, WordBounds& bounds,
                      uint8_t* output) {
  bounds = find_bounds(values, count);
  const size_t width = get_packed_width(bounds.maximum - bounds.minimum);
  const size_t overhead = count * kMinSavedBitsPerValue + kFormOverheadBits;
  if (count * width <= count + overhead) return encode_packed(values, count, bounds, output);
  const size_t change_count = max_form == kRepeat ? estimate_change_count(values, count) : count;
  const size_t size_limit = count * width - overhead;
  const size_t repeat_size = count + (change_count + 1) * width;

  size_t patched_size = SIZE_MAX;
  Patch patch;
  WordBounds child_bounds;
  if (change_count * 8 > count) {
    const Sample sample = take_sample(values, count - 1);
    patch = choose_patch(sample, vote_on_bits(sample), width);
    if (count >= 1024 && patch.pivot != bounds.minimum) {
      patch = std::ranges::min(patch, choose_patch(sample, bounds.minimum, width), {}, &Patch::sample_bit_count);
    }
    patched_size = patch.sample_bit_count * count / kSampleSize;
    if (max_form >= kDelta && change_count * 2 > count &&
        estimate_delta_bit_count(sample, values, count, width) * count / kSampleSize + overhead <
            std::min({count * width, patched_size, repeat_size})) {
      output = write_header(kDelta, values[0], output);
      compute_deltas(values, count, scratch);
      return encode_array(scratch, count, kPatched, scratch, child_bounds, output);
    }
  }
  // The runs' values can still be patched, so runs win a near tie.
  if (repeat_size < size_limit && repeat_size * 7 / 8 <= patched_size) {
    uint8_t* const bitmap = write_header(kRepeat, 0, output);
    const size_t run_count = collapse_runs(values, count, scratch, bitmap);
    return encode_array(scratch, run_count, kDelta, scratch, child_bounds, bitmap + get_packed_size(count, 1));
  }
  if (patched_size < size_limit) return encode_patched(values, count, patch, scratch, output);
  return encode_packed(values, count, bounds, output);
}

[[noreturn]] void throw_malformed(std::string_view reason) {
  throw_error(ErrorCode::kCorrupt, "malformed encoded words: {}", reason);
}

const uint8_t* consume_bytes(ByteSpan& input, size_t size) {
  if (size > input.size()) throw_malformed("the input is truncated");
  return std::exchange(input, input.subspan(size)).data();
}

size_t count_preceding_bits(const uint8_t* bitmap, size_t count) {
  size_t total = 0;
  for (size_t index = 0; index < count; index += 64) {
    Word bits;
    std::memcpy(&bits, bitmap + index / 8, sizeof(bits));
    total += std::popcount(count - index < 64 ? bits << (64 - (count - index)) : bits);
  }
  return total;
}

size_t count_set_bits(const uint8_t* bitmap, size_t count) {
  if (count % 8 != 0 && bitmap[count / 8] >> count % 8 != 0) throw_malformed("a bitmap has bits past its end");
  return count_preceding_bits(bitmap, count);
}

// Returns the bits of the vector at `index`, given those of its octet.
HWY_INLINE size_t get_lane_bits(size_t octet_bits, size_t index) {
  return (octet_bits >> index % 8) & ((1 << kLaneCount) - 1);
}

// For the run starts among the lanes after the first: each half lane's index, counted from the first lane's run.
constexpr auto kRunIndexes = [] {
  std::array<std::array<uint8_t, 2 * kLaneCount>, (1 << kLaneCount) / 2> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    for (unsigned half = 0; half < 2 * kLaneCount; ++half) {
      table[bits][half] = 2 * std::popcount(bits & ((1U << half / 2) - 1)) + half % 2;
    }
  }
  return table;
}();

// `runs` ends where `output` ends, so the expansion overwrites the current run's value only with that value.
void expand_runs(const uint8_t* bitmap, const Word* runs, size_t count, Word* output) {
  if ((bitmap[0] & 1) == 0) throw_malformed("the first value starts no run");
  const hn::Repartition<uint32_t, WordTag> half_tag;
  const hn::Rebind<uint8_t, decltype(half_tag)> narrow_tag;
  size_t run_count = 0;
  TERCET_UNROLL(2)
  for (size_t octet = 0; 8 * octet < count; ++octet) {
    visit_octet(8 * octet, [&, octet_bits = bitmap[octet]](size_t index) HWY_ATTR {
      const size_t bits = get_lane_bits(octet_bits, index);
      const auto indexes = hn::PromoteTo(half_tag, hn::LoadU(narrow_tag, kRunIndexes[bits / 2].data()));
      const auto halves = hn::BitCast(half_tag, hn::LoadU(kWordTag, runs + (run_count + bits % 2 - 1)));
      const auto expanded = hn::TableLookupLanes(halves, hn::IndicesFromVec(half_tag, indexes));
      hn::StoreU(hn::BitCast(kWordTag, expanded), kWordTag, output + index);
      run_count += std::popcount(bits);
    });
  }
}

void accumulate_deltas(Word first, size_t count, Word* values) {
  WordVector totals = hn::Set(kWordTag, first);
  for (size_t index = 0; index < count; index += kLaneCount) {
    WordVector sums = hn::Xor(hn::LoadU(kWordTag, values + index), hn::Set(kWordTag, kDeltaBias));
    if constexpr (kLaneCount > 1) sums = hn::Add(sums, hn::SlideUpLanes(kWordTag, sums, 1));
    if constexpr (kLaneCount > 2) sums = hn::Add(sums, hn::SlideUpLanes(kWordTag, sums, 2));
    if constexpr (kLaneCount > 4) sums = hn::Add(sums, hn::SlideUpLanes(kWordTag, sums, 4));
    hn::StoreU(hn::Add(sums, totals), kWordTag, values + index);
    totals = hn::Add(totals, hn::BroadcastLane<kLaneCount - 1>(sums));
  }
}

struct Header {
  Form form = kPacked;
  Word base = 0;
  size_t width = 0;  // Of a packed form.
};

HWY_INLINE Header read_header(ByteSpan& input, Form max_form) {
  const uint8_t tag = *consume_bytes(input, 1);
  Header header{static_cast<Form>(tag & 15)};
  const size_t base_size = tag >> 4;
  if (header.form > max_form || base_size > sizeof(Word)) throw_malformed("invalid form");
  std::memcpy(&header.base, consume_bytes(input, base_size), sizeof(Word));
  if (base_size < sizeof(Word)) header.base &= (Word{1} << 8 * base_size) - 1;
  if (header.form == kPacked) header.width = *consume_bytes(input, 1);
  if (header.width > kMaxPackedWidth && header.width != 64) throw_malformed("invalid width");
  return header;
}

void decode_packed(ByteSpan& input, const Header& header, size_t count, Word* output) {
  unpack_values(consume_bytes(input, get_packed_size(count, header.width)), count, header.base, header.width, output);
}

// Replaces the lanes of `others` whose `bits` are set with consecutive `values`. See compress_lanes for the choice of
// instruction.
HWY_INLINE WordVector expand_over(WordVector others, uint8_t bits, const Word* values) {
  const WordVector source = hn::LoadU(kWordTag, values);
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_mask_expand_epi64(others.raw, bits, source.raw)};
#elif HWY_TARGET == HWY_AVX2
  // A control is both a permutation of half lanes and, in its sign bits, the blend mask.
  alignas(32) static constexpr auto kControls = [] {
    std::array<std::array<Word, 4>, 16> table{};
    for (size_t index = 0; index < table.size(); ++index) {
      for (Word lane = 0, half = 0; lane < 4; ++lane) {
        if ((index >> lane & 1) == 0) continue;
        table[index][lane] = Word{1} << 63 | (half + 1) << 32 | half;
        half += 2;
      }
    }
    return table;
  }();
  const __m256i control = hn::Load(kWordTag, kControls[bits].data()).raw;
  const __m256d expanded = _mm256_castsi256_pd(_mm256_permutevar8x32_epi32(source.raw, control));
  return {
      _mm256_castpd_si256(_mm256_blendv_pd(_mm256_castsi256_pd(others.raw), expanded, _mm256_castsi256_pd(control)))};
#else
  const WordMask mask = hn::LoadMaskBits(kWordTag, &bits);
  return hn::IfThenElse(mask, hn::Expand(source, mask), others);
#endif
}

// Fills the lanes in order: those of set `bits` from `set_values`, and the others from `clear_values`. It may read
// one word before `clear_values` for each set bit.
HWY_INLINE WordVector merge_lanes(const Word* clear_values, size_t bits, const Word* set_values) {
#if HWY_TARGET <= HWY_AVX3
  // One permutation is faster than two expansions.
  static constexpr auto kIndexes = [] {
    std::array<std::array<uint8_t, kLaneCount>, 256> table{};
    for (size_t mask = 0; mask < table.size(); ++mask) {
      std::array<uint8_t, 2> next_indexes{0, kLaneCount};
      for (size_t lane = 0; lane < kLaneCount; ++lane) table[mask][lane] = next_indexes[mask >> lane & 1]++;
    }
    return table;
  }();
  const WordVector indexes = hn::PromoteTo(kWordTag, hn::LoadU(hn::Rebind<uint8_t, WordTag>(), kIndexes[bits].data()));
  return hn::TwoTablesLookupLanes(kWordTag, hn::LoadU(kWordTag, clear_values), hn::LoadU(kWordTag, set_values),
                                  hn::IndicesFromVec(kWordTag, indexes));
#elif HWY_TARGET == HWY_AVX2
  // The set values take the first lanes of one vector and the clear ones the rest, so one permutation suffices.
  alignas(32) static constexpr auto kControls = [] {
    std::array<std::array<Word, 4>, 16> table{};
    for (size_t mask = 0; mask < table.size(); ++mask) {
      const Word set_count = std::popcount(mask);
      std::array<Word, 2> next_lanes{set_count, 0};
      for (size_t lane = 0; lane < 4; ++lane) {
        const Word half = 2 * next_lanes[mask >> lane & 1]++;
        table[mask][lane] = Word{lane < set_count} << 63 | (half + 1) << 32 | half;
      }
    }
    return table;
  }();
  const __m256i control = hn::Load(kWordTag, kControls[bits].data()).raw;
  const __m256d values =
      _mm256_blendv_pd(_mm256_castsi256_pd(hn::LoadU(kWordTag, clear_values - std::popcount(bits)).raw),
                       _mm256_castsi256_pd(hn::LoadU(kWordTag, set_values).raw), _mm256_castsi256_pd(control));
  return {_mm256_permutevar8x32_epi32(_mm256_castpd_si256(values), control)};
#else
  return expand_over(expand_over(hn::Zero(kWordTag), bits ^ ((1 << kLaneCount) - 1), clear_values), bits, set_values);
#endif
}

// The common values end where the output ends, so the merge never overwrites an unread one. Without `common`, they are
// all `constant_value`.
HWY_NOINLINE void merge_by_bitmap(const uint8_t* bitmap, const Word* exceptions, const Word* common,
                                  Word constant_value, size_t count, Word* output) {
  const WordVector constant = hn::Set(kWordTag, constant_value);
  const auto merge_values = [&](auto is_common_constant) HWY_ATTR {
    const Word* next_exception = exceptions;
    const Word* next_common = common;
    TERCET_UNROLL(2)
    for (size_t octet = 0; 8 * octet < count; ++octet) {
      visit_octet(8 * octet, [&, octet_bits = bitmap[octet]](size_t index) HWY_ATTR {
        const size_t bits = get_lane_bits(octet_bits, index);
        hn::StoreU(is_common_constant ? expand_over(constant, bits, next_exception)
                                      : merge_lanes(next_common, bits, next_exception),
                   kWordTag, output + index);
        next_exception += std::popcount(bits);
        if (!is_common_constant) next_common += kLaneCount - std::popcount(bits);
      });
    }
  };
  common == nullptr ? merge_values(std::true_type{}) : merge_values(std::false_type{});
}

HWY_NOINLINE void decode_patched(ByteSpan& input, const uint8_t* bitmap, size_t exception_count, size_t count,
                                 Word* output) {
  alignas(64) Scratch exceptions;
  const Header common_header = exception_count < count ? read_header(input, kPacked) : Header{};
  Word* const common = common_header.width > 0 ? output + exception_count : nullptr;
  if (common != nullptr) decode_packed(input, common_header, count - exception_count, common);
  if (exception_count > 0) decode_packed(input, read_header(input, kPacked), exception_count, exceptions.data());
  merge_by_bitmap(bitmap, exceptions.data(), common, common_header.base, count, output);
}

void decode_array(ByteSpan& input, size_t count, Form max_form, Word* output, size_t depth = 0);

// finish_split and finish_dictionary decode the second child of a form whose first is in `output`.
HWY_NOINLINE void finish_split(ByteSpan& input, Form max_form, const uint8_t* bitmap, size_t set_count, size_t count,
                               Word* output) {
  alignas(64) Scratch values;
  decode_array(input, set_count, max_form, values.data());
  merge_by_bitmap(bitmap, values.data(), output + set_count, 0, count, output);
}

HWY_NOINLINE void finish_dictionary(ByteSpan& input, Form max_form, size_t entry_count, size_t count, Word* output) {
  if (entry_count == 0 || entry_count > count) throw_malformed("invalid dictionary size");
  alignas(64) Scratch entries;
  decode_array(input, entry_count, max_form, entries.data());
  if (find_bounds(output, count).maximum >= entry_count) throw_malformed("an index exceeds its dictionary");
  if (kLaneCount == 8 && entry_count <= 2 * kLaneCount) {
    const WordVector lower = hn::Load(kWordTag, entries.data());
    const WordVector upper = entry_count > kLaneCount ? hn::Load(kWordTag, entries.data() + kLaneCount) : lower;
    visit_vectors(output, count, [&](WordVector indexes, size_t index, WordMask) HWY_ATTR {
      hn::StoreU(hn::TwoTablesLookupLanes(kWordTag, lower, upper, hn::IndicesFromVec(kWordTag, indexes)), kWordTag,
                 output + index);
    });
    return;
  }
  TERCET_UNROLL(8)
  for (size_t index = 0; index < count; ++index) output[index] = entries[output[index]];
}

void decode_array(ByteSpan& input, size_t count, Form max_form, Word* output, size_t depth) {
  if (count == 0) return;
  if (depth > kMaxFormDepth) throw_malformed("the forms are nested too deeply");
  const Header header = read_header(input, max_form);
  if (header.form == kPacked) return decode_packed(input, header, count, output);
  // This limits the stack to three Scratch arrays.
  const auto max_second_form = static_cast<Form>(max_form - 1);
  // The first child ends where the output ends.
  const auto decode_child = [&](size_t child_count) HWY_ATTR {
    decode_array(input, child_count, max_form, output + count - child_count, depth + 1);
  };
  if (header.form == kDelta || header.form == kDictionary) {
    decode_child(count);
    return header.form == kDelta ? accumulate_deltas(header.base, count, output)
                                 : finish_dictionary(input, max_second_form, header.base, count, output);
  }
  const uint8_t* bitmap = consume_bytes(input, get_packed_size(count, 1));
  const size_t set_count = count_set_bits(bitmap, count);
  if (header.form == kPatched) return decode_patched(input, bitmap, set_count, count, output);
  decode_child(header.form == kSplit ? count - set_count : set_count);
  if (header.form == kSplit) return finish_split(input, max_second_form, bitmap, set_count, count, output);
  expand_runs(bitmap, output + count - set_count, count, output);
}

// The slots of one array. Each holds an index into it, which select_from_array replaces by the value at that index.
using Slots = boost::container::static_vector<Word*, kMaxSparseWordCount>;

HWY_NOINLINE void select_by_decoding(ByteSpan& input, size_t count, Form max_form, const Slots& slots, size_t depth) {
  alignas(64) Scratch values;
  decode_array(input, count, max_form, values.data(), depth);
  for (Word* slot : slots) *slot = values[*slot];
}

void select_from_array(ByteSpan& input, size_t count, Form max_form, const Slots& slots, size_t depth = 0) {
  if (count == 0) return;
  if (depth > kMaxFormDepth) throw_malformed("the forms are nested too deeply");
  ByteSpan body = input;
  const Header header = read_header(body, max_form);
  if (header.form == kDelta && !slots.empty()) return select_by_decoding(input, count, max_form, slots, depth);
  input = body;
  const auto max_second_form = static_cast<Form>(max_form - 1);
  if (header.form == kPacked) {
    const uint8_t* bytes = consume_bytes(input, get_packed_size(count, header.width));
    for (Word* slot : slots) {
      Word bits;
      std::memcpy(&bits, bytes + *slot * header.width / 8, sizeof(bits));
      if (header.width < 64) bits = bits >> *slot * header.width % 8 & ((Word{1} << header.width) - 1);
      *slot = header.base + bits;
    }
    return;
  }
  if (header.form == kDelta || header.form == kDictionary) {
    select_from_array(input, count, max_form, slots, depth + 1);
    if (header.form == kDelta) return;
    if (header.base == 0 || header.base > count) throw_malformed("invalid dictionary size");
    for (const Word* slot : slots) {
      if (*slot >= header.base) throw_malformed("an index exceeds its dictionary");
    }
    return select_from_array(input, header.base, max_second_form, slots);
  }
  const uint8_t* bitmap = consume_bytes(input, get_packed_size(count, 1));
  const size_t set_count = count_set_bits(bitmap, count);
  if (header.form == kRepeat) {
    if ((bitmap[0] & 1) == 0) throw_malformed("the first value starts no run");
    for (Word* slot : slots) *slot = count_preceding_bits(bitmap, *slot + 1) - 1;
    return select_from_array(input, set_count, max_form, slots, depth + 1);
  }
  std::array<Slots, 2> child_slots;
  for (Word* slot : slots) {
    const size_t bit = bitmap[*slot / 8] >> *slot % 8 & 1;
    const size_t preceding_count = count_preceding_bits(bitmap, *slot);
    *slot = bit != 0 ? preceding_count : *slot - preceding_count;
    child_slots[bit].push_back(slot);
  }
  const bool is_patched = header.form == kPatched;
  select_from_array(input, count - set_count, is_patched ? kPacked : max_form, child_slots[0],
                    is_patched ? 0 : depth + 1);
  select_from_array(input, set_count, is_patched ? kPacked : max_second_form, child_slots[1]);
}

void widen_by_array(ByteSpan& input, size_t count, Form max_form, WordBounds& bounds) {
  if (count == 0) return;
  const Header header = read_header(input, max_form);
  if (header.form == kPacked) {
    consume_bytes(input, get_packed_size(count, header.width));
    const Uint128 maximum = header.base + (Uint128{1} << header.width) - 1;
    bounds = {std::min(bounds.minimum, header.base),
              std::max(bounds.maximum, static_cast<Word>(std::min<Uint128>(maximum, ~Word{0})))};
  } else if (header.form == kDelta) {
    widen_by_array(input, count, kPatched, bounds);
    bounds = {};
  } else {
    const size_t set_count = count_set_bits(consume_bytes(input, get_packed_size(count, 1)), count);
    if (header.form == kPatched) widen_by_array(input, count - set_count, kPacked, bounds);
    widen_by_array(input, set_count, header.form == kPatched ? kPacked : kDelta, bounds);
  }
}

}  // namespace

size_t widen_by_root(ByteSpan input, size_t count, WordBounds& bounds) {
  ByteSpan remainder = input;
  widen_by_array(remainder, count, kRepeat, bounds);
  return input.size() - remainder.size();
}

size_t encode_root(std::span<const Word> words, uint8_t* output, WordBounds& bounds) {
  alignas(64) Scratch scratch;
  return words.empty() ? 0 : encode_array(words.data(), words.size(), kRepeat, scratch.data(), bounds, output) - output;
}

size_t decode_root(ByteSpan input, size_t count, Word* output) {
  ByteSpan remainder = input;
  decode_array(remainder, count, kDictionary, output);
  return input.size() - remainder.size();
}

size_t select_from_root(ByteSpan input, size_t count, std::span<const uint16_t> indexes, Word* output) {
  Slots slots;
  for (const uint16_t index : indexes) *slots.emplace_back(output++) = index;
  ByteSpan remainder = input;
  select_from_array(remainder, count, kDictionary, slots);
  return input.size() - remainder.size();
}

uint8_t* pack_span(std::span<const Word> values, uint8_t* output) {
  return encode_packed(values.data(), values.size(), find_bounds(values.data(), values.size()), output);
}

size_t split_span(std::span<const Word> values, WordBounds bounds, Word* selected, Word* output, uint8_t* bitmap) {
  const WordVector minimums = hn::Set(kWordTag, bounds.minimum);
  const WordVector limits = hn::Set(kWordTag, bounds.maximum - bounds.minimum);
  size_t count = 0;
  visit_vectors(values.data(), values.size(), [&](WordVector vector, size_t index, WordMask is_valid) HWY_ATTR {
    const WordMask is_selected = hn::And(is_valid, hn::Le(hn::Sub(vector, minimums), limits));
    store_mask(is_selected, index, bitmap);
    store_selected(vector, hn::Not(is_selected), output + index - count);
    count += store_selected(vector, is_selected, selected + count);
  });
  return count;
}

WordBounds find_span_bounds(std::span<const Word> words) { return find_bounds(words.data(), words.size()); }

size_t count_zeros(std::span<const Word> words) {
  size_t count = 0;
  visit_vectors(words.data(), words.size(), [&](WordVector vector, size_t, WordMask is_valid) HWY_ATTR {
    count += hn::CountTrue(kWordTag, hn::And(is_valid, hn::Eq(vector, hn::Zero(kWordTag))));
  });
  return count;
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(encode_root);
HWY_EXPORT(decode_root);
HWY_EXPORT(select_from_root);
HWY_EXPORT(widen_by_root);
HWY_EXPORT(find_span_bounds);
HWY_EXPORT(count_zeros);
HWY_EXPORT(pack_span);
HWY_EXPORT(collapse_runs);
HWY_EXPORT(compute_deltas);
HWY_EXPORT(split_span);

uint8_t* codec::write_packed_array(std::span<const Word> values, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(pack_span)(values, output);
}

size_t codec::find_runs(std::span<const Word> values, Word* output, uint8_t* bitmap) {
  return HWY_DYNAMIC_DISPATCH(collapse_runs)(values.data(), values.size(), output, bitmap);
}

void codec::find_deltas(std::span<const Word> values, Word* output) {
  HWY_DYNAMIC_DISPATCH(compute_deltas)(values.data(), values.size(), output);
}

size_t codec::split_values(std::span<const Word> values, WordBounds bounds, Word* selected, Word* output,
                           uint8_t* bitmap) {
  return HWY_DYNAMIC_DISPATCH(split_span)(values, bounds, selected, output, bitmap);
}

size_t encode_words(std::span<const Word> words, uint8_t* output, WordBounds& bounds) {
  check_invariant(words.size() <= kMaxBlockRowCount, "cannot encode {} words at once", words.size());
  bounds = {0, 0};
  return HWY_DYNAMIC_DISPATCH(encode_root)(words, output, bounds);
}

size_t encode_words(std::span<const Word> words, uint8_t* output) {
  WordBounds bounds;
  return encode_words(words, output, bounds);
}

size_t decode_words(ByteSpan input, size_t count, Word* output) {
  if (count > kMaxBlockRowCount) throw_error(ErrorCode::kCorrupt, "cannot decode {} words at once", count);
  return HWY_DYNAMIC_DISPATCH(decode_root)(input, count, output);
}

size_t decode_sparse_words(ByteSpan input, size_t count, std::span<const uint16_t> indexes, Word* output) {
  if (count > kMaxBlockRowCount) throw_error(ErrorCode::kCorrupt, "cannot decode {} words at once", count);
  return HWY_DYNAMIC_DISPATCH(select_from_root)(input, count, indexes, output);
}

size_t widen_bounds(ByteSpan input, size_t count, WordBounds& bounds) {
  return HWY_DYNAMIC_DISPATCH(widen_by_root)(input, count, bounds);
}

WordBounds compute_bounds(std::span<const Word> words) { return HWY_DYNAMIC_DISPATCH(find_span_bounds)(words); }

size_t count_zero_words(std::span<const Word> words) { return HWY_DYNAMIC_DISPATCH(count_zeros)(words); }

}  // namespace tercet
#endif
