#include "client/export/roots.h"

#include <boost/algorithm/string/join.hpp>

#include "base/error.h"
#include "base/file_system_id.h"
#include "base/object_url.h"

namespace tercet {

ExportRoots::ExportRoots(std::vector<Path> roots) : roots_(std::move(roots)) {
  for (const Path& root : std::span(roots_).subspan(1))
    check_input(is_object_url(root), "export_prefixes: {} does not start with {}", root.native(), kObjectScheme);
  if (!is_object_url(roots_[0])) roots_[0] = std::filesystem::canonical(roots_[0]);
  std::ranges::sort(roots_, {}, &Path::native);
}

bool ExportRoots::has_bucket() const { return is_object_url(roots_.back()); }

uint64_t ExportRoots::read_root_file_system_id() const {
  return is_object_url(roots_[0]) ? 0 : read_file_system_id(roots_[0]);
}

const Path& ExportRoots::get_root(const Path& directory) const {
  const auto root = std::ranges::find_if(
      roots_, [&](const Path& path) { return (directory / "").native().starts_with((path / "").native()); });
  if (root != roots_.end() && !std::ranges::contains(directory, Path(".."))) return *root;
  throw_error(ErrorCode::kInvalidInput, "output directory {} is outside the export root {}", directory.native(),
              boost::join(std::vector<std::string>(roots_.begin(), roots_.end()), " and "));
}

void ExportRoots::confine_target(ExportTarget& target) const {
  Path directory = target.directory;
  if (directory.is_absolute()) {
    // The first call resolves no link after a missing component, but removes "missing/..".
    directory = std::filesystem::weakly_canonical(std::filesystem::weakly_canonical(directory));
    if (!directory.has_filename()) directory = directory.parent_path();
  }
  target.is_export_root = directory / "" == get_root(directory) / "";
  target.directory = directory;
}

}  // namespace tercet
