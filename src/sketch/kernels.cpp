#include "sketch/kernels.h"

#include <cstring>

#include "record/filter_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sketch/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {
namespace {

constexpr size_t kCipherRoundCount = 10;

template <uint8_t kRoundConstant>
void append_round_key(CipherKey& key, size_t round) {
  constexpr hn::Full128<uint8_t> kBlockTag;
  std::array<uint32_t, 4> columns{};
  std::array<uint32_t, 4> assist{};
  std::memcpy(columns.data(), &key[2 * round - 2], sizeof(columns));
  hn::StoreU(hn::AESKeyGenAssist<kRoundConstant>(hn::LoadU(kBlockTag, view_bytes(columns).data())), kBlockTag,
             view_mutable_bytes(assist).data());
  uint32_t previous = assist[3];
  for (uint32_t& column : columns) previous = column ^= previous;
  std::memcpy(&key[2 * round], columns.data(), sizeof(columns));
}

CipherKey expand_cipher_key(uint64_t first_half, uint64_t second_half) {
  CipherKey key{first_half, second_half};
  [&]<uint8_t... kRoundConstants>(std::integer_sequence<uint8_t, kRoundConstants...>) HWY_ATTR {
    size_t round = 0;
    (append_round_key<kRoundConstants>(key, ++round), ...);
  }(std::integer_sequence<uint8_t, 1, 2, 4, 8, 16, 32, 64, 128, 27, 54>());
  return key;
}

using CodeTag = hn::Repartition<uint32_t, WordTag>;
constexpr CodeTag kCodeTag;
constexpr hn::Repartition<uint16_t, WordTag> kPrefixTag;

// Returns the bits of the vector of codes that starts at `row`.
HWY_INLINE hn::Mask<CodeTag> load_row_mask(const uint64_t* bitmap, size_t row) {
  return convert_bits_to_mask(kCodeTag, bitmap[row / 64] >> (row % 64));
}

// Four vectors of rows are eight cipher states, which cover the latency of the AES instruction.
constexpr size_t kBatchVectorCount = 4;
using WordBatch = WordVector[kBatchVectorCount];

// Sets `batch[index]` to `compute(index, offset)`, where `offset` is that of the vector in the batch's rows.
template <class Compute>
HWY_INLINE void fill_batch(WordBatch& batch, Compute compute) {
  TERCET_UNROLL(4)
  for (size_t index = 0; index < kBatchVectorCount; ++index) batch[index] = compute(index, index * kLaneCount);
}

HWY_INLINE void load_part(const KeyPart& part, size_t row, WordBatch& batch) {
  const Word* const words = part.words + row;
  fill_batch(batch, [&](size_t, size_t offset) HWY_ATTR { return hn::LoadU(kWordTag, words + offset); });
  if (part.high_words != nullptr) {
    fill_batch(batch, [&, high_words = part.high_words + row](size_t index, size_t offset) HWY_ATTR {
      const WordVector prefix = hn::Xor(hn::ShiftRight<32>(batch[index]), hn::Set(kWordTag, 0xFFFF));
      const WordMask is_ipv4 = hn::Eq(hn::Or(prefix, hn::LoadU(kWordTag, high_words + offset)), hn::Zero(kWordTag));
      return hn::And(batch[index],
                     hn::IfThenElse(is_ipv4, hn::Set(kWordTag, part.ipv4_mask), hn::Set(kWordTag, part.mask)));
    });
  } else if (part.mask != ~Word{0}) {
    fill_batch(batch,
               [&](size_t index, size_t) HWY_ATTR { return hn::And(batch[index], hn::Set(kWordTag, part.mask)); });
  }
}

// Computes the packed word that starts at `part` for a batch of rows, and returns the part after it.
HWY_INLINE const KeyPart* pack_word(const KeyPart* part, size_t row, WordBatch& packed) {
  for (load_part(*part, row, packed); !part++->ends_word;) {
    WordBatch bits;
    load_part(*part, row, bits);
    fill_batch(packed, [&](size_t index, size_t) HWY_ATTR {
      return hn::Or(packed[index], hn::Shl(bits[index], hn::Set(kWordTag, part->shift)));
    });
  }
  return part;
}

HWY_INLINE void store_half(const WordBatch& half, const uint64_t* insertions, size_t row, HashArrays arrays) {
  if (arrays.hashes != nullptr) {
    TERCET_UNROLL(4) for (size_t index = 0; index < kBatchVectorCount; ++index) {
      hn::StoreU(hn::Or(half[index], hn::Set(kWordTag, 1)), kWordTag, arrays.hashes + row + index * kLaneCount);
    }
  }
  const auto store_codes = [&](const hn::Vec<CodeTag>(&parts)[2],
                               uint32_t* codes) HWY_ATTR __attribute__((always_inline)) {
    TERCET_UNROLL(2) for (size_t index = 0; index < 2; ++index) {
      const size_t offset = row + 2 * index * kLaneCount;
      const auto one = hn::Set(kCodeTag, 1);
      hn::StoreU(
          hn::IfThenElse(load_row_mask(insertions, offset), hn::Or(parts[index], one), hn::AndNot(one, parts[index])),
          kCodeTag, codes + offset);
    }
  };
  if (arrays.low_codes != nullptr) {
    store_codes(
        {hn::OrderedTruncate2To(kCodeTag, half[0], half[1]), hn::OrderedTruncate2To(kCodeTag, half[2], half[3])},
        arrays.low_codes);
  }
  if (arrays.codes == nullptr && arrays.prefixes == nullptr) return;
  const hn::Vec<CodeTag> tops[] = {
      hn::ConcatOdd(kCodeTag, hn::BitCast(kCodeTag, half[1]), hn::BitCast(kCodeTag, half[0])),
      hn::ConcatOdd(kCodeTag, hn::BitCast(kCodeTag, half[3]), hn::BitCast(kCodeTag, half[2]))};
  if (arrays.codes != nullptr) store_codes(tops, arrays.codes);
  if (arrays.prefixes != nullptr) {
    hn::StoreU(hn::ConcatOdd(kPrefixTag, hn::BitCast(kPrefixTag, tops[1]), hn::BitCast(kPrefixTag, tops[0])),
               kPrefixTag, arrays.prefixes + row);
  }
}

template <bool kUsesWideAes>
HWY_INLINE WordVector apply_round(WordVector state, WordVector round_key, bool is_last) {
  if constexpr (kUsesWideAes) {
    if (is_last) {  // NOLINT(bugprone-branch-clone): the check ignores the text of asm statements.
      asm volatile("vaesenclast %1, %0, %0" : "+x"(state.raw) : "x"(round_key.raw));
    } else {
      asm volatile("vaesenc %1, %0, %0" : "+x"(state.raw) : "x"(round_key.raw));
    }
    return state;
  }
  const auto state_bytes = hn::BitCast(kByteTag, state);
  const auto key_bytes = hn::BitCast(kByteTag, round_key);
  return hn::BitCast(kWordTag,
                     is_last ? hn::AESLastRound(state_bytes, key_bytes) : hn::AESRound(state_bytes, key_bytes));
}

template <bool kUsesWideAes>
HWY_NOINLINE void compute_batch_macs(const CipherKey& key, std::span<const KeyPart> parts, const uint64_t* insertions,
                                     size_t row_count, const std::array<HashArrays, 2>& halves, MacStates chain) {
  const auto load_round_key = [&](size_t round) HWY_ATTR { return hn::LoadDup128(kWordTag, &key[2 * round]); };
  const WordVector zero = hn::Zero(kWordTag);
  const KeyPart* const end = parts.data() + parts.size();
  for (size_t row = 0; row < row_count; row += kBatchVectorCount * kLaneCount) {
    WordVector states[2 * kBatchVectorCount];
    const KeyPart* part = parts.data();
    // The first block has no earlier state, and is often the only one.
    const auto absorb_block = [&](bool is_first) HWY_ATTR __attribute__((always_inline)) {
      WordBatch first;
      WordBatch second = {zero, zero, zero, zero};
      part = pack_word(part, row, first);
      if (part != end) part = pack_word(part, row, second);
      TERCET_UNROLL(8) for (size_t index = 0; index < std::size(states); ++index) {
        const WordVector block = index % 2 == 0 ? hn::InterleaveLower(kWordTag, first[index / 2], second[index / 2])
                                                : hn::InterleaveUpper(kWordTag, first[index / 2], second[index / 2]);
        states[index] =
            is_first ? hn::Xor(block, load_round_key(0)) : hn::Xor3(states[index], block, load_round_key(0));
      }
      TERCET_UNROLL(10) for (size_t round = 1; round <= kCipherRoundCount; ++round) {
        const WordVector round_key = load_round_key(round);
        TERCET_UNROLL(8)
        for (WordVector& state : states)
          state = apply_round<kUsesWideAes>(state, round_key, round == kCipherRoundCount);
      }
    };
    if (chain.initial == nullptr) {
      absorb_block(true);
    } else {
      TERCET_UNROLL(8) for (size_t index = 0; index < std::size(states); ++index) {
        states[index] = hn::LoadU(kWordTag, chain.initial + 2 * row + index * kLaneCount);
      }
    }
    while (part != end) absorb_block(false);
    if (chain.final != nullptr) {
      TERCET_UNROLL(8) for (size_t index = 0; index < std::size(states); ++index) {
        hn::StoreU(states[index], kWordTag, chain.final + 2 * row + index * kLaneCount);
      }
    }
    WordBatch first_half;
    WordBatch second_half;
    TERCET_UNROLL(4) for (size_t index = 0; index < kBatchVectorCount; ++index) {
      first_half[index] = hn::InterleaveLower(kWordTag, states[2 * index], states[2 * index + 1]);
      second_half[index] = hn::InterleaveUpper(kWordTag, states[2 * index], states[2 * index + 1]);
    }
    store_half(first_half, insertions, row, halves[0]);
    store_half(second_half, insertions, row, halves[1]);
  }
}

void compute_macs(const CipherKey& key, std::span<const KeyPart> parts, const uint64_t* insertions, size_t row_count,
                  const std::array<HashArrays, 2>& halves, MacStates chain) {
#if HWY_TARGET == HWY_AVX2
  // Highway's AVX2 target encrypts each half of a vector apart, but AMD Zen 3 and Intel Alder Lake have 256-bit AES.
  if (__builtin_cpu_supports("vaes")) return compute_batch_macs<true>(key, parts, insertions, row_count, halves, chain);
#endif
  compute_batch_macs<false>(key, parts, insertions, row_count, halves, chain);
}

SignedWeights apply_signs(WeightHalves weights, const uint64_t* insertions, size_t row_count, Word* output) {
  const bool can_negate = weights.high == nullptr || std::ranges::max(std::span(weights.high, row_count)) <= INT32_MAX;
  for (size_t first_row = 0; first_row < row_count; first_row += 64) {
    const uint64_t positive_rows = can_negate ? insertions[first_row / 64] : ~uint64_t{0};
    TERCET_UNROLL(8) for (size_t offset = 0; offset < 64; offset += kLaneCount) {
      const auto load_halves = [&](const uint32_t* halves) HWY_ATTR {
        return hn::PromoteTo(kWordTag, hn::LoadU(hn::Rebind<uint32_t, WordTag>(), halves + first_row + offset));
      };
      WordVector weight = weights.low != nullptr ? load_halves(weights.low) : hn::Set(kWordTag, 1);
      if (weights.high != nullptr) weight = hn::Or(weight, hn::ShiftLeft<32>(load_halves(weights.high)));
      hn::StoreU(hn::IfThenElse(convert_bits_to_mask(kWordTag, positive_rows >> offset), weight,
                                hn::Sub(hn::Zero(kWordTag), weight)),
                 kWordTag, output + first_row + offset);
    }
  }
  return {.words = output, .insertions = can_negate ? nullptr : insertions};
}

bool narrow_words(const Word* words, size_t shift, size_t row_count, uint32_t* output) {
  WordVector all_bits = hn::Zero(kWordTag);
  const auto narrow_vectors = [&](size_t row, auto load_words) HWY_ATTR __attribute__((always_inline)) {
    const WordVector first = hn::ShiftRightSame(load_words(row), static_cast<int>(shift));
    const WordVector second = hn::ShiftRightSame(load_words(row + kLaneCount), static_cast<int>(shift));
    all_bits = hn::Or3(all_bits, first, second);
    hn::StoreU(hn::OrderedTruncate2To(kCodeTag, first, second), kCodeTag, output + row);
  };
  size_t row = 0;
  for (; row + 2 * kLaneCount <= row_count; row += 2 * kLaneCount) {
    narrow_vectors(row, [&](size_t first) HWY_ATTR { return hn::LoadU(kWordTag, words + first); });
  }
  if (row < row_count) {
    narrow_vectors(row, [&](size_t first) HWY_ATTR {
      return hn::LoadN(kWordTag, words + first, row_count - std::min(first, row_count));
    });
  }
  return hn::ReduceMax(kWordTag, all_bits) > UINT32_MAX;
}

size_t list_unordered_rows(std::span<const uint64_t> bitmap, uint16_t* rows) {
#if HWY_TARGET > HWY_AVX3_DL
  // A queue of groups, each of which yields one row and returns to the end if it has more. No branch depends on a bit.
  constexpr size_t kMaxSparseRowCount = 320;
  std::array<uint64_t, kMaxSparseRowCount + 1> queue;
  size_t end = 0;
  size_t row_count = 0;
  TERCET_UNROLL(4) for (size_t group = 0; group < bitmap.size(); ++group) {
    const uint64_t bits = queue[end] = bitmap[group];
    rows[end] = 64 * group;
    end += static_cast<size_t>(bits != 0);
    row_count += std::popcount(bits);
  }
  if (row_count <= kMaxSparseRowCount) {
    for (size_t index = 0; index < row_count; ++index) {
      const uint64_t bits = queue[index];
      const uint64_t other_bits = queue[end] = bits & (bits - 1);
      rows[end] = rows[index];
      rows[index] += std::countr_zero(bits);
      end += static_cast<size_t>(other_bits != 0);
    }
    return row_count;
  }
#endif
  return tercet::list_set_bits(bitmap.data(), bitmap.size(), rows);
}

// No lane adds 2^16 values, so the sums of their high halves and of the whole values modulo 2^32 determine the result.
uint64_t sum_selected_values(const uint32_t* values, std::span<const uint64_t> bitmap) {
  auto wrapped_sums = hn::Zero(kCodeTag);
  auto high_sums = hn::Zero(kCodeTag);
  for (const uint64_t bits : bitmap) {
    auto group_sums = hn::Zero(kCodeTag);
    auto group_high_sums = hn::Zero(kCodeTag);
    TERCET_UNROLL(8) for (size_t offset = 0; offset < 64; offset += hn::Lanes(kCodeTag)) {
      const auto vector =
          hn::IfThenElseZero(convert_bits_to_mask(kCodeTag, bits >> offset), hn::LoadU(kCodeTag, values + offset));
      group_sums = hn::Add(group_sums, vector);
      group_high_sums = hn::Add(group_high_sums, hn::ShiftRight<16>(vector));
    }
    wrapped_sums = hn::Add(wrapped_sums, group_sums);
    high_sums = hn::Add(high_sums, group_high_sums);
    values += 64;
  }
  return (uint64_t{hn::ReduceSum(kCodeTag, high_sums)} << 16) +
         hn::ReduceSum(kCodeTag, hn::Sub(wrapped_sums, hn::ShiftLeft<16>(high_sums)));
}

Word sum_selected_words(const Word* words, std::span<const uint64_t> bitmap) {
  WordVector sums = hn::Zero(kWordTag);
  for (const uint64_t bits : bitmap) {
    WordVector group_sums = hn::Zero(kWordTag);
    TERCET_UNROLL(8) for (size_t offset = 0; offset < 64; offset += kLaneCount) {
      group_sums = hn::Add(group_sums, hn::IfThenElseZero(convert_bits_to_mask(kWordTag, bits >> offset),
                                                          hn::LoadU(kWordTag, words + offset)));
    }
    sums = hn::Add(sums, group_sums);
    words += 64;
  }
  return hn::ReduceSum(kWordTag, sums);
}

void stream_values(std::span<const uint32_t> values, size_t value_bytes, void* output) {
  constexpr size_t kLineSize = 64 / sizeof(uint32_t);
  const size_t output_size = divide_rounding_up(values.size() * value_bytes, 64) * kLineSize;
  const auto load_values = [&](size_t index) HWY_ATTR { return hn::LoadU(kCodeTag, values.data() + index); };
  for (size_t index = 0; index < output_size; index += hn::Lanes(kCodeTag)) {
    const auto vector =
        value_bytes == sizeof(uint32_t)
            ? load_values(index)
            : hn::BitCast(kCodeTag, hn::OrderedTruncate2To(kPrefixTag, load_values(2 * index),
                                                           load_values(2 * index + hn::Lanes(kCodeTag))));
    hn::Stream(vector, kCodeTag, static_cast<uint32_t*>(output) + index);
  }
}

// The rarity is 255 less the biased exponent of weight / u, where u is uniform in [0, 1).
void compute_rarities(const uint32_t* random_values, WeightHalves weights, std::span<const uint64_t> insertions,
                      uint8_t* rarities) {
  constexpr hn::RebindToFloat<CodeTag> kFloatTag;
  constexpr hn::Rebind<uint8_t, CodeTag> kRarityTag;
  constexpr float kScale = 0x1.00001p31F;  // The excess over 2^31 covers every rounding error.
  for (size_t row = 0; row < 64 * insertions.size(); row += hn::Lanes(kCodeTag)) {
    const auto load_floats = [&](const uint32_t* values, float default_value) HWY_ATTR {
      return values != nullptr ? hn::ConvertTo(kFloatTag, hn::LoadU(kCodeTag, values + row))
                               : hn::Set(kFloatTag, default_value);
    };
    const auto weight =
        hn::Add(load_floats(weights.low, 1), hn::Mul(load_floats(weights.high, 0), hn::Set(kFloatTag, 0x1p32F)));
    const auto random = hn::ConvertTo(kFloatTag, hn::ShiftRight<1>(hn::LoadU(kCodeTag, random_values + row)));
    const auto quotient = hn::Abs(hn::Div(hn::Mul(weight, hn::Set(kFloatTag, kScale)), random));
    const auto rarity = hn::Sub(hn::Set(kCodeTag, 255), hn::ShiftRight<23>(hn::BitCast(kCodeTag, quotient)));
    hn::StoreU(hn::TruncateTo(kRarityTag, hn::IfThenElse(load_row_mask(insertions.data(), row), rarity,
                                                         hn::Set(kCodeTag, UINT8_MAX))),
               kRarityTag, rarities + row);
  }
}

size_t match_bytes_at_most(const uint8_t* values, uint8_t maximum, std::span<const uint64_t> bitmap,
                           uint64_t* matches) {
  size_t count = 0;
  for (size_t group = 0; group < bitmap.size(); ++group) {
    matches[group] = bitmap[group] & ~collect_group_bits(kByteTag, group, [&](size_t row) HWY_ATTR {
                       return hn::Gt(hn::LoadU(kByteTag, values + row), hn::Set(kByteTag, maximum));
                     });
    count += std::popcount(matches[group]);
  }
  return count;
}

void map_codes(CounterMapping mapping, const uint32_t* codes, size_t row_count, uint32_t* indexes) {
  const auto one = hn::Set(kCodeTag, 1);

  const auto map_each = [&](auto get_bucket) HWY_ATTR {
    for (size_t row = 0; row < row_count; row += hn::Lanes(kCodeTag)) {
      const auto code = hn::LoadU(kCodeTag, codes + row);
      const auto bucket = get_bucket(code);
      const auto counter = mapping.has_counter_pairs
                               ? hn::OrAnd(hn::Add(bucket, bucket), hn::Xor(code, hn::ShiftRight<1>(code)), one)
                               : bucket;
      hn::StoreU(
          hn::Min(hn::Sub(counter, hn::Set(kCodeTag, mapping.first_counter)), hn::Set(kCodeTag, mapping.counter_count)),
          kCodeTag, indexes + row);
    }
  };
  if (std::has_single_bit(mapping.bucket_count) && mapping.bucket_count > 1) {
    const int shift = std::countl_zero(mapping.bucket_count) + 1;
    map_each([&](auto code) HWY_ATTR { return hn::ShiftRightSame(code, shift); });
  } else {
    map_each([&](auto code) HWY_ATTR {
      return hn::MulHigh(hn::AndNot(hn::Set(kCodeTag, 3), code), hn::Set(kCodeTag, mapping.bucket_count));
    });
  }
}

bool apply_code_signs(const uint32_t* codes, const uint32_t* weights, size_t row_count, int32_t* output) {
  const auto one = hn::Set(kCodeTag, 1);
  auto all_bits = hn::Zero(kCodeTag);
  for (size_t row = 0; row < row_count; row += hn::Lanes(kCodeTag)) {
    const auto code = hn::LoadU(kCodeTag, codes + row);
    const auto weight = weights ? hn::LoadN(kCodeTag, weights + row, row_count - row) : one;
    const auto negation = hn::Sub(hn::Zero(kCodeTag), hn::And(hn::Xor(code, hn::ShiftRight<1>(code)), one));
    hn::StoreU(hn::Sub(hn::Xor(weight, negation), negation), kCodeTag, reinterpret_cast<uint32_t*>(output + row));
    all_bits = hn::Or(all_bits, weight);
  }
  return hn::ReduceMax(kCodeTag, all_bits) <= INT32_MAX;
}

size_t combine_update_runs(uint32_t* indexes, const uint32_t* amounts, bool is_signed, size_t count, uint32_t* sums) {
  constexpr size_t kCodeLaneCount = hn::MaxLanes(kCodeTag);
  // A run ends with its vector, so amounts in a range of this size cannot overflow its sum.
  constexpr uint32_t kAmountRangeSize = 1U << 28;
  const auto bias = hn::Set(kCodeTag, is_signed ? kAmountRangeSize / 2 : 0);
  size_t run_count = 0;
  size_t first = 0;
  for (; first + kCodeLaneCount <= count; first += kCodeLaneCount) {
    const auto index = hn::LoadU(kCodeTag, indexes + first);
    auto totals = amounts != nullptr ? hn::LoadU(kCodeTag, amounts + first) : hn::Set(kCodeTag, 1);
    const bool are_small = hn::AllTrue(kCodeTag, hn::Lt(hn::Add(totals, bias), hn::Set(kCodeTag, kAmountRangeSize)));
    const auto is_end = hn::Not(hn::And(hn::Eq(index, hn::Slide1Down(kCodeTag, index)),
                                        hn::FirstN(kCodeTag, are_small ? kCodeLaneCount - 1 : 0)));
    TERCET_UNROLL(4) for (size_t distance = 1; distance < kCodeLaneCount; distance *= 2) {
      totals = hn::Add(totals, hn::SlideUpLanes(kCodeTag, totals, distance));
    }
    totals = compress_lanes(totals, is_end);
    hn::StoreU(hn::Sub(totals, hn::Slide1Up(kCodeTag, totals)), kCodeTag, sums + run_count);
    hn::StoreU(compress_lanes(index, is_end), kCodeTag, indexes + run_count);
    run_count += hn::CountTrue(kCodeTag, is_end);
  }
  for (; first < count; ++first, ++run_count) {
    indexes[run_count] = indexes[first];
    sums[run_count] = amounts != nullptr ? amounts[first] : 1;
  }
  return run_count;
}

size_t count_nonzero_counters(const uint32_t* counters, size_t count) {
  size_t nonzero_count = 0;
  for (size_t index = 0; index < count; index += hn::Lanes(kCodeTag)) {
    const auto values = hn::LoadN(kCodeTag, counters + index, count - index);
    nonzero_count += hn::CountTrue(kCodeTag, hn::Ne(values, hn::Zero(kCodeTag)));
  }
  return nonzero_count;
}

uint64_t widen_counters(const uint32_t* counters, size_t count, bool is_signed, Word* words) {
  constexpr hn::Rebind<uint32_t, WordTag> kCounterTag;
  WordVector sums = hn::Zero(kWordTag);
  for (size_t index = 0; index < count; index += kLaneCount) {
    auto values = hn::LoadN(kCounterTag, counters + index, count - index);
    if (is_signed)
      values = hn::Xor(hn::Add(values, values), hn::Sub(hn::Zero(kCounterTag), hn::ShiftRight<31>(values)));
    const WordVector vector = hn::PromoteTo(kWordTag, values);
    hn::StoreU(vector, kWordTag, words + index);
    sums = hn::Add(sums, vector);
  }
  return hn::ReduceSum(kWordTag, sums);
}

// Scalar loads are faster than a gather instruction.
void look_up_prefixes(const uint16_t* prefixes, size_t row_count, std::span<const uint16_t> table, uint16_t* values) {
  const int shift = 16 - std::countr_zero(table.size());
  const uint16_t* const indexes = shift > 0 ? values : prefixes;
  for (size_t row = 0; shift > 0 && row < row_count; row += hn::Lanes(kPrefixTag)) {
    hn::StoreU(hn::ShiftRightSame(hn::LoadU(kPrefixTag, prefixes + row), shift), kPrefixTag, values + row);
  }
  TERCET_UNROLL(8) for (size_t row = 0; row < row_count; ++row) values[row] = table[indexes[row]];
}

}  // namespace
}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

