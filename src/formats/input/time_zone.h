#pragma once

#include "formats/input/options.h"

namespace tercet {

// Returns true if times without an offset need no conversion under `options`.
bool reads_times_as_utc(const ValueOptions& options);

// Converts times without an offset to UTC, by the rules of the host's time zone database. Not thread-safe.
class LocalTimeConverter {
 public:
  // Throws kInvalidInput for an unknown time zone.
  explicit LocalTimeConverter(const ValueOptions& options);

  // Throws kInvalidInput if the time's zone is unknown, or if the time does not occur exactly once in it.
  int64_t convert_time(int64_t local_milliseconds);

 private:
  const ValueOptions& options_;
  bool is_utc_;
  const std::chrono::time_zone* zone_ = nullptr;
  std::chrono::sys_info period_{};  // The zone's offset, and the latest period in which it applied.
};

}  // namespace tercet
