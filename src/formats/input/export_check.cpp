#include "formats/input/export_check.h"

#include <map>

#include "base/error.h"
#include "base/json.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

namespace filesystem = std::filesystem;

// Returns the manifest of the parts in `directory`, or an empty path. It is above the NAME=VALUE directories.
Path find_manifest(const Path& directory) {
  check_input(!filesystem::exists(directory / kIncompleteMarkerName),
              "{}: the export is being replaced, or its replacement was interrupted; repeat the export",
              directory.string());
  if (filesystem::exists(directory / kExportManifestName)) return directory / kExportManifestName;
  return directory.filename().native().contains('=') ? find_manifest(directory.parent_path()) : Path();
}

bool is_within(Path path, const std::set<Path>& directories) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (directories.contains(path) || directories.contains(path / "")) return true;
  }
  return false;
}

void check_manifest(const Path& manifest_path, std::set<Path> parts, const std::set<Path>& files,
                    const std::set<Path>& directories) {
  const Json manifest = parse_json(read_file(manifest_path), manifest_path.string());
  if (!manifest.contains("export_id") || !manifest.contains("parts")) return;
  const auto check_part = [&](bool is_valid, const Path& path, std::string_view problem) {
    check_input(is_valid, "{}: {} {}; to ingest the files anyway, remove that manifest", path.native(), problem,
                manifest_path.native());
  };
  // A machine's own directory has only that machine's parts.
  std::set<std::string> present_machines;
  std::map<std::string, Path> missing_paths;  // By machine.
  for (const Json& part : manifest["parts"]) {
    const Path path = manifest_path.parent_path() / part.at("file").get<std::string>();
    const std::string machine = part.value("machine", "");
    if (parts.erase(path) > 0) {
      check_part(part.at("size_bytes") == filesystem::file_size(path), path, "the size differs from size_bytes in");
      present_machines.insert(machine);
    } else if (is_within(path, directories) && !files.contains(path.native() + ".gz") &&
               !files.contains(path.native() + ".zst")) {
      missing_paths.try_emplace(machine, path);
    }
  }
  for (const Path& path : parts) check_part(false, path, "the part is not listed in");
  for (const auto& [machine, path] : missing_paths) {
    check_part(present_machines.size() == 1 && !present_machines.contains(machine), path,
               "the part is missing, but listed in");
  }
}

}  // namespace

void check_exported_parts(const std::set<Path>& files, const std::set<Path>& directories) {
  std::map<Path, std::set<Path>> parts_by_manifest;
  for (const Path& file : files) {
    if (is_part_name(file.filename()) || file.filename() == kIncompleteMarkerName)
      parts_by_manifest[find_manifest(file.parent_path())].insert(file);
  }
  for (auto& [manifest_path, parts] : parts_by_manifest) {
    if (!manifest_path.empty()) check_manifest(manifest_path, std::move(parts), files, directories);
  }
}

}  // namespace tercet
