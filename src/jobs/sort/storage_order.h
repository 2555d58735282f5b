// Where the rows of a sort's key windows lie in the segments that are ordered by the dataset's sort key.
#pragma once

#include "jobs/sort/tasks.h"

namespace tercet {

// Returns the number of words, after a leading bin of the time column if there is one, in which the sort's order starts
// like that of the ordered segments. Returns 0 if the dataset has none.
size_t count_ordered_words(const SortSpec& spec, const DatasetProfile& dataset);

// A lower bound of a part's rows, and an inclusive upper bound of those of the parts before it.
struct PartBoundary {
  Word time_bin = 0;      // 0 without a leading time bin.
  std::vector<Word> key;  // A prefix in the segments' order; empty at the start of a bin.
  auto operator<=>(const PartBoundary&) const = default;
};

// Some rows of a key window, which one range of each sorted run holds.
struct WindowSection {
  RoutedSort sort;  // Its filters also select the section's time bins.
  SortKeyRange range;
};

class StorageOrder {
 public:
  // count_ordered_words must not be 0 for `sort`, whose window has all parts. Both arguments must outlive this object.
  StorageOrder(const RoutedSort& sort, const DatasetProfile& dataset);

  const RoutedSort& get_sort() const { return sort_; }
  size_t get_key_word_count() const { return key_word_count_; }
  // Returns the number of distinct time bins among the boundaries: at least 1, or 0 if one is so close to a limit of
  // the timestamps that list_sections does not apply.
  size_t count_time_bins() const;
  // `part_index` is in [1, part_count).
  PartBoundary get_boundary(uint32_t part_index, size_t max_word_count = SIZE_MAX) const;
  // Returns disjoint sections that cover `window`: one, unless the window spans several time bins.
  std::vector<WindowSection> list_sections(KeyWindow window) const;

 private:
  std::span<const Word> get_splitter(size_t index) const;
  // Returns the sort with only the splitters that `window` needs.
  RoutedSort select_window(KeyWindow window) const;

  const RoutedSort& sort_;
  size_t key_word_count_;
  size_t stride_;
  Array<Word> splitters_;
  std::vector<Word> boundary_words_;  // For each part but the first: the bin, if any, and the key.
};

}  // namespace tercet
