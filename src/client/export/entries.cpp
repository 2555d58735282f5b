#include "client/export/entries.h"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <ranges>
#include <regex>

#include "base/format.h"
#include "base/hash.h"
#include "client/export/store.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

bool is_part_or_hidden_name(const std::string& name) {
  return is_part_name(name.starts_with('_') && name.ends_with(".tmp") ? Path(name.substr(1)).stem().string() : name);
}

}  // namespace

std::string_view get_encoding_name(std::string_view format_name, bool has_text_addresses) {
  return has_text_addresses ? "parquet-text" : format_name;
}

std::string format_export_key(std::string_view export_id, std::string_view format_name) {
  return format_text("{:016x}", hash_bytes(view_bytes(format_text("{}.{}", export_id, format_name))));
}

Path get_staging_path(const Path& directory, std::string_view export_id, std::string_view format_name) {
  return directory / (std::string(kStagingPrefix) + format_export_key(export_id, format_name));
}

bool is_staging_name(const std::string& name) {
  static const std::regex pattern(std::string(kStagingPrefix) + "[0-9a-f]{16}");
  return std::regex_match(name, pattern);
}

bool is_staging_directory(const Path& path) {
  std::error_code error;
  return is_staging_name(path.filename()) && !fs::exists(path / kExportLockName, error) &&
         !fs::exists(path / kExportManifestName, error) &&
         !std::ranges::any_of(fs::directory_iterator(path, error), [](const fs::directory_entry& entry) {
           return is_staging_name(entry.path().filename());
         });
}

void remove_staging_tree(const Path& staging) {
  std::error_code error;
  for (int attempt = 0; attempt < 3 && (attempt == 0 || error); ++attempt) fs::remove_all(staging, error);
}

Path get_hidden_path(const Path& path) { return path.parent_path() / format_text("_{}.tmp", path.filename().native()); }

void hide_part_files(const Path& assembly) {
  for (const std::string& name : list_names(assembly)) {
    const Path path = assembly / name;
    if (is_part_name(name)) fs::rename(path, get_hidden_path(path));
    if (is_partition(path)) hide_part_files(path);
  }
}

Json read_manifest_in(const Path& directory) {
  if (!fs::is_regular_file(directory / kExportManifestName)) return nullptr;
  const Json manifest = Json::parse(read_file(directory / kExportManifestName), nullptr, false);
  return manifest.is_object() ? manifest : Json();
}

std::string get_manifest_string(const Json& manifest, const std::string& name) {
  return manifest.contains(name) && manifest[name].is_string() ? manifest[name].get<std::string>() : "";
}

int64_t get_manifest_generation(const Json& manifest) {
  int64_t generation = 0;
  // Version 0.2.0 wrote only the second, which is a lower bound of the first.
  for (const char* name : {"generation", "submit_unix_ms"}) {
    if (manifest.contains(name) && manifest[name].is_number_integer())
      generation = std::max(generation, manifest[name].get<int64_t>());
  }
  return generation;
}

int64_t get_publication_number(const Json& manifest) {
  const auto number = manifest.find(kPublicationNumberMember);
  return number != manifest.end() && number->is_number_integer() ? number->get<int64_t>() : 0;
}

bool has_machine_parts(const Json& manifest) {
  return manifest.contains("parts") &&
         std::ranges::any_of(manifest["parts"], [](const Json& part) { return part.contains("machine"); });
}

std::string get_first_file(const Json& manifest) {
  const Json::json_pointer part("/parts/0");
  return manifest.contains(part) ? get_manifest_string(manifest[part], "file") : "";
}

std::string get_level_name(const std::string& name) { return name.substr(0, name.find('=') + 1); }

std::set<std::string> parse_level_names(std::string_view marker_text) {
  std::set<std::string> names;
  for (const auto line : std::views::split(marker_text, '\n')) names.insert(get_level_name({line.begin(), line.end()}));
  return names;
}

std::set<std::string> read_level_names(const Path& directory) {
  const Path marker_path = directory / kIncompleteMarkerName;
  std::set<std::string> names = parse_level_names(fs::is_regular_file(marker_path) ? read_file(marker_path) : "");
  names.insert(get_level_name(get_first_file(read_manifest_in(directory))));
  return names;
}

std::vector<std::string> list_names(const Path& directory) {
  const auto throw_listing_error = [&] {
    throw fs::filesystem_error("cannot list the directory", directory, std::error_code(errno, std::generic_category()));
  };
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(directory.c_str()), closedir);
  if (!stream) throw_listing_error();
  fcntl(dirfd(stream.get()), F_SETFL, O_NOATIME);  // Only the owner and root may.
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (!entry) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  if (errno != 0) throw_listing_error();
  return names;
}

bool is_partition(const Path& path) {
  return path.filename().native().contains('=') && fs::is_directory(fs::symlink_status(path)) &&
         !fs::exists(path / kExportManifestName);
}

bool is_partition_of_only_parts(const Path& path) {
  return is_partition(path) && std::ranges::all_of(list_names(path), [&](const std::string& name) {
           return is_part_or_hidden_name(name) || is_marker_name(name) || is_partition_of_only_parts(path / name);
         });
}

std::set<Path> list_partitions(const std::set<std::string>& names) {
  std::set<Path> partitions;
  for (Path path : names) {
    while (path.has_parent_path()) partitions.insert(path = path.parent_path());
  }
  return partitions;
}

std::vector<std::string> list_kept_names(const Path& directory) {
  std::vector<std::string> names = list_names(directory);
  const std::set<std::string> level_names = read_level_names(directory);
  std::erase_if(names, [&](const std::string& name) {
    return name == kExportManifestName || is_marker_name(name) || is_part_or_hidden_name(name) ||
           is_staging_directory(directory / name) ||
           (level_names.contains(get_level_name(name)) && is_partition_of_only_parts(directory / name));
  });
  return names;
}

void visit_entries(const Path& directory, const std::set<std::string>& level_names,
                   const std::function<void(const Path&)>& visit, const Path& partition) {
  std::vector<std::string> names = list_names(directory / partition);
  std::ranges::sort(names, std::greater());
  for (const std::string& name : names) {
    Path path = partition / name;
    if (is_partition(directory / path) && (!partition.empty() || level_names.contains(get_level_name(name)))) {
      path += '/';
      visit_entries(directory, level_names, visit, path);
    }
    visit(path);
  }
}

void move_part_file(const Path& source, const Path& destination) {
  fs::create_directories(destination.parent_path());
  fs::rename(source, destination);
}

void sync_part_names(const Path& directory, const std::set<std::string>& names) {
  for (const Path& partition : list_partitions(names)) {
    if (fs::exists(directory / partition)) sync_directory(directory / partition);
  }
  sync_directory(directory);
}

void remove_parts_except(const Path& directory, const std::set<std::string>& kept_names,
                         const std::set<std::string>& level_names, bool keeps_markers,
                         const std::function<void(const Path&)>& remove_entry) {
  const auto is_obsolete = [&](const Path& path) {
    if (is_marker_name(path.filename())) return !keeps_markers && path != kIncompleteMarkerName;
    if (path.has_filename()) return !kept_names.contains(path) && is_part_or_hidden_name(path.filename());
    // A partition that is used again keeps its permissions.
    const auto kept_name = kept_names.lower_bound(path);
    return (kept_name == kept_names.end() || !kept_name->starts_with(path.native())) && fs::is_empty(directory / path);
  };
  visit_entries(directory, level_names, [&](const Path& path) {
    if (is_obsolete(path)) remove_entry(directory / path);
  });
}

}  // namespace tercet
