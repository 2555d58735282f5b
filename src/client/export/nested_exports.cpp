#include "client/export/nested_exports.h"

#include "base/error.h"
#include "base/object_url.h"
#include "client/export/entries.h"
#include "formats/export_layout.h"
#include "formats/objects/object_client.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

void append_manifest_paths(const Path& directory, const std::string& prefix, std::vector<Path>& paths) {
  std::vector<std::string> names;
  try {
    names = list_names(directory);
  } catch (const fs::filesystem_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::permission_denied) throw;
  }
  for (const std::string& name : names) {
    if (!name.starts_with(prefix) || is_part_name(name)) continue;
    if (name == kExportManifestName) paths.push_back(directory / name);
    if (std::error_code error; fs::is_directory(fs::symlink_status(directory / name, error)))
      append_manifest_paths(directory / name, "", paths);
  }
}

}  // namespace

std::vector<Path> list_nested_exports(const Path& directory, const std::string& prefix) {
  std::vector<Path> paths;
  if (is_object_url(directory)) {
    for (const ObjectInfo& object : get_object_client().list_objects(directory / prefix, SIZE_MAX)) {
      if (Path path = object.url; path.filename() == kExportManifestName) paths.push_back(std::move(path));
    }
  } else {
    append_manifest_paths(directory, prefix, paths);
  }
  std::erase(paths, directory / kExportManifestName);
  for (Path& path : paths) path = path.parent_path();
  return paths;
}

void check_partitions_have_no_export(const Path& directory, const Json& manifest) {
  const std::string level_name = get_level_name(get_first_file(manifest));
  if (level_name.empty()) return;
  if (const std::vector<Path> exports = list_nested_exports(directory, level_name); !exports.empty()) {
    throw_error(ErrorCode::kIo, "{} holds another export, among the partitions of {}; move or delete it",
                exports.front().native(), directory.native());
  }
}

}  // namespace tercet
