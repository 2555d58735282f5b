// Tells from a numeric column's name whether a sampling rate applies to it. A name outside the vocabulary is unknown.
#pragma once

#include <cstdint>
#include <string_view>

namespace tercet {

// In order of precedence, for a column and a field of different names.
enum class ColumnRole : uint8_t {
  kCounter,          // It counts packets or bytes.
  kAttribute,        // It does not depend on the sampling rate.
  kUnknownWithUnit,  // Either, but the name mentions packets or bytes.
  kUnknown,
};

ColumnRole classify_column_name(std::string_view name);

}  // namespace tercet
