// Timestamps as text, over the whole range of 64-bit Unix milliseconds.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace tercet {

struct ParsedTime {
  int64_t milliseconds = 0;   // Unix time; without an offset, the local time read as UTC.
  bool has_offset = false;    // The text names its UTC offset.
  bool is_truncated = false;  // The text has a non-zero digit after the milliseconds.
};

// Parses YYYY-MM-DD[(T| )hh:mm[:ss[.fraction]][ ][Z|UTC|GMT|±hh[[:]mm]]]. A signed year may have more digits.
std::optional<ParsedTime> parse_iso_time(std::string_view text);

// Parses `now` or `today` (00:00 UTC) with an optional offset, such as "now-15m", as Unix milliseconds. Returns nullopt
// if `text` starts with neither word, and throws kInvalidInput if its offset is malformed.
std::optional<int64_t> parse_relative_time(std::string_view text, int64_t now_unix_ms);
// Parses an unsigned integer with the unit s, m, h or d.
std::optional<Duration> try_parse_time_span(std::string_view text);

// Writes YYYY-MM-DDThh:mm:ss.fffZ, at most 30 characters, and returns the end. A year outside 0000 to 9999 has a sign.
char* write_iso_time(int64_t milliseconds, char* output);

}  // namespace tercet
