#pragma once

#include "base/json.h"

namespace tercet {

// Returns a Parquet file of `rows`, an array of objects that all have the members `columns`. A column whose values have
// no common type is text.
std::string encode_parquet_table(const std::vector<std::string>& columns, const Json& rows);

}  // namespace tercet
