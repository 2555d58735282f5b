#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tercet {

inline constexpr size_t kMaxEdgeListFieldCount = 4;  // Two devices, a weight and a time.

// Returns whether the first of `rows`, whose names match no schema, is a header, or nothing if it may be either.
std::optional<bool> infer_has_header(std::span<const std::vector<std::string>> rows, char separator);

// Returns true if a field of `rows[0]` is text, and most values below it are numbers, times or addresses.
bool has_name_above_typed_field(std::span<const std::vector<std::string>> rows);

// Returns true if `rows[0]` has only text, and either has a name above a typed field or consists of common field names.
// If a comment above it has the form of a header, with `comment_names`, common field names need further evidence.
bool is_unambiguous_header(std::span<const std::vector<std::string>> rows, std::span<const std::string> comment_names);

// Returns true if a field of `rows[0]` is a name of letters, and none of the values below it is.
bool has_distinct_name(std::span<const std::vector<std::string>> rows);

}  // namespace tercet
