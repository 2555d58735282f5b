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

std::shared_ptr<const Schema> parse_export_schema(const Json& manifest) {
  if (!manifest.contains("schema") || !manifest["schema"].contains("columns")) return nullptr;
  Json schema = manifest["schema"];
  // No dataset can hold the decimal type of a sum.
  for (Json& column : schema["columns"]) {
    if (column.contains("type") && column["type"] == format_column_type({TypeKind::kDecimal128}))
      column["type"] = "u64";
  }
  return std::make_shared<Schema>(parse_schema(schema));
}

void check_manifest(const Json& manifest, const Path& manifest_path, std::set<Path> parts, const std::set<Path>& files,
                    const std::set<Path>& directories) {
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
    if (present_machines.empty() && !machine.empty()) continue;
    check_part(present_machines.size() == 1 && !present_machines.contains(machine), path,
               "the part is missing, but listed in");
  }
}

}  // namespace

std::map<Path, ExportedPart> read_exported_parts(const std::set<Path>& files, const std::set<Path>& directories) {
  std::map<Path, std::set<Path>> paths_by_manifest;
  for (const Path& file : files) {
    if (file.filename() == kExportManifestName) paths_by_manifest.try_emplace(file);
    if (file.filename().native().starts_with("part-"))
      paths_by_manifest[find_manifest(file.parent_path())].insert(file);
  }
  paths_by_manifest.erase(Path());
  std::map<Path, ExportedPart> parts;
  for (auto& [manifest_path, paths] : paths_by_manifest) {
    const Json manifest = parse_json(read_file(manifest_path), manifest_path.string());
    const std::shared_ptr<const Schema> schema = parse_export_schema(manifest);
    for (const Path& path : paths) parts[path].schema = schema;
    if (!manifest.contains("export_id") || !manifest.contains("parts")) continue;
    std::erase_if(paths, [](const Path& path) { return !is_part_name(path.filename()); });  // The user compressed them.
    check_manifest(manifest, manifest_path, std::move(paths), files, directories);
    for (const Json& part : manifest["parts"]) {
      if (!part.contains("partition")) continue;
      const std::string path = manifest_path.parent_path() / part["file"].get<std::string>();
      for (const char* extension : {"", ".gz", ".zst"}) {
        if (parts.contains(path + extension)) parts[path + extension].partition = part["partition"];
      }
    }
  }
  return parts;
}

}  // namespace tercet
