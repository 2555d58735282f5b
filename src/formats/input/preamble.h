// The lines above the header of delimited text. docs/reference/input.md has the rule, under "The header".
#pragma once

#include <algorithm>

#include "formats/input/dialect.h"

namespace tercet {

// One of a file's first rows that is not blank.
struct SampleRow {
  std::vector<std::string> fields;  // Without surrounding spaces, and without a comment's prefix.
  std::string_view line;
  size_t line_number = 0;
  size_t end_offset = 0;
  bool is_comment = false;

  size_t count_values() const { return fields.size() - std::ranges::count(fields, ""); }
};

// Returns the fields of the `rows` that are not comments.
std::vector<std::vector<std::string>> list_row_fields(std::span<const SampleRow> rows);

// Returns true if `row` has a form that no row of `table` has: a space after a separator, a first value that ends in a
// colon, or a time.
bool is_prose(const SampleRow& row, std::span<const SampleRow> table, char separator);

// Returns the index of the header or first record in `rows`, which have no comments and mostly `field_count` fields.
// Throws if a row can be a title or the header.
size_t find_first_row(std::span<const SampleRow> rows, size_t field_count, char separator, const InputOptions& options);

// Returns `first_row_index`, which is that of the first complete row, or the index of a comment above it that is the
// header. Throws if two lines can be the header.
size_t select_header(std::span<const SampleRow> rows, size_t first_row_index, char separator,
                     const InputOptions& options);

// Throws if a line above `rows[header_index]` can be a record, or the header of another table.
void check_titles(std::span<const SampleRow> rows, size_t header_index, char separator);

}  // namespace tercet
