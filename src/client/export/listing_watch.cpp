#include "client/export/listing_watch.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/export/entries.h"

namespace tercet {
namespace {

// `relatime` updates every access time that is over 24 hours old. So no directory was listed later than this long after
// its access time.
constexpr std::chrono::seconds kAccessTimeOffset = std::chrono::hours(48);

std::optional<Duration> read_directory_idle_time(const Path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) return std::nullopt;
  const auto access_time =
      std::chrono::seconds(status.st_atim.tv_sec) + std::chrono::nanoseconds(status.st_atim.tv_nsec);
  const auto idle_time = std::chrono::system_clock::now().time_since_epoch() - access_time - kAccessTimeOffset;
  return idle_time < 0s ? std::nullopt : std::optional(std::chrono::duration_cast<Duration>(idle_time));
}

bool try_backdate_access_time(const Path& directory) {
  timespec times[2] = {{}, {.tv_sec = 0, .tv_nsec = UTIME_OMIT}};
  clock_gettime(CLOCK_REALTIME, &times[0]);
  times[0].tv_sec -= kAccessTimeOffset.count();
  return read_directory_idle_time(directory) || utimensat(AT_FDCWD, directory.c_str(), times, 0) == 0;
}

std::vector<Path> list_partition_parents(const Path& directory) {
  std::set<Path> parents = {Path()};
  visit_entries(directory, read_level_names(directory), [&](const Path& path) {
    if (!path.has_filename()) parents.insert(path.parent_path().parent_path());
  });
  return {parents.begin(), parents.end()};
}

}  // namespace

void start_listing_watch(const Path& directory) {
  for (const Path& parent : list_partition_parents(directory)) try_backdate_access_time(directory / parent);
}

ListingWatch::ListingWatch(const Path& directory, const Path& probe_directory)
    : parents_(list_partition_parents(directory)) {
  // is_empty lists the directory as a reader does.
  has_access_times_ = try_backdate_access_time(probe_directory) && !std::filesystem::is_empty(probe_directory) &&
                      !read_directory_idle_time(probe_directory);
}

std::optional<Duration> ListingWatch::read_idle_time(const Path& directory) const {
  if (!has_access_times_) return std::nullopt;
  std::optional idle_time = Duration::max();
  for (const Path& parent : parents_) idle_time = std::min(idle_time, read_directory_idle_time(directory / parent));
  return idle_time;
}

}  // namespace tercet
