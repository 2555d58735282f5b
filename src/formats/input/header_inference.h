#pragma once

#include <cstdint>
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

// Returns true if every word of `names` is common in field names, and absent from `records`.
bool has_only_common_names(std::span<const std::string> names, std::span<const std::vector<std::string>> records);

// Returns true for a number, time or address.
bool is_typed_value(std::string_view text);

// Returns true if `values` have a number, time or address in at least half of the fields in which `records` mostly do.
bool has_field_types(std::span<const std::string> values, std::span<const std::vector<std::string>> records);

// Returns true if the first of `rows` has only words, of which one is common in field names and absent below it.
bool starts_with_names(std::span<const std::vector<std::string>> rows);

// Returns the index of the RowKind::kHeader row directly above the first records with numbers, times or addresses.
std::optional<size_t> find_typed_table_header(std::span<const std::vector<std::string>> rows);

// In ascending order of the evidence that a row is a header.
enum class RowKind : uint8_t {
  kValues,       // It has a number, time or address.
  kText,         // It has only text, as the rows below do.
  kCommonNames,  // Like kText, and has_only_common_names.
  kHeader,       // It has only text, also above a field of numbers, times or addresses, so it is not a valid record.
};

RowKind classify_first_row(std::span<const std::vector<std::string>> rows);

}  // namespace tercet
