#include "storage/file_location.h"

#include <sys/stat.h>

#include "base/error.h"
#include "base/write_pacing.h"

namespace tercet {

FileLocation get_file_location(const File& file) {
  struct stat status{};
  if (fstat(file.get_descriptor(), &status) != 0) return {};
  return {std::filesystem::absolute(file.get_path()), status.st_dev, status.st_ino, is_write_pacing_enabled()};
}

std::optional<File> try_open_location(const FileLocation& location) {
  struct stat status{};
  if (stat(location.path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_dev != location.device ||
      status.st_ino != location.inode) {
    return std::nullopt;
  }
  try {
    return File::open_for_reading(location.path);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace tercet
