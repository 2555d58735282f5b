#include "formats/input/time_zone.h"

#include <cstdlib>
#include <ctime>

#include "base/error.h"
#include "record/timestamp.h"

// libstdc++ calls this hook to locate tzdata.zi. Its own definition names a directory beside the library, which a
// package does not have, so the rules would stay those of the day on which the library was built.
namespace __gnu_cxx {                  // NOLINT(bugprone-reserved-identifier, readability-identifier-naming)
const char* zoneinfo_dir_override() {  // NOLINT(misc-use-internal-linkage)
  const char* directory = std::getenv("TZDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/usr/share/zoneinfo";
}
}  // namespace __gnu_cxx

namespace tercet {
namespace {

bool is_host_zone_utc() {
  static const bool kIsUtc = [] {
    ::tzset();
    return ::timezone == 0 && ::daylight == 0;
  }();
  return kIsUtc;
}

}  // namespace

bool reads_times_as_utc(const ValueOptions& options) {
  return options.timezone.empty() ? is_host_zone_utc() : options.timezone == "UTC";
}

LocalTimeConverter::LocalTimeConverter(const ValueOptions& options)
    : options_(options), is_utc_(reads_times_as_utc(options)) {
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

int64_t LocalTimeConverter::convert_time(int64_t local_milliseconds) {
  using namespace std::chrono;
  if (is_utc_) return local_milliseconds;
  check_input(!options_.timezone.empty(),
              "the time has no offset, and this machine's time zone is not UTC; pass --timezone with the zone in which "
              "it was written, such as Europe/Paris or UTC");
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
