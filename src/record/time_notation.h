#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/types.h"

namespace tercet {

// Returns the name of a notation, such as "Unix seconds", in which `value` is far more plausible than as milliseconds.
inline std::optional<std::string_view> find_other_time_notation(int64_t value) {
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
    if (value >= minimum && value < maximum) return name;
  }
  // These are also the milliseconds of 1976, so the month, day, hour and minute must be in range.
  if (value >= 190'000'000'000 && value < 210'000'000'000 && value / 1'000'000 % 100 >= 1 &&
      value / 1'000'000 % 100 <= 12 && value / 10'000 % 100 >= 1 && value / 10'000 % 100 <= 31 &&
      value / 100 % 100 < 24 && value % 100 < 60) {
    return "YYYYMMDDhhmm";
  }
  return std::nullopt;
}

// Likewise for the bound of an expiry or a filter. A record's time can have these values by chance, but a bound cannot.
inline std::optional<std::string_view> find_other_time_bound_notation(int64_t value) {
  const auto is_year = [](int64_t number) { return number >= 1900 && number < 2100; };
  const auto ends_with_month = [](int64_t number) { return number % 100 >= 1 && number % 100 <= 12; };
  if (is_year(value)) return "YYYY";
  if (is_year(value / 100) && ends_with_month(value)) return "YYYYMM";
  const auto is_date = [](int64_t month, int64_t day) { return month >= 1 && month <= 12 && day >= 1 && day <= 31; };
  if (value >= 100'000 && value < 1'000'000 && is_date(value / 100 % 100, value % 100)) return "YYMMDD";
  if (is_year(value % 10'000) && is_date(value / 10'000 % 100, value / 1'000'000)) return "DDMMYYYY";
  if (is_year(value % 10'000) && is_date(value / 1'000'000, value / 10'000 % 100)) return "MMDDYYYY";
  return find_other_time_notation(value);
}

}  // namespace tercet
