#include "formats/input/field_parser.h"

#include <algorithm>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "base/text_encoding.h"
#include "formats/input/table.h"
#include "record/address.h"
#include "record/digit_scanner.h"
#include "record/literal.h"
#include "record/time_notation.h"
#include "record/value.h"

namespace tercet {
namespace {

using enum TypeKind;

struct ScaledNumber {
  Int128 value = 0;  // Truncated toward zero.
  bool is_truncated = false;
  int digit_count = 0;
  int fraction_digit_count = 0;
  int exponent = 0;
};

// Returns the exact value of `text` times 10 to the power of `scale`.
std::optional<ScaledNumber> parse_scaled_number(std::string_view text, int scale, char decimal_point) {
  constexpr int kMaxDigitCount = 36;
  ScaledNumber decimal;
  const bool is_negative = text.starts_with('-');
  const char* cursor = text.begin() + (is_negative || text.starts_with('+') ? 1 : 0);
  for (bool has_point = false; cursor != text.end() && *cursor != 'e' && *cursor != 'E'; ++cursor) {
    if (*cursor == decimal_point && !std::exchange(has_point, true)) continue;
    if (!is_digit(*cursor) || ++decimal.digit_count > kMaxDigitCount) return std::nullopt;
    decimal.value = decimal.value * 10 + (*cursor - '0');
    decimal.fraction_digit_count += has_point ? 1 : 0;
  }
  if (decimal.digit_count == 0) return std::nullopt;
  if (cursor != text.end()) {
    Word word = 0;
    if (!try_parse_value({kI32}, {cursor + 1, text.end()}, &word)) return std::nullopt;
    decimal.exponent = std::clamp(decode_i32(word), -100, 100);
  }
  int shift = scale + decimal.exponent - decimal.fraction_digit_count;
  if (decimal.digit_count + shift > kMaxDigitCount) return std::nullopt;
  for (; shift > 0; --shift) decimal.value *= 10;
  Int128 divisor = 1;
  for (shift = std::max(shift, -kMaxDigitCount); shift < 0; ++shift) divisor *= 10;
  if (divisor > 1) decimal.is_truncated = decimal.value % divisor != 0, decimal.value /= divisor;
  if (is_negative) decimal.value = -decimal.value;
  return decimal;
}

std::optional<ScaledNumber> parse_milliseconds(std::string_view text, TimeUnit unit, const ValueOptions& options) {
  return parse_scaled_number(text, 3 - 3 * static_cast<int>(unit), options.has_decimal_comma ? ',' : '.');
}

// Throws if `value`, as milliseconds, is far less plausible than in another notation.
void check_unit_is_milliseconds(int64_t value) {
  const auto notation = find_other_time_notation(value);
  check_input(!notation,
              "the time looks like {}, not Unix milliseconds; pass --time-unit s|ms|us|ns, or write ISO 8601",
              notation.value_or(""));
}

// Parses a Unix time in the largest unit that puts it before the year 5138, which is the right unit from 1973 on.
std::optional<ScaledNumber> parse_recent_time(std::string_view text, const ValueOptions& options) {
  constexpr Int128 kMaxMilliseconds = 100'000'000'000'000;
  constexpr int64_t kMinMilliseconds = 100'000'000'000;
  auto number = parse_milliseconds(text, TimeUnit::kSeconds, options);
  if (!number || (number->value >= kMinMilliseconds && number->value < kMaxMilliseconds)) return number;
  const std::string_view notation =
      find_other_time_notation(static_cast<int64_t>(number->value / 1000)).value_or("Unix");
  check_input(notation.starts_with("Unix"),
              "the time looks like {}, not a Unix time; write ISO 8601, or pass --time-unit s|ms|us|ns", notation);
  for (const TimeUnit unit : {TimeUnit::kMilliseconds, TimeUnit::kMicroseconds, TimeUnit::kNanoseconds}) {
    if (number && number->value >= kMaxMilliseconds) number = parse_milliseconds(text, unit, options);
  }
  return number;
}

bool is_long_integer(std::string_view text) {
  return text.size() > std::numeric_limits<double>::digits10 && text.find_first_not_of("+-0123456789") == text.npos;
}

// Returns true if `text` is within 0.6 units in its last digit of `value`. Printers such as pandas' to_json and Grisu2
// can round a near tie either way.
bool is_printed_double(std::string_view text, double value) {
  if (!is_rounded(text, value)) return true;
  const Decimal decimal = parse_decimal(text).value_or(Decimal{});
  const auto scale = static_cast<int>(1 - decimal.exponent);
  const auto written = parse_scaled_number(text, scale, '.');
  const auto printed = parse_scaled_number(format_text("{:.{}e}", value, decimal.digits.size()), scale, '.');
  return written && printed && !written->is_truncated && written->value - printed->value <= 6 &&
         printed->value - written->value <= 6;
}

std::string normalize_decimal_point(std::string_view text, const ValueOptions& options) {
  const auto swap_marks = [](char character) { return character == ',' ? '.' : character == '.' ? ',' : character; };
  return options.has_decimal_comma ? std::string(std::from_range, text | std::views::transform(swap_marks))
                                   : std::string(text);
}

}  // namespace

bool has_leading_zero(std::string_view text) {
  if (text.starts_with(' ')) text = trim_spaces(text);
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  return text.size() > 1 && text[0] == '0' && is_digit(text[1]);
}

TypeKind classify_text(std::string_view text) {
  text = trim_spaces(text);
  Word word = 0;
  if (try_parse_value({kF64}, text, &word) && std::ranges::any_of(text, is_digit)) {
    if (has_leading_zero(text)) return kString;  // A code such as 007.
    if (text.find_first_of(".eE") != text.npos) return kF64;
    return try_parse_value({kU64}, text, &word) ? kU64 : try_parse_value({kI64}, text, &word) ? kI64 : kString;
  }
  if (parse_ip_address(text)) return kIp;
  return parse_iso_time(text) || is_spelled_time(text) ? kTimestamp : kString;
}

bool has_number_separators(std::string_view text) {
  // Three groups after points and no comma can be an IPv4 address.
  static const std::regex kPattern(
      "-?(\\d+,\\d+|\\d{1,3}((,|\u00a0|\u202f)\\d{3})+([.,]\\d+)?|"
      "\\d{1,3}((\\.\\d{3})+,\\d+|(\\.\\d{3}){2}|(\\.\\d{3}){4,}))");
  return text.size() <= 40 && std::regex_match(text.begin(), text.end(), kPattern);
}

void reject_value(ColumnType type, std::string_view text) {
  std::string cause;
  if (is_null(text) || trim_spaces(text).empty()) {
    cause = "; Tercet has no nulls";
  } else if (!get_encoding_advice(text).empty()) {
    cause = get_encoding_advice(text);
  } else if (type.kind <= kTimestamp && has_number_separators(text)) {
    cause = "; remove thousands separators, or pass --decimal-comma";
  } else if (type.kind <= kF64 && std::isalpha(static_cast<uint8_t>(text[0]))) {
    cause = "; text needs a string column";
  } else if (type.kind == kString && text.size() > type.length) {
    cause = format_text("; the value has {} bytes, so it needs a --schema with a longer string", text.size());
  }
  throw_error(ErrorCode::kInvalidInput, "expected {}, which is {}{}", format_column_type(type),
              describe_type_values(type), cause);
}

void validate_value_options(const ValueOptions& options) { const FieldParser parser(options); }

Word FieldParser::parse_integer(ColumnType type, std::string_view text) const {
  const auto decimal = parse_scaled_number(text, 0, options_.has_decimal_comma ? ',' : '.');
  Word word = 0;
  if (!decimal || decimal->is_truncated || !try_parse_value(type, format_text("{}", decimal->value), &word)) {
    reject_value(type, text);
  }
  check_input(
      decimal->fraction_digit_count != 3 || decimal->digit_count > 6 || decimal->exponent != 0 || decimal->value == 0,
      "the number may have a thousands separator; write it with digits only");
  // Spreadsheets show numbers of 12 or more digits in this form, rounded.
  constexpr Int128 kRoundedMagnitude = 100'000'000'000;
  check_input(decimal->exponent <= decimal->fraction_digit_count ||
                  (decimal->value < kRoundedMagnitude && decimal->value > -kRoundedMagnitude),
              "the exponent form omits digits, so the number may be rounded; write it in full");
  return word;
}

Word FieldParser::parse_unsigned(TypeKind kind, std::string_view text) const {
  Word word = 0;
  return try_parse_value({kind}, text, &word) ? word : parse_integer({kind}, text);
}

std::optional<Word> FieldParser::try_parse_whole_number(std::string_view text) const {
  const auto decimal = parse_scaled_number(text, 0, options_.has_decimal_comma ? ',' : '.');
  if (!decimal || decimal->is_truncated || decimal->value < 0 || decimal->value > UINT64_MAX) return std::nullopt;
  return parse_integer({kU64}, text);
}

void FieldParser::parse_field(ColumnType type, std::string_view text, Word* words, size_t stride) {
  if (is_null(text)) reject_value(type, text);
  if (type.kind != kString) text = trim_spaces(text);
  if (type.kind == kTimestamp) {
    const ParsedTime time = parse_time(text);
    check_input(!time.is_truncated,
                "a timestamp holds whole milliseconds; truncate the time, or store it as i64 or text");
    *words = encode_i64(time.milliseconds);
  } else if (type.kind == kF64) {
    const std::string normalized = options_.has_decimal_comma ? normalize_decimal_point(text, options_) : "";
    if (!try_parse_value(type, options_.has_decimal_comma ? normalized : text, words)) reject_value(type, text);
    check_input(!is_long_integer(text) || !is_rounded(text, decode_f64(*words)),
                "f64 would round this integer; it needs a u64 or i64 column");
  } else if (!try_parse_value(type, text, words, stride)) {
    if (type.kind > kI64) reject_value(type, text);
    *words = parse_integer(type, text);
  }
}

void FieldParser::check_inferred_type(ColumnType type, std::string_view text) const {
  if (type.kind > kF64) return;
  bool is_changed = has_leading_zero(text);
  if (type.kind == kF64 && text.size() > std::numeric_limits<double>::digits10) {
    const std::string number = normalize_decimal_point(trim_spaces(text), options_);
    Word word = 0;
    is_changed |= is_long_integer(number) ||
                  (try_parse_value(type, number, &word) && !is_printed_double(number, decode_f64(word)));
  }
  if (!is_changed) return;
  throw_error(ErrorCode::kInvalidInput,
              "the first rows gave this column the type {}, which would change the value; pass a --schema, with a "
              "string column to keep it as written{}",
              format_column_type(type), type.kind == kF64 ? ", or an f64 column to round a fraction" : "");
}

ParsedTime FieldParser::parse_time(std::string_view text, std::optional<TimeUnit> default_unit) {
  std::optional<ParsedTime> time = parse_iso_time(text);
  if (!time) {
    const std::optional<TimeUnit> unit = options_.time_unit ? options_.time_unit : default_unit;
    const auto number = options_.infers_time_unit && !unit
                            ? parse_recent_time(text, options_)
                            : parse_milliseconds(text, unit.value_or(TimeUnit::kMilliseconds), options_);
    if (number && number->value == static_cast<int64_t>(number->value)) {
      const auto milliseconds = static_cast<int64_t>(number->value);
      if (!unit && !options_.infers_time_unit) check_unit_is_milliseconds(milliseconds);
      check_input(number->exponent <= number->fraction_digit_count,
                  "the exponent form omits digits, so the time may be rounded; write it in full");
      return {.milliseconds = milliseconds, .has_offset = true, .is_truncated = number->is_truncated};
    }
    time = date_parser_.parse_time(text);
    if (!time) reject_value({kTimestamp}, text);
  }
  if (!time->has_offset) time->milliseconds = local_time_converter_.convert_time(time->milliseconds);
  return *time;
}

int64_t FieldParser::parse_duration(std::string_view text, TimeUnit unit) const {
  const auto decimal = parse_milliseconds(text, unit, options_);
  if (!decimal) reject_value({kF64}, text);
  // nfdump subtracts unsigned times, so a negative duration is close to 2^64 ms, rounded to a double.
  if (decimal->value > INT64_MAX && static_cast<double>(decimal->value) <= 0x1p64) return 0;
  return static_cast<int64_t>(std::clamp<Int128>(decimal->value, 0, INT64_MAX));
}

}  // namespace tercet
