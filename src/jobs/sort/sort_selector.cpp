#include "jobs/sort/sort_selector.h"

namespace tercet {

void declare_sort(const Schema& schema, const SortSpec& spec, ScanDeclaration& declaration) {
  declaration.words.append_range(spec.terms.list_source_words(schema, spec.source_words));
  declaration.filters.append_range(spec.list_filters());
}

std::span<const uint16_t> SortSelector::select_rows(const SortSpec& spec, ScanFilters& filters, size_t first_filter) {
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
