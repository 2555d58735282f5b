#include "formats/input/field_parser.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <regex>

#include "base/error.h"
#include "formats/input/table.h"
#include "record/address.h"
#include "record/digit_scanner.h"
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
  const auto decimal = parse_scaled_number(text, 3 - 3 * static_cast<int>(unit), options.has_decimal_comma ? ',' : '.');
  return decimal && decimal->value == static_cast<int64_t>(decimal->value) ? decimal : std::nullopt;
}

// Throws if `value`, as milliseconds, is far less plausible than in another notation.
void check_unit_is_milliseconds(int64_t value) {
  struct Notation {
    double minimum, maximum;
    std::string_view name;
  };
  static constexpr auto kNotations = std::to_array<Notation>({{3e4, 6e4, "a spreadsheet's day number"},
                                                              {1.9e7, 2.1e7, "YYYYMMDD"},
                                                              {5e8, 4e9, "Unix seconds"},
                                                              {1.9e13, 2.1e13, "YYYYMMDDhhmmss"},
                                                              {5e14, 4e15, "Unix microseconds"},
                                                              {5e17, 4e18, "Unix nanoseconds"}});
  for (const auto& [minimum, maximum, name] : kNotations) {
    check_input(value < minimum || value >= maximum,
                "the time looks like {}, not Unix milliseconds; pass --time-unit s|ms|us|ns, or write ISO 8601", name);
  }
}

// A date and time in a notation other than ISO 8601.
struct DateSpelling {
  int year = -1;  // -1 if absent.
  int month = 0;
  int day = 0;
  bool is_order_ambiguous = false;  // `month` and `day` are in the order written.
  int hour = 0;
  std::string_view clock_suffix = ":00";  // What follows the hour.
};

// Removes a number or an English month name from `text`. Returns its digit count, which is 0 for a name, or -1.
int take_date_part(std::string_view& text, int& value) {
  static constexpr auto kMonths =
      std::to_array<std::string_view>({"january", "february", "march", "april", "may", "june", "july", "august",
                                       "september", "october", "november", "december"});
  const size_t digit_count = std::ranges::find_if_not(text, is_digit) - text.begin();
  if (digit_count > 0) {
    std::from_chars(text.begin(), text.end(), value);
    text.remove_prefix(digit_count);
    return digit_count <= 4 ? static_cast<int>(digit_count) : -1;
  }
  const std::string_view name(text.begin(),
                              std::ranges::find_if_not(text, [](uint8_t byte) { return std::isalpha(byte); }));
  const auto month = std::ranges::find_if(
      kMonths, [&](auto full_name) { return name.size() >= 3 && boost::istarts_with(full_name, name); });
  value = static_cast<int>(month - kMonths.begin()) + 1;
  text.remove_prefix(name.size());
  return month == kMonths.end() ? -1 : 0;
}

bool read_clock(std::string_view text, DateSpelling& date) {
  if (text.empty()) return true;
  if (take_date_part(text, date.hour) <= 0 || !text.starts_with(':')) return false;
  if (const bool is_afternoon = text.ends_with("PM") || text.ends_with("pm");
      is_afternoon || text.ends_with("AM") || text.ends_with("am")) {
    if (date.hour < 1 || date.hour > 12) return false;
    date.hour = date.hour % 12 + (is_afternoon ? 12 : 0);
    text = trim_spaces(text.substr(0, text.size() - 2));
  }
  date.clock_suffix = text;
  return true;
}

