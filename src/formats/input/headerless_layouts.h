// The fixed field orders of collectors that write no header.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace tercet {

// Returns the field names of the layout that has `values` as a row, or none.
std::vector<std::string> find_default_field_names(std::span<const std::string> values);

}  // namespace tercet
