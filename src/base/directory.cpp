#include "base/directory.h"

namespace tercet {

bool create_directories_durably(const Path& directory) {
  if (std::filesystem::is_directory(directory)) return false;
  const Path parent_directory = std::filesystem::absolute(directory).parent_path();
  create_directories_durably(parent_directory);
  const bool is_created = std::filesystem::create_directory(directory);
  try {
    sync_directory(parent_directory);
  } catch (...) {
    // The next call would take the name for durable.
    if (std::error_code error; is_created) std::filesystem::remove(directory, error);
    throw;
  }
  return true;
}

}  // namespace tercet