// Recognizes 2024/01/31, 31.01.2024, 01/02/2024, 31 Jan 2024, Jan 31, 2024 and Argus's 01/31.23:59:59.
std::optional<DateSpelling> parse_date_spelling(std::string_view text) {
  const auto skip_separators = [&](std::string_view separators) {
    const char separator = text.empty() ? '\0' : text[0];
    text.remove_prefix(std::min(text.find_first_not_of(separators), text.size()));
    return separator;
  };
  std::array<int, 3> parts{};
  const int first_size = take_date_part(text, parts[0]);
  const char separator = skip_separators("/.-, ");
  const int second_size = take_date_part(text, parts[1]);
  skip_separators("/.-, ");
  if (first_size < 0 || second_size < 0 || text.empty()) return std::nullopt;
  DateSpelling date{.month = parts[0], .day = parts[1]};
  if (separator == '/' && first_size <= 2 && text.substr(0, 3).contains(':')) {
    return read_clock(text, date) ? std::optional(date) : std::nullopt;
  }
  const int third_size = take_date_part(text, parts[2]);
  if (first_size == 4 && third_size >= 1 && third_size <= 2) {
    date = {parts[0], parts[1], parts[2]};
  } else if (first_size <= 2 && third_size == 4 && first_size + second_size > 0) {
    date.year = parts[2];
    if (second_size == 0 || (first_size > 0 && separator == '.')) {
      std::swap(date.month, date.day);
    } else {
      date.is_order_ambiguous = first_size > 0;
    }
  } else {
    return std::nullopt;
  }
  skip_separators("T., ");
  return read_clock(text, date) ? std::optional(date) : std::nullopt;
}

std::optional<ParsedTime> convert_date_spelling(const DateSpelling& date) {
  if (std::max({date.month, date.day, date.hour}) > 99 || date.clock_suffix.size() > 40) return std::nullopt;
  std::array<char, 64> text{};
  char* end = text.data();
  const auto append_digits = [&](int value, char prefix) {
    if (prefix != 0) *end++ = prefix;
    *end++ = static_cast<char>('0' + value / 10);
    *end++ = static_cast<char>('0' + value % 10);
  };
  append_digits(date.year / 100, 0);
  append_digits(date.year % 100, 0);
  append_digits(date.month, '-');
  append_digits(date.day, '-');
  append_digits(date.hour, 'T');
  return parse_iso_time({text.data(), std::ranges::copy(date.clock_suffix, end).out});
}

}  // namespace

TypeKind classify_text(std::string_view text) {
  text = trim_spaces(text);
  Word word = 0;
  if (try_parse_value({kF64}, text, &word) && std::ranges::any_of(text, is_digit)) {
    if (text.size() > 1 && text[0] == '0' && is_digit(text[1])) return kString;  // A code such as 007.
    if (text.find_first_of(".eE") != text.npos) return kF64;
    return try_parse_value({kU64}, text, &word) ? kU64 : try_parse_value({kI64}, text, &word) ? kI64 : kString;
  }
  if (parse_ip_address(text)) return kIp;
  return parse_iso_time(text) || parse_date_spelling(text) ? kTimestamp : kString;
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
  } else if (type.kind <= kTimestamp && has_number_separators(text)) {
    cause = "; remove thousands separators, or pass --decimal-comma";
  } else if (type.kind <= kF64 && std::isalpha(static_cast<uint8_t>(text[0]))) {
    cause = "; text needs a string column";
  } else if (type.kind == kString && text.size() > type.length) {
    cause = std::format("; the value has {} bytes, so it needs a --schema with a longer string", text.size());
  } else if (type.kind == kString) {
    cause = "; convert the file to UTF-8, for example with iconv";
  }
  throw_error(ErrorCode::kInvalidInput, "expected {}, which is {}{}", format_column_type(type),
              describe_type_values(type), cause);
}

void validate_value_options(const ValueOptions& options) { const FieldParser parser(options); }

FieldParser::FieldParser(const ValueOptions& options) : options_(options) {
  if (options.timezone.empty()) return;
  if (const auto time = parse_iso_time("1970-01-01T00:00 " + options.timezone); time && time->has_offset) {
    period_.offset = std::chrono::seconds(-time->milliseconds / 1000);
    return;
  }
  try {
    zone_ = std::chrono::locate_zone(options.timezone);
  } catch (const std::runtime_error&) {
    throw_error(ErrorCode::kInvalidInput,
                "unknown --timezone \"{}\"; use a name such as Europe/Paris or an offset such as +05:30",
                options.timezone);
  }
}