HWY_EXPORT(expand_cipher_key);
HWY_EXPORT(compute_macs);
HWY_EXPORT(apply_signs);
HWY_EXPORT(narrow_words);
HWY_EXPORT(sum_selected_values);
HWY_EXPORT(sum_selected_words);
HWY_EXPORT(compute_rarities);
HWY_EXPORT(match_bytes_at_most);
HWY_EXPORT(stream_values);
HWY_EXPORT(list_unordered_rows);
HWY_EXPORT(map_codes);
HWY_EXPORT(apply_code_signs);
HWY_EXPORT(combine_update_runs);
HWY_EXPORT(count_nonzero_counters);
HWY_EXPORT(widen_counters);
HWY_EXPORT(look_up_prefixes);

CipherKey expand_cipher_key(uint64_t first_half, uint64_t second_half) {
  return HWY_DYNAMIC_DISPATCH(expand_cipher_key)(first_half, second_half);
}

void compute_macs(const CipherKey& key, std::span<const KeyPart> parts, const uint64_t* insertions, size_t row_count,
                  const std::array<HashArrays, 2>& halves, MacStates chain) {
  HWY_DYNAMIC_DISPATCH(compute_macs)(key, parts, insertions, row_count, halves, chain);
}

SignedWeights apply_signs(WeightHalves weights, const uint64_t* insertions, size_t row_count, Word* output) {
  return HWY_DYNAMIC_DISPATCH(apply_signs)(weights, insertions, row_count, output);
}

