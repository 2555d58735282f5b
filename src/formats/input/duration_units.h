// Converts Arrow durations to the unit in the name of their column, such as rtt_us or DurationMs.
#pragma once

#include "formats/input/table.h"

namespace tercet {

struct ColumnField {
  std::string column_name;
  size_t field_index = 0;
};

// Casts each duration array that one of `columns` reads. Throws kInvalidInput if the column's name has no unit, or if a
// value would be rounded.
void cast_durations(FieldBatch& batch, std::span<const ColumnField> columns);

}  // namespace tercet
