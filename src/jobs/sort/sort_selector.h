#pragma once

#include "jobs/sort/sort_spec.h"
#include "task/scan_consumer.h"

namespace tercet {

// Adds the words of `spec`, and one filter for each of its outputs.
void declare_sort(const Schema& schema, const SortSpec& spec, ScanDeclaration& declaration);

// Finds the rows of a scanned block that any output of a sort selects.
class SortSelector {
 public:
  static constexpr size_t kMemoryBytes = kMaxBlockRowCount * sizeof(uint16_t);
  explicit SortSelector(MemoryBudget& budget) : rows_(budget, kMaxBlockRowCount) {}

  // `block` has the terms of `spec` for `scanned`. The sort's filters begin at `first_filter`. The result is valid
  // until the next selection, also by `filters`.
  std::span<const uint16_t> select_rows(const SortSpec& spec, const ScannedBlock& scanned, BlockView& block,
                                        ScanFilters& filters, size_t first_filter);
  // Returns those of `rows` that are not `kept`.
  std::span<const uint16_t> remove_kept_rows(const KeptRows& kept, const uint64_t* sequences, BlockView& block,
                                             std::span<const uint16_t> rows);

 private:
  Array<uint16_t> rows_;
};

}  // namespace tercet