size_t match_bytes_at_most(const uint8_t* values, uint8_t maximum, std::span<const uint64_t> bitmap,
                           uint64_t* matches) {
  return HWY_DYNAMIC_DISPATCH(match_bytes_at_most)(values, maximum, bitmap, matches);
}

bool narrow_words(const Word* words, size_t shift, size_t row_count, uint32_t* output) {
  return HWY_DYNAMIC_DISPATCH(narrow_words)(words, shift, row_count, output);
}

uint64_t sum_selected_values(const uint32_t* values, std::span<const uint64_t> bitmap) {
  return HWY_DYNAMIC_DISPATCH(sum_selected_values)(values, bitmap);
}

Word sum_selected_words(const Word* words, std::span<const uint64_t> bitmap) {
  return HWY_DYNAMIC_DISPATCH(sum_selected_words)(words, bitmap);
}

size_t list_unordered_rows(std::span<const uint64_t> bitmap, uint16_t* rows) {
  return HWY_DYNAMIC_DISPATCH(list_unordered_rows)(bitmap, rows);
}

void stream_values(std::span<const uint32_t> values, size_t value_bytes, void* output) {
  HWY_DYNAMIC_DISPATCH(stream_values)(values, value_bytes, output);
}

void compute_rarities(const uint32_t* random_values, WeightHalves weights, std::span<const uint64_t> insertions,
                      uint8_t* rarities) {
  HWY_DYNAMIC_DISPATCH(compute_rarities)(random_values, weights, insertions, rarities);
}

