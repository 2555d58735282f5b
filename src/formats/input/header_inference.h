#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tercet {

inline constexpr size_t kMaxEdgeListFieldCount = 4;  // Two devices, a weight and a time.

// Returns whether the first of `rows`, whose names match no schema, is a header, or nothing if it may be either.
std::optional<bool> infer_has_header(std::span<const std::vector<std::string>> rows, char separator);

// Returns true if `rows[0]` has only text, and either is above a typed field or consists of common field names.
bool is_unambiguous_header(std::span<const std::vector<std::string>> rows);

}  // namespace tercet
