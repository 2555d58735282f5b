#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tercet {

inline constexpr size_t kMaxEdgeListFieldCount = 4;  // Two devices, a weight and a time.

// Returns whether the first of `rows`, whose names match no schema, is a header, or nothing if it may be either.
std::optional<bool> infer_has_header(std::span<const std::vector<std::string>> rows, char separator);

// Splits at underscores and spaces, and within camel case. Returns the words in lower case.
std::vector<std::string> split_words(std::string_view name);

// Counts the `names` that are text, while most values below them are numbers, times or addresses.
size_t count_names_above_typed_fields(std::span<const std::string> names,
                                      std::span<const std::vector<std::string>> records);

// Returns true if every word of `names` is common in field names, and absent from `records`.
bool has_only_common_names(std::span<const std::string> names, std::span<const std::vector<std::string>> records);
// Returns true if at least half of `names` have such a word.
bool has_mostly_common_names(std::span<const std::string> names, std::span<const std::vector<std::string>> records);

// Returns true if `names` have consecutive years or a date above other numbers, as a pivot table's header does.
bool has_period_names(std::span<const std::string> names, std::span<const std::vector<std::string>> records);

// Returns true if `rows[0]` has only text, and either has a name above a typed field or consists of common field names.
// If a comment above it has the form of a header, with `comment_names`, common field names need further evidence.
bool is_unambiguous_header(std::span<const std::vector<std::string>> rows, std::span<const std::string> comment_names);

// Returns true if a field of `rows[0]` is a name of letters, and none of the values below it is.
bool has_distinct_name(std::span<const std::vector<std::string>> rows);

}  // namespace tercet
