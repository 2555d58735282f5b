// Dates and times in notations other than ISO 8601.
#pragma once

#include "formats/input/options.h"
#include "record/timestamp.h"

namespace tercet {

// Returns true if `text` is a time in such a notation, under some options.
bool is_spelled_time(std::string_view text);

// Not thread-safe.
class DateParser {
 public:
  explicit DateParser(const ValueOptions& options) : options_(options) {}

  // Returns nothing for an unknown notation. Throws kInvalidInput if the date needs an option that is not set.
  std::optional<ParsedTime> parse_time(std::string_view text);

 private:
  const ValueOptions& options_;
  // Consecutive rows mostly have the same date.
  std::string last_date_text_;
  int64_t last_date_milliseconds_ = 0;
};

}  // namespace tercet
