#include "record/timestamp.h"

#include <boost/algorithm/string/predicate.hpp>

#include <array>
#include <utility>
#include "base/error.h"
#include "base/number.h"

#include "base/format.h"
#include "record/time_of_day.h"

namespace tercet {
namespace {

constexpr int64_t kMillisecondsPerDay = 86'400'000;
// The calendar repeats every era of 400 years, which extends std::chrono beyond its 16-bit years.
constexpr int64_t kYearsPerEra = 400;
constexpr int64_t kDaysPerEra = 146'097;

class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text) {}

  bool skip_text(std::string_view prefix) {
    if (!text_.starts_with(prefix)) return false;
    text_.remove_prefix(prefix.size());
    return true;
  }
  void require_text(std::string_view prefix) { is_valid_ &= skip_text(prefix); }
  // Returns 1, -1, or 0 if there is no sign.
  int read_sign() { return skip_text("+") ? 1 : skip_text("-") ? -1 : 0; }
  bool has_digit() const { return !text_.empty() && text_[0] >= '0' && text_[0] <= '9'; }

  int read_number(int digit_count, int maximum) {
    int value = 0;
    for (; digit_count > 0 && has_digit(); --digit_count) {
      value = value * 10 + (text_[0] - '0');
      text_.remove_prefix(1);
    }
    is_valid_ &= digit_count == 0 && value <= maximum;
    return value;
  }

  bool is_complete() const { return is_valid_ && text_.empty(); }

 private:
  std::string_view text_;
  bool is_valid_ = true;
};

// Returns the milliseconds since midnight, less any offset.
int64_t read_time_of_day(TimeScanner& scanner, ParsedTime& time) {
  int64_t minutes = scanner.read_number(2, 23) * 60;
  scanner.require_text(":");
  minutes += scanner.read_number(2, 59);
  int64_t milliseconds = 0;
  if (scanner.skip_text(":")) {
    milliseconds = scanner.read_number(2, 59) * 1000;
    if (scanner.skip_text(".") || scanner.skip_text(",")) {
      milliseconds += scanner.read_number(1, 9) * 100;
      for (int scale = 10; scanner.has_digit(); scale /= 10) {
        const int digit = scanner.read_number(1, 9);
        milliseconds += digit * scale;
        time.is_truncated |= scale == 0 && digit != 0;
      }
    }
  }
  scanner.skip_text(" ");
  time.has_offset =
      scanner.skip_text("Z") || scanner.skip_text("z") || scanner.skip_text("UTC") || scanner.skip_text("GMT");
  if (const int sign = time.has_offset ? 0 : scanner.read_sign(); sign != 0) {
    time.has_offset = true;
    minutes -= sign * 60 * scanner.read_number(2, 23);
    if (scanner.skip_text(":") || scanner.has_digit()) minutes -= sign * scanner.read_number(2, 59);
  }
  return minutes * 60'000 + milliseconds;
}

}  // namespace

std::optional<ParsedTime> parse_iso_time(std::string_view text) {
  TimeScanner scanner(text);
  const int year_sign = scanner.read_sign();
  int64_t year = scanner.read_number(4, 9999);
  while (year_sign != 0 && scanner.has_digit() && year < 1'000'000'000) year = year * 10 + scanner.read_number(1, 9);
  if (year_sign < 0) year = -year;
  scanner.require_text("-");
  const std::chrono::month month(scanner.read_number(2, 12));
  scanner.require_text("-");
  const auto date = std::chrono::year(year % kYearsPerEra) / month / scanner.read_number(2, 31);
  ParsedTime time;
  const bool has_time = scanner.skip_text("T") || scanner.skip_text(" ") || scanner.skip_text("t");
  const int64_t time_of_day = has_time ? read_time_of_day(scanner, time) : 0;
  if (!scanner.is_complete() || !date.ok()) return std::nullopt;
  const int64_t days = std::chrono::sys_days(date).time_since_epoch().count() + year / kYearsPerEra * kDaysPerEra;
  const Int128 milliseconds = Int128{days} * kMillisecondsPerDay + time_of_day;
  time.milliseconds = static_cast<int64_t>(milliseconds);
  return time.milliseconds == milliseconds ? std::optional(time) : std::nullopt;
}

char* write_iso_time(int64_t milliseconds, char* output) {
  const auto [days, time_of_day] = split_unix_time(milliseconds);
  const std::chrono::year_month_day date(std::chrono::sys_days(std::chrono::days(days % kDaysPerEra)));
  const int64_t year = static_cast<int>(date.year()) + days / kDaysPerEra * kYearsPerEra;
  if (year >= 0 && year <= 9999) {
    write_two_digits(output, year / 100);
    write_two_digits(output + 2, year % 100);
    output += 4;
  } else {
    output = std::format_to(output, "{:+07}", year);
  }
  output[0] = output[3] = '-';
  write_two_digits(output + 1, static_cast<unsigned>(date.month()));
  write_two_digits(output + 4, static_cast<unsigned>(date.day()));
  write_time_of_day(time_of_day, output + 6);
  return output + 6 + kTimeOfDaySize;
}

std::optional<Duration> try_parse_time_span(std::string_view text) {
  for (const auto& [unit, duration] : {std::pair<char, Duration>{'s', 1s}, {'m', 1min}, {'h', 1h}, {'d', 24h}}) {
    if (!text.ends_with(unit)) continue;
    if (const auto count = try_parse_number<uint32_t>(text.substr(0, text.size() - 1))) return *count * duration;
  }
  return std::nullopt;
}

std::optional<int64_t> parse_relative_time(std::string_view text, int64_t now_unix_ms) {
  const int64_t today_unix_ms = Duration(std::chrono::floor<std::chrono::days>(Duration(now_unix_ms))).count();
  for (const auto& [name, time] :
       {std::pair<std::string_view, int64_t>{"now", now_unix_ms}, {"today", today_unix_ms}}) {
    if (!boost::istarts_with(text, name)) continue;
    const std::string_view offset = text.substr(name.size());
    if (offset.empty()) return time;
    const std::optional<Duration> span = try_parse_time_span(offset.substr(1));
    if (span && offset[0] == '+') return time + span->count();
    if (span && offset[0] == '-') return time - span->count();
    throw_error(ErrorCode::kInvalidInput,
                "the offset of the time {:.80?} must be + or -, an integer and the unit s, m, h or d, as in {}-15m",
                text, name);
  }
  return std::nullopt;
}

}  // namespace tercet