Word FieldParser::parse_integer(ColumnType type, std::string_view text) const {
  const auto decimal = parse_scaled_number(text, 0, options_.has_decimal_comma ? ',' : '.');
  Word word = 0;
  if (!decimal || decimal->is_truncated || !try_parse_value(type, std::format("{}", decimal->value), &word)) {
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

void FieldParser::parse_field(ColumnType type, std::string_view text, Word* words, size_t stride) {
  if (is_null(text)) reject_value(type, text);
  if (type.kind != kString) text = trim_spaces(text);
  if (type.kind == kTimestamp) {
    const ParsedTime time = parse_time(text, options_.time_unit, options_.date_order);
    check_input(!time.is_truncated,
                "a timestamp holds whole milliseconds; truncate the time, or store it as i64 or text");
    *words = encode_i64(time.milliseconds);
  } else if (type.kind == kF64 && options_.has_decimal_comma) {
    std::string swapped(text);
    std::ranges::transform(swapped, swapped.begin(), [](char character) {
      return character == ',' ? '.' : character == '.' ? ',' : character;
    });
    if (!try_parse_value(type, swapped, words)) reject_value(type, text);
  } else if (!try_parse_value(type, text, words, stride)) {
    if (type.kind > kI64) reject_value(type, text);
    *words = parse_integer(type, text);
  }
}

ParsedTime FieldParser::parse_time(std::string_view text, std::optional<TimeUnit> unit,
                                   std::optional<DateOrder> date_order) {
  std::optional<ParsedTime> time = parse_iso_time(text);
  if (!time) {
    if (const auto number = parse_milliseconds(text, unit.value_or(TimeUnit::kMilliseconds), options_)) {
      const auto milliseconds = static_cast<int64_t>(number->value);
      if (!unit) check_unit_is_milliseconds(milliseconds);
      check_input(number->exponent <= number->fraction_digit_count,
                  "the exponent form omits digits, so the time may be rounded; write it in full");
      return {milliseconds, true, number->is_truncated};
    }
    if (auto date = parse_date_spelling(text)) {
      check_input(date->year >= 0 || options_.year, "the date has no year; pass --year YYYY");
      check_input(!date->is_order_ambiguous || date_order,
                  "the order of day and month is ambiguous; pass --date-order dmy|mdy");
      if (date->year < 0) date->year = *options_.year;
      if (date->is_order_ambiguous && date_order == DateOrder::kDayFirst) std::swap(date->month, date->day);
      time = convert_date_spelling(*date);
    }
    if (!time) reject_value({kTimestamp}, text);
  }
  if (!time->has_offset) time->milliseconds = convert_local_time(time->milliseconds);
  return *time;
}

int64_t FieldParser::parse_duration(std::string_view text, TimeUnit unit) const {
  const auto decimal = parse_milliseconds(text, unit, options_);
  if (!decimal) reject_value({kF64}, text);
  return static_cast<int64_t>(decimal->value);
}

int64_t FieldParser::convert_local_time(int64_t local_milliseconds) {
  using namespace std::chrono;
  if (options_.timezone.empty()) return local_milliseconds;
  check_input(local_milliseconds > -(int64_t{1} << 49) && local_milliseconds < int64_t{1} << 49,
              "the year is out of range for --timezone");
  const auto time = floor<seconds>(Duration(local_milliseconds));
  // More than two days from either end of a period, no other period contains the local time.
  if (zone_ != nullptr && (sys_seconds(time - days(2)) < period_.begin || sys_seconds(time + days(2)) >= period_.end)) {
    const local_info info = zone_->get_info(local_seconds(time));
    check_input(info.result != local_info::nonexistent,
                "the time does not exist in {}, because the clocks moved forward", options_.timezone);
    const bool is_repeated = info.result == local_info::ambiguous;
    check_input(!is_repeated || options_.repeated_hour,
                "the time occurs twice in {}; pass --repeated-hour first|second", options_.timezone);
    period_ = is_repeated && options_.repeated_hour == choose::latest ? info.second : info.first;
  }
  return local_milliseconds - Duration(period_.offset).count();
}

}  // namespace tercet
