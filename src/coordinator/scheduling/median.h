#pragma once

#include <algorithm>
#include <vector>

namespace tercet {

// Returns the upper median, or 0 if `values` is empty.
inline double compute_upper_median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace tercet
