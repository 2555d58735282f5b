#include "formats/input/date_parser.h"

#include <algorithm>
#include <array>
#include <ctime>

#include "base/error.h"
#include "formats/input/table.h"
#include "record/digit_scanner.h"

namespace tercet {
namespace {

using enum DateOrder;

constexpr size_t kMaxTimeSize = 64;
constexpr int kBaseYear = 1900;  // Of std::tm.
constexpr int kMinYear = 1000;   // strptime also accepts a year of two digits, whose century is unknown.
constexpr std::string_view kClockSeparators = "T.,: ";

struct DateFormat {
  const char* pattern;  // For strptime.
  std::optional<DateOrder> order;
  bool is_conventional = false;  // The order applies unless --date-order names the other.
  bool has_year = true;
};

constexpr auto kDateFormats = std::to_array<DateFormat>({
    {"%Y/%m/%d"},
    {"%Y-%m-%d"},
    {"%Y.%m.%d"},
    {.pattern = "%d.%m.%Y", .order = kDayFirst, .is_conventional = true},
    {"%m.%d.%Y", kMonthFirst},
    {"%d/%m/%Y", kDayFirst},
    {"%m/%d/%Y", kMonthFirst},
    {"%d-%m-%Y", kDayFirst},
    {"%m-%d-%Y", kMonthFirst},
    {"%d %b %Y"},
    {"%d %b, %Y"},
    {"%d. %b %Y"},
    {"%d-%b-%Y"},
    {"%d/%b/%Y"},
    {"%b %d, %Y"},
    {"%b. %d, %Y"},
    {"%b %d %Y"},
    {"%b-%d-%Y"},
    {"%Y-%b-%d"},
    {"%Y %b %d"},
    {"%a, %d %b %Y"},
    {"%a, %b %d, %Y"},
    {.pattern = "%d/%m", .order = kDayFirst, .has_year = false},
    {.pattern = "%m/%d", .order = kMonthFirst, .has_year = false},
});

// Parses what follows a date: nothing, or a 12- or 24-hour time. Returns it as a time on 1970-01-01.
std::optional<ParsedTime> parse_clock(std::string_view text) {
  if (text.empty()) return ParsedTime{};
  const size_t start = text.find_first_not_of(kClockSeparators);
  if (start == 0 || start == text.npos) return std::nullopt;
  text.remove_prefix(start);
  const size_t hour_size = text.find(':');
  if (hour_size < 1 || hour_size > 2 || !is_digit(text[0]) || !is_digit(text[hour_size - 1])) return std::nullopt;
  int hour = (hour_size == 2 ? 10 * (text[0] - '0') : 0) + text[hour_size - 1] - '0';
  text.remove_prefix(hour_size);
  if (const bool is_afternoon = text.ends_with("PM") || text.ends_with("pm");
      is_afternoon || text.ends_with("AM") || text.ends_with("am")) {
    if (hour < 1 || hour > 12) return std::nullopt;
    hour = hour % 12 + (is_afternoon ? 12 : 0);
    text = trim_spaces(text.substr(0, text.size() - 2));
  }
  constexpr std::string_view kEpochDate = "1970-01-01T";
  std::array<char, kEpochDate.size() + 2 + kMaxTimeSize> iso_text{};
  char* end = std::ranges::copy(kEpochDate, iso_text.data()).out;
  *end++ = static_cast<char>('0' + hour / 10);
  *end++ = static_cast<char>('0' + hour % 10);
  return parse_iso_time({iso_text.data(), end + text.copy(end, kMaxTimeSize)});
}

struct DateMatch {
  const DateFormat* format = nullptr;
  std::tm date{};
  size_t size = 0;  // Of the date's text.
};

// Returns the first format that reads `text` and does not contradict `order`.
std::optional<DateMatch> match_date(std::string_view text, std::optional<DateOrder> order) {
  if (text.empty() || text.size() > kMaxTimeSize) return std::nullopt;
  const std::string terminated_text(text);
  for (const DateFormat& format : kDateFormats) {
    if (order && format.order && order != format.order) continue;
    DateMatch match{&format};
    const char* end = ::strptime(terminated_text.c_str(), format.pattern, &match.date);
    if (end == nullptr) continue;
    match.size = end - terminated_text.c_str();
    const bool is_complete = format.has_year ? match.date.tm_year + kBaseYear >= kMinYear : match.size < text.size();
    if (is_complete && parse_clock(text.substr(match.size))) return match;
  }
  return std::nullopt;
}

}  // namespace

bool is_spelled_time(std::string_view text) {
  constexpr int kMinDigitCount = 5;
  return std::ranges::count_if(text, is_digit) >= kMinDigitCount && match_date(text, std::nullopt);
}

std::optional<ParsedTime> DateParser::parse_time(std::string_view text) {
  if (text.size() > kMaxTimeSize) return std::nullopt;
  const bool has_last_date = !last_date_text_.empty() && text.starts_with(last_date_text_);
  std::optional<ParsedTime> time = has_last_date ? parse_clock(text.substr(last_date_text_.size())) : std::nullopt;
  if (!time) {
    std::optional<DateOrder> order = options_.date_order;
    auto match = match_date(text, order);
    if (match && !match->format->has_year && !order && options_.has_argus_dates)
      match = match_date(text, order = kMonthFirst);
    if (!match) return std::nullopt;
    const auto& [format, date, size] = *match;
    const std::optional<int> year = format->has_year ? date.tm_year + kBaseYear : options_.year;
    if (!year) throw_error(ErrorCode::kInvalidInput, "the date has no year; pass --year YYYY");
    if (format->order && !format->is_conventional && !order) {
      check_input(!std::string_view(format->pattern).contains('.'),
                  "a date with points has its day first, unless you pass --date-order mdy");
      const auto other_match = match_date(text, kMonthFirst);
      check_input(!other_match || other_match->date.tm_mon == date.tm_mon,
                  "the order of day and month is ambiguous; pass --date-order dmy|mdy");
    }
    const std::chrono::year_month_day day = std::chrono::year(*year) / (date.tm_mon + 1) / date.tm_mday;
    if (!day.ok()) return std::nullopt;
    last_date_text_ = text.substr(0, size);
    last_date_milliseconds_ = Duration(std::chrono::sys_days(day).time_since_epoch()).count();
    time = parse_clock(text.substr(size));
  }
  if (time) time->milliseconds += last_date_milliseconds_;
  return time;
}

}  // namespace tercet
