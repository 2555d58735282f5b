// Conversions of one Arrow array.
#pragma once

#include <arrow/type_fwd.h>

#include <optional>
#include <string>

#include "formats/input/options.h"

namespace tercet {

// Removes dictionary encoding and extension types, and widens every string and binary type to its large form.
std::shared_ptr<arrow::Array> simplify_array(std::shared_ptr<arrow::Array> array);

// The functions below take a simplified array.

// Returns the values as text, which points into `array` or `storage`. Binary values are hexadecimal.
std::vector<std::string_view> render_texts(const arrow::Array& array, std::string& storage);

// Writes the words of `array`, with `stride` between the words of one value, and returns the number of values before
// the first that is null or does not fit `type` exactly. Returns nothing if the values must be converted through their
// text.
std::optional<size_t> convert_array(const arrow::Array& array, ColumnType type, const ValueOptions& options,
                                    Word* words, size_t stride);

// Returns the column type that holds every value of `type`, or nothing if it depends on the values.
std::optional<ColumnType> find_column_type(const arrow::DataType& type);

}  // namespace tercet
