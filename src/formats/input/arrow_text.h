// Arrow arrays whose type does not say how their values are to be read. The functions take a simplified array.
#pragma once

#include <arrow/array/array_base.h>
#include <arrow/array/builder_binary.h>

#include <ranges>

#include "formats/input/byte_stream.h"
#include "formats/input/options.h"

namespace tercet {

using ArrayPointer = std::shared_ptr<arrow::Array>;

inline auto list_valid_rows(const arrow::Array& array) {
  return std::views::iota(int64_t{0}, array.length()) |
         std::views::filter([&array](int64_t row) { return array.IsValid(row); });
}

// Returns a string array with the nulls of `array`, and otherwise `get_text(row)`.
template <class GetText>
ArrayPointer build_strings(const arrow::Array& array, GetText get_text) {
  arrow::LargeStringBuilder builder(arrow::system_memory_pool());
  for (int64_t row = 0; row < array.length(); ++row) {
    check_read_status(array.IsNull(row) ? builder.AppendNull() : builder.Append(get_text(row)));
  }
  return take_read_result(builder.Finish());
}

bool is_binary(const arrow::Array& array);
// Returns a value of a binary or string array.
std::string_view get_bytes(const arrow::Array& array, size_t row);
// Likewise, without the zero bytes that pad a fixed-size string.
std::string_view get_unpadded_text(const arrow::Array& array, size_t row);
// NumPy and pandas mark a missing value with NaN.
bool is_nan(const arrow::Array& array, size_t row);
// Returns true if every value of a binary array is printable ASCII, which zero bytes may follow.
bool holds_printable_text(const arrow::Array& array);

// Returns a string array if `array` holds values of `kind` as text without the UTF-8 annotation, or holds integers as
// decimals. Otherwise returns `array`.
ArrayPointer decode_text_values(const ArrayPointer& array, TypeKind kind);

// Returns addresses that are integers, or 4 or 16 bytes, as a string array. A value that is no address gives a text
// that is none either.
ArrayPointer render_addresses(const ArrayPointer& array);

// Returns nothing unless the array has a duration type.
std::optional<TimeUnit> find_duration_unit(const arrow::Array& array);

}  // namespace tercet
