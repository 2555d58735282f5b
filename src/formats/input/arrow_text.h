// Arrow arrays whose type does not say how their values are to be read. The functions take a simplified array.
#pragma once

#include <arrow/type_fwd.h>

#include "formats/input/options.h"

namespace tercet {

using ArrayPointer = std::shared_ptr<arrow::Array>;

bool is_binary(const arrow::Array& array);
// Returns a value of a binary or string array.
std::string_view get_bytes(const arrow::Array& array, size_t row);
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
