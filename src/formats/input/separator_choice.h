// Chooses the separator of delimited text without a known header. docs/input.md has the rule, under "The separator".
#pragma once

#include "formats/input/preamble.h"

namespace tercet {

// A file's first rows under one separator, without blank ones.
struct Candidate {
  Dialect dialect;
  std::vector<SampleRow> rows;
};

// Returns the commonest field count of `rows`.
size_t find_common_field_count(std::span<const SampleRow> rows);

// `candidates` have no comments and at least one row. One with a space as its separator is the last. Throws
// kInvalidInput if two of them fit the rows.
const Candidate& choose_separator(std::span<const Candidate> candidates, const InputOptions& options);

}  // namespace tercet
