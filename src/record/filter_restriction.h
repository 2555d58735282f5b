// Conditions that the system adds to a user's filter. They precede its unchanged text as `@COLUMN 'WORDS'`, already
// parsed, so the checks of literals and the limits of comparisons and nesting apply only to what the user wrote.
#pragma once

#include <string>

#include "record/block.h"
#include "record/literal.h"

namespace tercet {

inline constexpr size_t kMaxFilterRestrictionCount = 4;

// Returns a filter for the records that pass `where` and whose one-word `column` is within one of `ranges`.
std::string restrict_filter(std::string_view where, size_t column, std::span<const WordBounds> ranges);
// Parses the WORDS of a restriction. Throws kInvalidInput.
std::vector<ValueRange> parse_restriction_ranges(const std::string& text);

}  // namespace tercet
