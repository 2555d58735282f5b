#include "sketch/sampled_count_min.h"

#include <cmath>

#include "record/codec.h"

#include "sketch/kernels.h"

namespace tercet {
namespace {

// ln(1e24), plus a union bound over the possible exponents.
constexpr double kTailExponent = 60;
constexpr int kFractionBitCount = 2;
// A partial is the exponent of its unit (a byte), its first counter and its length (varints), and a word array.
constexpr size_t kRunSize = 2048;
constexpr size_t kMaxRunBytes = 1 + 2 * kMaxVarintBytes + get_max_encoded_size(kRunSize);
static_assert(kMaxRunBytes <= kMaxPartialBytes);
using Run = std::array<Word, kRunSize + kArrayPaddingBytes / sizeof(Word)>;

int get_unit_exponent(int exponent) { return std::max(exponent - kFractionBitCount, 0); }

uint64_t shift_rounding_up(uint64_t value, int shift) {
  return value == 0 ? 0 : (shift < 64 ? (value - 1) >> shift : 0) + 1;
}

// Applies shift_rounding_up, in a form that the compiler vectorizes.
void shift_counters(std::span<uint32_t> counters, int shift) {
  for (; shift > 0; shift -= 31) {
    const int step = std::min(shift, 31);
    const uint32_t mask = (1U << step) - 1;
    for (uint32_t& counter : counters) counter = (counter >> step) + static_cast<uint32_t>((counter & mask) != 0);
  }
}

}  // namespace

Int128 bound_sampled_weight(Int128 weight, uint8_t exponent) {
  if (exponent == 0) return weight;
  const double margin = std::sqrt(2 * kTailExponent * std::ldexp(static_cast<double>(weight), exponent));
  return weight - static_cast<Int128>(std::ceil(margin));
}

SampledCountMin::SampledCountMin(TableArena& arena, UpdateLog& log, uint32_t bucket_count, SamplingPolicy policy)
    : policy_(policy),
      exponent_(policy.min_exponent),
      counters_(arena.allocate_array<uint32_t>(bucket_count)),
      log_(log),
      table_index_(log.register_table({.counters = counters_, .handle_overflow = [this](size_t index, uint32_t) {
                                         counters_[index] = UINT32_MAX;
                                       }})) {}

RowSet SampledCountMin::sample_rows(RowSet rows, Uint128 inserted_weight, const uint8_t* rarities, RowBitmap& sample) {
  inserted_weight_ += inserted_weight;
  const int old_unit_exponent = get_unit_exponent(exponent_);
  while (exponent_ < policy_.max_exponent && inserted_weight_ >> (exponent_ + 1) >= policy_.sample_size) ++exponent_;
  if (const int shift = get_unit_exponent(exponent_) - old_unit_exponent; shift > 0) {
    log_.apply_updates(table_index_);
    shift_counters(counters_, shift);
  }
  return {.bitmap = {sample.data(), rows.bitmap.size()},
          .count = match_bytes_at_most(rarities, kUnitRarity - exponent_, rows.bitmap, sample.data())};
}

void SampledCountMin::add_records(const uint32_t* codes, WeightHalves weights, Rows rows) {
  const int code_shift = 32 - std::countr_zero(counters_.size());
  const int unit_exponent = get_unit_exponent(exponent_);
  const uint32_t threshold = 1U << (exponent_ - unit_exponent);
  alignas(64) std::array<uint32_t, kMaxBlockRowCount> indexes;
  alignas(64) std::array<uint32_t, kMaxBlockRowCount> amounts;
#pragma GCC unroll 4
  for (size_t index = 0; index < rows.size(); ++index) indexes[index] = codes[rows[index]] >> code_shift;
  for (size_t index = 0; weights.low != nullptr && index < rows.size(); ++index) {
    amounts[index] =
        std::clamp<uint64_t>(shift_rounding_up(weights.get_weight(rows[index]), unit_exponent), threshold, UINT32_MAX);
  }
  log_.add_updates(table_index_, {.indexes = {indexes.data(), rows.size()},
                                  .amounts = weights.low != nullptr ? amounts.data() : nullptr,
                                  .constant_amount = threshold});
}

void SampledCountMin::drain_table(size_t slice_bucket_count, const PartialSink& sink) {
  log_.apply_updates(table_index_);
  const size_t run_size = std::min({kRunSize, slice_bucket_count, counters_.size()});
  alignas(64) Run words;
  std::array<uint8_t, kMaxRunBytes> buffer;
  buffer[0] = get_unit_exponent(exponent_);
  for (size_t begin = 0; begin < counters_.size(); begin += run_size) {
    if (widen_counters(&counters_[begin], run_size, false, words.data()) == 0) continue;
    uint8_t* const output = write_varint(run_size, write_varint(begin % slice_bucket_count, &buffer[1]));
    sink(begin / slice_bucket_count, {buffer.data(), output + encode_words({words.data(), run_size}, output)});
  }
  std::ranges::fill(counters_, 0);
}

void merge_sampled_partial(ByteSpan partial, std::span<Uint128> counters) {
  const Uint128 unit_exponent = read_varint(partial);
  const Uint128 begin = read_varint(partial);
  const Uint128 size = read_varint(partial);
  if (unit_exponent >= 128 || size > std::min(kRunSize, counters.size()) || begin > counters.size() - size) {
    throw_error(ErrorCode::kCorrupt, "sketch partial does not fit a slice of {} counters", counters.size());
  }
  alignas(64) Run words;
  decode_words(partial, size, words.data());
  for (size_t index = 0; index < size; ++index) counters[begin + index] += Uint128{words[index]} << unit_exponent;
}

}  // namespace tercet
