#include "jobs/grouping/dense_table.h"

#include <numeric>
#include <ranges>

#include "record/codec.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr size_t kMaxCellCount = RowCombiner::kBatchRowCount;
constexpr size_t kMaxDimensionCount = 4;
// Consecutive rows add to different copies of a cell, so that they do not wait for each other's stores.
constexpr size_t kCopyCount = 4;

using CellSums = std::array<Word, kMaxCellCount>;

CellSums sum_cells(std::span<const uint16_t> rows, const uint16_t* cells, size_t cell_count, auto get_value) {
  std::array<std::array<Word, kCopyCount>, kMaxCellCount> copies;
  std::fill_n(copies.begin(), cell_count, std::array<Word, kCopyCount>{});
  size_t index = 0;
  for (; index + kCopyCount <= rows.size(); index += kCopyCount) {
#pragma GCC unroll 4
    for (size_t copy = 0; copy < kCopyCount; ++copy) copies[cells[index + copy]][copy] += get_value(rows[index + copy]);
  }
  for (; index < rows.size(); ++index) copies[cells[index]][0] += get_value(rows[index]);
  CellSums sums{};
  for (size_t cell = 0; cell < cell_count; ++cell) sums[cell] = std::reduce(copies[cell].begin(), copies[cell].end());
  return sums;
}

}  // namespace

DenseTable::DenseTable(const Schema& schema, const RecordMapping& source)
    : source_(source), sign_word_(schema.get_sign_word()) {
  for (const uint32_t key_word : source.key_words) {
    Dimension& dimension = dimensions_.emplace_back(key_word);
    for (size_t word = schema.get_word_count(); const ColumnTerm& term : source.terms.computed_terms) {
      if (word == key_word && term.bin_milliseconds > 0) {
        dimension.step = term.bin_milliseconds;
        if (term.kind == TermKind::kTimeBin) dimension.word = schema.get_first_word(term.column_index);
      }
      word += get_term_type(schema, term).get_word_count();
    }
  }
}

size_t DenseTable::count_cells(BlockView& block, size_t max_count) {
  if (dimensions_.size() > kMaxDimensionCount) return 0;
  size_t count = 1;
  for (Dimension& dimension : dimensions_) {
    const auto [minimum, maximum] = dimension.word <= sign_word_
                                        ? block.get_bounds(dimension.word)
                                        : compute_bounds({block.get_words(dimension.word), block.get_row_count()});
    if (dimension.step > 1 && decode_i64(minimum) < 0) return 0;
    dimension.first_key = minimum - static_cast<Word>(decode_i64(minimum)) % dimension.step;
    if (maximum - dimension.first_key > UINT32_MAX || dimension.step > UINT32_MAX) return 0;
    dimension.key_count = (maximum - dimension.first_key) / dimension.step + 1;
    count *= dimension.key_count;
    if (count > max_count) return 0;
  }
  return count;
}

void DenseTable::find_cells(BlockView& block, std::span<const uint16_t> rows, uint16_t* cells) const {
  std::fill_n(cells, rows.size(), 0);
  size_t stride = 1;
  for (const auto [word, step, first_key, key_count] : dimensions_) {
    if (key_count == 1) continue;
    const Word* words = block.get_words(word);
    const auto add_indexes = [&](auto divide_offset) {
#pragma GCC unroll 4
      for (size_t index = 0; index < rows.size(); ++index)
        cells[index] += stride * divide_offset(words[rows[index]] - first_key);
    };
    if (step == 1) {
      add_indexes(std::identity());
    } else {
      // Exact for offsets and steps of 32 bits.
      add_indexes(
          [reciprocal = UINT64_MAX / step + 1](Word offset) -> Word { return Uint128{offset} * reciprocal >> 64; });
    }
    stride *= key_count;
  }
}

bool DenseTable::try_add_rows(BlockView& block, std::span<const uint16_t> rows, RowCombiner& combiner) {
  const size_t cell_count = count_cells(block, std::min(kMaxCellCount, rows.size()));
  if (cell_count == 0) return false;
  std::array<uint16_t, kMaxBlockRowCount> cells;
  find_cells(block, rows, cells.data());
  const CellSums row_counts = sum_cells(rows, cells.data(), cell_count, [](size_t) { return 1; });

  std::array<uint16_t, kMaxCellCount> used_cells;
  size_t used_count = 0;
  std::array<std::array<Word, kMaxCellCount>, kMaxDimensionCount> keys;
  for (uint32_t cell = 0; cell < cell_count; ++cell) {
    if (row_counts[cell] == 0) continue;
    used_cells[used_count++] = cell;
    for (uint32_t remainder = cell; const auto [dimension, words] : std::views::zip(dimensions_, keys)) {
      words[cell] = dimension.first_key + remainder % dimension.key_count * dimension.step;
      remainder /= dimension.key_count;
    }
  }
  std::array<const Word*, kMaxDimensionCount> key_words{};
  for (size_t index = 0; index < dimensions_.size(); ++index) key_words[index] = keys[index].data();
  const auto values = combiner.find_values({key_words.data(), dimensions_.size()}, {used_cells.data(), used_count});

  const Word* signs = block.get_bounds(sign_word_).minimum == 1 ? nullptr : block.get_words(sign_word_);
  const auto sum_values = [&](auto get_value) {
    if (signs == nullptr) return sum_cells(rows, cells.data(), cell_count, get_value);
    return sum_cells(rows, cells.data(), cell_count, [=](size_t row) { return get_value(row) * (2 * signs[row] - 1); });
  };
  const auto add_sums = [&](size_t value_index, const CellSums& sums) {
    for (size_t index = 0; index < used_count; ++index) values[index][value_index] += sums[used_cells[index]];
  };
  add_sums(0, signs == nullptr ? row_counts : sum_values([](size_t) { return 1; }));
  for (size_t value_index = 1; const Limb limb : source_.limbs) {
    const Word* words = block.get_words(limb.source_word);
    add_sums(value_index++, sum_values([=](size_t row) { return limb.extract_value(words[row]); }));
  }
  return true;
}

}  // namespace tercet