void map_codes(CounterMapping mapping, const uint32_t* codes, size_t row_count, uint32_t* indexes) {
  HWY_DYNAMIC_DISPATCH(map_codes)(mapping, codes, row_count, indexes);
}

bool apply_code_signs(const uint32_t* codes, const uint32_t* weights, size_t row_count, int32_t* output) {
  return HWY_DYNAMIC_DISPATCH(apply_code_signs)(codes, weights, row_count, output);
}

size_t combine_update_runs(uint32_t* indexes, const uint32_t* amounts, bool is_signed, size_t count, uint32_t* sums) {
  return HWY_DYNAMIC_DISPATCH(combine_update_runs)(indexes, amounts, is_signed, count, sums);
}

size_t count_nonzero_counters(const uint32_t* counters, size_t count) {
  return HWY_DYNAMIC_DISPATCH(count_nonzero_counters)(counters, count);
}

uint64_t widen_counters(const uint32_t* counters, size_t count, bool is_signed, Word* words) {
  return HWY_DYNAMIC_DISPATCH(widen_counters)(counters, count, is_signed, words);
}

void look_up_prefixes(const uint16_t* prefixes, size_t row_count, std::span<const uint16_t> table, uint16_t* values) {
  HWY_DYNAMIC_DISPATCH(look_up_prefixes)(prefixes, row_count, table, values);
}

}  // namespace tercet
#endif
