#include "base/hard_links.h"

#include <vector>

namespace tercet {

void break_hard_links(const Path& path) {
  namespace fs = std::filesystem;
  if (fs::is_directory(path)) {
    const fs::directory_iterator entries(path, fs::directory_options::skip_permission_denied);
    for (const Path& child : std::vector<Path>(entries, {})) break_hard_links(child);
    return;
  }
  if (!fs::is_regular_file(path) || fs::hard_link_count(path) == 1) return;
  const Path target_path = fs::canonical(path);
  const Path temporary_path = Path(target_path).concat(".copy.tmp");
  fs::remove(temporary_path);
  try {
    fs::copy_file(target_path, temporary_path);
    File::open_for_reading(temporary_path).sync_data();
  } catch (const std::exception&) {
    fs::remove(temporary_path);
    throw;
  }
  fs::rename(temporary_path, target_path);
  sync_directory(target_path.parent_path());
}

}  // namespace tercet
