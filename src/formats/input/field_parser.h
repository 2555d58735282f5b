// Parses values as files spell them, beyond the canonical text of record/value.h.
#pragma once

#include "formats/input/date_parser.h"
#include "formats/input/time_zone.h"

namespace tercet {

// Returns the narrowest of kU64, kI64, kF64, kTimestamp, kIp and kString that keeps the meaning of `text`.
TypeKind classify_text(std::string_view text);

// Returns true for a number with a decimal comma or thousands separators.
bool has_number_separators(std::string_view text);

// Returns true for a code such as 007, which a numeric column does not keep as written.
bool has_leading_zero(std::string_view text);

// Throws kInvalidInput for an unknown time zone.
void validate_value_options(const ValueOptions& options);

// Each method throws kInvalidInput with the reason, but not the value or its position. Not thread-safe.
class FieldParser {
 public:
  explicit FieldParser(const ValueOptions& options)
      : options_(options), date_parser_(options), local_time_converter_(options) {}

  // Writes the words of `text`, `stride` apart. Accepts only what `type` holds exactly.
  void parse_field(ColumnType type, std::string_view text, Word* words, size_t stride);
  // Throws if `type`, which was inferred from the first rows, would not keep `text` as it is written.
  void check_inferred_type(ColumnType type, std::string_view text) const;
  // Accepts spellings of a whole number such as 1810.0 and 1.5E7.
  Word parse_unsigned(TypeKind kind, std::string_view text) const;
  // Likewise for a u64, but returns nothing if `text` is no such number.
  std::optional<Word> try_parse_whole_number(std::string_view text) const;
  // Returns Unix milliseconds. Unless the options give or infer its unit, a number must be milliseconds beyond doubt.
  // `default_unit` applies if the options have no time_unit.
  ParsedTime parse_time(std::string_view text, std::optional<TimeUnit> default_unit = std::nullopt);
  // Returns whole milliseconds, or 0 for a negative duration.
  int64_t parse_duration(std::string_view text, TimeUnit unit) const;

 private:
  Word parse_integer(ColumnType type, std::string_view text) const;

  const ValueOptions& options_;
  DateParser date_parser_;
  LocalTimeConverter local_time_converter_;
};

// Throws kInvalidInput stating the values of `type` and, if `text` shows it, the cause.
[[noreturn]] void reject_value(ColumnType type, std::string_view text);

}  // namespace tercet
