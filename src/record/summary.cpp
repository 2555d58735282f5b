#include "record/summary.h"

#include <array>
#include <cmath>
#include <limits>

#include "base/hash.h"
#include "record/codec.h"

namespace tercet {
namespace {

constexpr size_t kIndexBitCount = 9;
constexpr size_t kRegisterCount = size_t{1} << kIndexBitCount;
constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
constexpr double kUnknownCount = std::numeric_limits<double>::infinity();

using Fingerprints = std::array<Word, kMaxBlockRowCount>;

bool has_registers(ColumnType type) { return type.kind > TypeKind::kU16 && type.kind != TypeKind::kTimestamp; }

// Returns one word per row of a column: the value itself, or a combination of its words in `buffer`.
const Word* compute_fingerprints(const Schema& schema, size_t column, BlockView& block, Fingerprints& buffer) {
  const size_t first_word = schema.get_first_word(column);
  const size_t row_count = block.get_row_count();
  const Word* fingerprints = block.get_words(first_word);
  for (size_t offset = 1; offset < schema.columns[column].type.get_word_count(); ++offset) {
    const Word* words = block.get_words(first_word + offset);
    for (size_t row = 0; row < row_count; ++row)
      buffer[row] = std::rotl(fingerprints[row] * kMultiplier, 29) + words[row];
    fingerprints = buffer.data();
  }
  return fingerprints;
}

template <class GetFingerprint>
void update_registers(Bytes& registers, size_t row_count, GetFingerprint get_fingerprint) {
  registers.resize(kRegisterCount);
  uint8_t* const ranks = registers.data();
  for (size_t row = 0; row < row_count; ++row) {
    const uint64_t hash = mix_bits(get_fingerprint(row) + kMultiplier);
    const uint8_t rank = std::countr_zero(hash | uint64_t{1} << (64 - kIndexBitCount)) + 1;
    uint8_t& current = ranks[hash >> (64 - kIndexBitCount)];
    if (rank > current) [[unlikely]] {
      current = rank;
    }
  }
}

void merge_registers(Bytes& registers, const Bytes& other) {
  registers.resize(std::max(registers.size(), other.size()));
  for (size_t index = 0; index < other.size(); ++index) registers[index] = std::max(registers[index], other[index]);
}

// The HyperLogLog estimator (Flajolet et al., 2007), with linear counting for small sets.
double estimate_count(const Bytes& registers) {
  if (registers.empty()) return kUnknownCount;
  const auto size = static_cast<double>(registers.size());
  double sum = 0;
  for (const uint8_t rank : registers) sum += std::ldexp(1.0, -rank);
  const double estimate = 0.7213 / (1 + 1.079 / size) * size * size / sum;
  const auto zero_count = static_cast<double>(std::ranges::count(registers, 0));
  return estimate <= 2.5 * size && zero_count > 0 ? size * std::log(size / zero_count) : estimate;
}

// Returns typical registers of `count` values: the quantiles of P(rank <= k) = exp(-count / kRegisterCount / 2^k).
Bytes build_typical_registers(double count) {
  Bytes registers(kRegisterCount);
  for (size_t index = 0; index < kRegisterCount; ++index) {
    const double rank = std::log2(count / kRegisterCount / -std::log((index + 0.5) / kRegisterCount));
    registers[index] = static_cast<uint8_t>(std::clamp(std::ceil(rank), 0.0, 64.0));
  }
  return registers;
}

void merge_bounds(std::vector<WordBounds>& bounds, size_t word, WordBounds other) {
  if (word == bounds.size()) bounds.push_back(other);
  bounds[word] = {std::min(bounds[word].minimum, other.minimum), std::max(bounds[word].maximum, other.maximum)};
}

}  // namespace

void merge_time_maxima(TimeMaxima& maxima, const TimeMaxima& other) {
  for (const auto& [word, value] : other) maxima[word] = std::max(maxima[word], value);
}

void RecordSummary::add_block(const Schema& schema, BlockView& block) {
  const size_t row_count = block.get_row_count();
  if (row_count == 0) return;
  for (size_t word = 0, word_count = schema.get_word_count(); word < word_count; ++word) {
    merge_bounds(bounds, word, compute_bounds({block.get_words(word), row_count}));
  }
  column_registers.resize(schema.columns.size());
  std::array<Fingerprints, 2> buffers;
  const Word* previous = nullptr;
  for (size_t column = 0; column < schema.columns.size(); ++column) {
    if (!has_registers(schema.columns[column].type)) continue;
    const Word* values = compute_fingerprints(schema, column, block, buffers[column % 2]);
    update_registers(column_registers[column], row_count, [=](size_t row) { return values[row]; });
    if (column == 1 && previous != nullptr) {
      update_registers(pair_registers, row_count, [=](size_t row) {
        return std::rotl(std::min(previous[row], values[row]) * kMultiplier, 29) + std::max(previous[row], values[row]);
      });
    }
    previous = values;
  }
}

RecordSummary RecordSummary::assume_graph(double device_count, double link_count) {
  return {.column_registers = std::vector(2, build_typical_registers(device_count)),
          .pair_registers = build_typical_registers(link_count)};
}

void RecordSummary::merge_summary(const RecordSummary& other) {
  for (size_t word = 0; word < other.bounds.size(); ++word) merge_bounds(bounds, word, other.bounds[word]);
  column_registers.resize(std::max(column_registers.size(), other.column_registers.size()));
  for (size_t column = 0; column < other.column_registers.size(); ++column) {
    merge_registers(column_registers[column], other.column_registers[column]);
  }
  merge_registers(pair_registers, other.pair_registers);
  merge_time_maxima(max_lags, other.max_lags);
  merge_time_maxima(skipped_times, other.skipped_times);
}

void RecordSummary::convert_to_schema(const Schema& schema) {
  const size_t word_count = schema.get_word_count();
  if (bounds.empty() || bounds.size() == word_count) return;
  const WordBounds sign_bounds = bounds.back();
  bounds.resize(std::min(bounds.size(), word_count) - 1);
  column_registers.resize(schema.columns.size());
  for (size_t column = schema.get_original_column_count(); column < schema.columns.size(); ++column) {
    if (schema.get_first_word(column) < bounds.size()) continue;
    for (const Word word : *schema.find_default_value(column)) bounds.push_back({word, word});
    if (has_registers(schema.columns[column].type))
      update_registers(column_registers[column], 1, [&](size_t /*row*/) { return bounds.back().minimum; });
  }
  bounds.push_back(sign_bounds);
}

double RecordSummary::estimate_value_count(std::span<const size_t> column_indexes) const {
  Bytes registers;
  for (const size_t column : column_indexes) {
    if (column >= column_registers.size() || column_registers[column].empty()) return kUnknownCount;
    merge_registers(registers, column_registers[column]);
  }
  return estimate_count(registers);
}

double RecordSummary::estimate_pair_count() const { return estimate_count(pair_registers); }

}  // namespace tercet
