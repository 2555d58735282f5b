#pragma once

#include <array>
#include <cstring>

#include "base/types.h"

namespace tercet {

struct DayAndTime {
  int64_t day = 0;  // Since 1970-01-01.
  uint32_t milliseconds = 0;
};

constexpr DayAndTime split_unix_time(int64_t unix_ms) {
  constexpr int64_t kDayMilliseconds = Duration(24h).count();
  const int64_t borrow = unix_ms % kDayMilliseconds < 0 ? 1 : 0;
  return {unix_ms / kDayMilliseconds - borrow,
          static_cast<uint32_t>(unix_ms % kDayMilliseconds + borrow * kDayMilliseconds)};
}

inline void write_two_digits(char* output, uint32_t value) {
  static constexpr auto kDigitPairs = [] {
    std::array<std::array<char, 2>, 100> pairs{};
    for (size_t index = 0; index < pairs.size(); ++index)
      pairs[index] = {static_cast<char>('0' + index / 10), static_cast<char>('0' + index % 10)};
    return pairs;
  }();
  std::memcpy(output, &kDigitPairs[value], 2);
}

inline constexpr size_t kTimeOfDaySize = 14;

// Writes Thh:mm:ss.fffZ.
inline void write_time_of_day(uint32_t milliseconds, char* output) {
  std::string_view("T00:00:00.000Z").copy(output, kTimeOfDaySize);
  const uint32_t seconds = milliseconds / 1000;
  const uint32_t minutes = seconds / 60;
  const uint32_t fraction = milliseconds % 1000;
  write_two_digits(output + 1, minutes / 60);
  write_two_digits(output + 4, minutes % 60);
  write_two_digits(output + 7, seconds % 60);
  output[10] = static_cast<char>('0' + fraction / 100);
  write_two_digits(output + 11, fraction % 100);
}

}  // namespace tercet
