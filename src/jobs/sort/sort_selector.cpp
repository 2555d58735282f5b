#include "jobs/sort/sort_selector.h"

namespace tercet {

void declare_sort(const Schema& schema, const SortSpec& spec, ScanDeclaration& declaration) {
  declaration.words.append_range(spec.terms.list_source_words(schema, spec.source_words));
  declaration.filters.append_range(spec.list_filters());
  declaration.needs_ingest_sequences |= spec.kept_rows.has_value();
}

std::span<const uint16_t> SortSelector::remove_kept_rows(const KeptRows& kept, const uint64_t* sequences,
                                                         BlockView& block, std::span<const uint16_t> rows) {
  check_invariant(sequences != nullptr, "a sort with kept rows needs a scan with a slice");
  // Few rows equal a bound in their leading words, so each word is decoded on its first use.
  std::vector<const Word*> columns(kept.position_words.size());
  const auto is_below_bound = [&](size_t row, const std::vector<Word>& bound) {
    for (size_t word = 1; word < std::min(bound.size(), columns.size()); ++word) {
      if (columns[word] == nullptr) columns[word] = block.get_words(kept.position_words[word]);
      if (columns[word][row] != bound[word]) return columns[word][row] < bound[word];
    }
    return false;
  };
  const Word* const bins = block.get_words(kept.position_words.front());
  std::optional<Word> bin;
  std::ranges::subrange bin_bounds(kept.gap_bounds);
  bool is_kept_day = false;
  size_t count = 0;
  for (const uint16_t row : rows) {
    if (std::exchange(bin, bins[row]) != bins[row]) {
      bin_bounds =
          std::ranges::equal_range(kept.gap_bounds, bins[row], {}, [](const auto& bound) { return bound.at(0); });
      is_kept_day = std::ranges::binary_search(kept.days, get_day_index(bins[row]));
    }
    const auto next_bound = std::upper_bound(bin_bounds.begin(), bin_bounds.end(), row, is_below_bound);
    const bool is_in_gap = (next_bound - kept.gap_bounds.begin()) % 2 == 1;
    rows_[count] = row;
    count += is_in_gap || !is_kept_day || sequences[row] > kept.sequence ? 1 : 0;
  }
  return {rows_.data(), count};
}

std::span<const uint16_t> SortSelector::select_rows(const SortSpec& spec, const ScannedBlock& scanned, BlockView& block,
                                                    ScanFilters& filters, size_t first_filter) {
  if (spec.kept_rows && filters.count_rows(first_filter) > 0)
    return remove_kept_rows(*spec.kept_rows, scanned.ingest_sequences, block, filters.select_rows(first_filter));
  if (spec.outputs.size() == 1) return filters.select_rows(first_filter);
  const auto unfiltered = std::ranges::find(spec.outputs, "", &SortOutput::where);
  if (unfiltered != spec.outputs.end()) return filters.select_rows(first_filter + (unfiltered - spec.outputs.begin()));
  RowBitmap bitmap{};
  for (size_t index = 0; index < spec.outputs.size(); ++index) {
    std::ranges::transform(filters.get_bitmap(first_filter + index), bitmap, bitmap.begin(), std::bit_or());
  }
  size_t count = 0;
  for (size_t word = 0; word < bitmap.size(); ++word) {
    for (uint64_t bits = bitmap[word]; bits != 0; bits &= bits - 1) rows_[count++] = 64 * word + std::countr_zero(bits);
  }
  return {rows_.data(), count};
}

}  // namespace tercet
