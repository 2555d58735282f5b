// The statistics of a Delta Lake file, which can prove that two files have no equal row.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace tercet {

struct ColumnRange {
  uint64_t name_hash = 0;  // The file registry stores it.
  double min = 0;
  double max = 0;
};

// Has only the columns of numbers, dates and times that are known to have no null.
using ColumnRanges = std::vector<ColumnRange>;

// `statistics` is the `stats` field of an `add` action. Returns no range if it is invalid.
ColumnRanges parse_column_ranges(std::string_view statistics);
// Returns the ranges of the rows of both files.
ColumnRanges merge_column_ranges(const ColumnRanges& left, const ColumnRanges& right);
bool may_share_rows(const ColumnRanges& left, const ColumnRanges& right);

}  // namespace tercet
