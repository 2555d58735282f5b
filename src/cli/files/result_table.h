#pragma once

#include "planning/result_table.h"

namespace tercet {

// Returns a Parquet file. Each column has the first of the types bool, int64, uint64, double, decimal and string that
// holds all its values exactly. A column with a decimal string is at least a decimal, so that its type is stable.
std::string encode_parquet_table(const ResultTable& table);

}  // namespace tercet
