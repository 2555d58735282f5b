#include "formats/input/export_check.h"

#include <array>
#include <map>

#include "base/error.h"
#include "base/json.h"
#include "formats/export_layout.h"
#include "formats/input/byte_stream.h"
#include "formats/input/input_paths.h"

namespace tercet {
namespace {

// The user may have compressed a part.
constexpr std::array kPartExtensions = {"", ".gz", ".zst"};

// Returns the manifest of the parts in `directory`, or an empty path. It is above the NAME=VALUE directories.
Path find_manifest(const Path& directory) {
  if (is_input_present(directory / kIncompleteMarkerName)) throw_incomplete_export(directory);
  if (is_input_present(directory / kExportManifestName)) return directory / kExportManifestName;
  return directory.filename().native().contains('=') ? find_manifest(directory.parent_path()) : Path();
}

bool is_within(Path path, const std::set<Path>& directories) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (directories.contains(path) || directories.contains(path / "")) return true;
  }
  return false;
}

bool is_export_manifest(const Json& manifest) { return manifest.contains("export_id") && manifest.contains("parts"); }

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

uint64_t count_decompressed_bytes(const Path& path) {
  try {
    std::atomic<uint64_t> progress_bytes = 0;
    const auto stream = ByteStream::open_path(path, progress_bytes);
    std::string buffer(64 * kKiB, '\0');
    uint64_t size = 0;
    while (!stream->has_short_read()) size += stream->read_bytes(buffer.data(), buffer.size());
    return size;
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", path.native(), error.what());
  }
}

// Compares the input with one export, which has a directory and a manifest on each machine if it is machine-local.
class ExportCheck {
 public:
  // `paths` are the input's parts that belong to `manifest_path`.
  void add_directory(const Json& manifest, const Path& manifest_path, std::set<Path> paths,
                     const std::set<Path>& directories) {
    for (const Json& part : manifest["parts"]) {
      const std::string name = part.at("file");
      const Path path = manifest_path.parent_path() / name;
      if (is_within(path, directories)) required_parts_.try_emplace(name, manifest_path);
      if (paths.contains(path) && part.at("size_bytes") != open_input(path).get_size())
        throw_part_error(path, "the size differs from size_bytes in", manifest_path);
      if (part.contains("machine")) machines_[name] = part["machine"];
      size_t file_count = 0;
      for (const char* extension : kPartExtensions) {
        const Path file = path.native() + extension;
        if (paths.erase(file) == 0) continue;
        ++file_count;
        if (file != path && part.at("size_bytes") != count_decompressed_bytes(file))
          throw_part_error(file, "the decompressed size differs from size_bytes in", manifest_path);
      }
      if (file_count == 0) continue;
      check_input(file_count == 1, "{}: the input has {} copies of the part, compressed or not; omit all but one",
                  path.native(), file_count);
      const auto [entry, is_new] = present_parts_.try_emplace(name, path);
      // A machine that was down during a repair still has the parts that were moved.
      check_input(is_new || !machines_.contains(name), "{} and {} are the same part of one export; omit one of them",
                  entry->second.native(), path.native());
    }
    if (!paths.empty()) throw_part_error(*paths.begin(), "the part is not listed in", manifest_path);
  }

  void check_completeness() const {
    for (const auto& [name, manifest_path] : required_parts_) {
      if (present_parts_.contains(name)) continue;
      const Path path = manifest_path.parent_path() / name;
      if (!machines_.contains(name)) throw_part_error(path, "the part is missing, but listed in", manifest_path);
      throw_error(ErrorCode::kInvalidInput,
                  "{}: the part is missing, and {} locates it on machine {:?}; ingest every machine's directory in one "
                  "command, or name the part files to ingest only those",
                  path.native(), manifest_path.native(), machines_.at(name));
    }
  }

  bool is_machine_local() const { return !machines_.empty(); }

 private:
  [[noreturn]] static void throw_part_error(const Path& path, std::string_view problem, const Path& manifest_path) {
    throw_error(ErrorCode::kInvalidInput,
                "{}: {} {}; to ingest the files anyway, remove that manifest, and for CSV pass --remove-apostrophes",
                path.native(), problem, manifest_path.native());
  }

  // All three by the manifest's `file`.
  std::map<std::string, Path> required_parts_;  // The path of a manifest that lists the part.
  std::map<std::string, Path> present_parts_;
  std::map<std::string, std::string> machines_;
};

}  // namespace

bool is_export_manifest_file(const Path& path) {
  return is_export_manifest(Json::parse(read_input(path), nullptr, false));
}

std::map<Path, ExportedPart> read_exported_parts(const std::set<Path>& files, const std::set<Path>& directories) {
  std::map<Path, std::set<Path>> paths_by_manifest;
  for (const Path& file : files) {
    if (file.filename() == kExportManifestName) paths_by_manifest.try_emplace(file);
    if (file.filename().native().starts_with("part-"))
      paths_by_manifest[find_manifest(file.parent_path())].insert(file);
  }
  paths_by_manifest.erase(Path());
  std::map<Path, ExportedPart> parts;
  // Both by export ID and format.
  std::map<std::string, ExportCheck> checks;
  std::map<std::string, std::shared_ptr<const Schema>> schemas;
  for (const auto& [manifest_path, paths] : paths_by_manifest) {
    // Only beside a part is an unrecognized manifest a damaged one, and not that of another tool.
    if (std::ranges::none_of(paths, has_part_prefix, &Path::filename) && !is_export_manifest_file(manifest_path))
      continue;
    const Json manifest = parse_json(read_input(manifest_path), manifest_path.string());
    std::shared_ptr<const Schema> schema = parse_export_schema(manifest);
    if (is_export_manifest(manifest)) {
      const std::string key = format_json(manifest["export_id"]) + format_json(manifest.value("format", Json()));
      checks[key].add_directory(manifest, manifest_path, paths, directories);
      if (checks[key].is_machine_local()) schema = schemas.try_emplace(key, schema).first->second;
      for (const Json& part : manifest["parts"]) {
        if (!part.contains("partition")) continue;
        const std::string path = manifest_path.parent_path() / part["file"].get<std::string>();
        for (const char* extension : kPartExtensions) {
          if (paths.contains(path + extension)) parts[path + extension].partition = part["partition"];
        }
      }
    }
    for (const Path& path : paths) parts[path].schema = schema;
  }
  for (const auto& [key, check] : checks) check.check_completeness();
  return parts;
}

}  // namespace tercet
