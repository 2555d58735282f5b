#include "formats/input/input_files.h"

#include <arrow/util/uri.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

#include "base/error.h"
#include "formats/export_layout.h"
#include "formats/input/delta_check.h"
#include "formats/input/export_check.h"
#include "formats/input/table.h"

namespace tercet {
namespace {

namespace filesystem = std::filesystem;

bool is_temporary_file(const Path& path) {
  return contains_word({".tmp", ".part", ".partial", ".inprogress", ".crdownload", "._COPYING_"},
                       path.extension().native()) ||
         path.filename().native().starts_with("nfcapd.current") || path.filename() == "aws-logs-write-test";
}

// Returns the table of which `directory` is a partition, or else `directory`.
Path remove_partition_components(const std::string& directory) {
  Path path = filesystem::canonical(directory);
  while (path.filename().native().contains('=')) path = path.parent_path();
  return path;
}

std::vector<std::string> list_directory(const std::string& directory, std::vector<std::string>& temporary_paths,
                                        std::set<Path>& manifest_paths) {
  std::vector<std::string> paths;
  std::set<Path> own_manifest_paths;
  std::set<Path> table_directories = {remove_partition_components(directory)};
  for (filesystem::recursive_directory_iterator
           entry(directory, filesystem::directory_options::follow_directory_symlink),
       end;
       entry != end; ++entry) {
    const std::string name = entry->path().filename();
    if (name.starts_with('.') || name.starts_with('_')) {
      entry.disable_recursion_pending();
      if (name == kDeltaLogName)
        table_directories.insert(filesystem::absolute(entry->path()).lexically_normal().parent_path());
      if (name == kExportManifestName)
        own_manifest_paths.insert(filesystem::absolute(entry->path()).lexically_normal());
    } else if (!entry->is_directory()) {
      (is_temporary_file(entry->path()) ? temporary_paths : paths).push_back(entry->path());
    }
  }
  // A machine that has encoded no part of an export has only the manifest.
  check_input(!paths.empty() || std::ranges::any_of(own_manifest_paths, is_export_manifest_file),
              "{}: the directory has no files, other than hidden and temporary ones", directory);
  manifest_paths.merge(own_manifest_paths);
  std::ranges::sort(paths);
  for (const Path& table_directory : table_directories) {
    if (std::error_code error; filesystem::is_directory(table_directory / kDeltaLogName, error))
      check_delta_files(table_directory, paths);
  }
  return paths;
}

Path get_absolute_path(const std::string& path) {
  return path == "-" ? Path("stdin") : filesystem::absolute(path).lexically_normal();
}

// Of two directories with one name, the inner one counts.
std::vector<PartitionField> list_partition_fields(const Path& directory) {
  std::vector<PartitionField> fields;
  for (const Path& component : directory) {
    const std::string_view text = component.native();
    const size_t offset = text.find('=');
    if (offset == 0 || offset == text.npos) continue;
    PartitionField field{arrow::util::UriUnescape(text.substr(0, offset)),
                         arrow::util::UriUnescape(text.substr(offset + 1))};
    if (field.value == "__HIVE_DEFAULT_PARTITION__") field.value.reset();
    std::erase_if(fields, [&](const PartitionField& other) { return other.name == field.name; });
    fields.push_back(std::move(field));
  }
  return fields;
}

}  // namespace

InputFiles list_input_files(const std::vector<std::string>& arguments) {
  check_input(!arguments.empty(), "no input file is named");
  InputFiles input;
  std::set<Path> absolute_paths;
  std::set<Path> absolute_directories;
  std::map<std::string, size_t> file_indexes;  // By canonical path.
  for (const std::string& argument : arguments) {
    std::error_code error;
    const bool is_directory = argument != "-" && filesystem::is_directory(argument, error);
    if (is_directory) absolute_directories.insert(filesystem::absolute(argument).lexically_normal());
    for (const std::string& path :
         is_directory ? list_directory(argument, input.temporary_paths, absolute_paths) : std::vector{argument}) {
      struct stat status{};
      if (path != "-" && ::stat(path.c_str(), &status) != 0)
        throw_error(ErrorCode::kInvalidInput, "{}: {}", path, std::strerror(errno));
      input.total_size = S_ISREG(status.st_mode) && input.total_size ? std::optional(*input.total_size + status.st_size)
                                                                     : std::nullopt;
      const Path absolute_path = get_absolute_path(path);
      check_input(absolute_paths.insert(absolute_path).second, "{} is named twice", path == "-" ? "stdin" : path);
      if (const Path target = filesystem::canonical(path, error); S_ISREG(status.st_mode) && !error) {
        const auto [entry, is_new] = file_indexes.try_emplace(target, input.files.size());
        if (!is_new) {
          throw_error(ErrorCode::kInvalidInput, "{} is named twice, since {} is the same file through a symbolic link",
                      input.files[entry->second].path, path);
        }
      }
      const bool is_part = absolute_path.filename().native().starts_with("part-");
      // A sole input without any byte is more likely the output of a failed command than an empty interval.
      input.files.push_back({.path = path, .may_be_empty = is_part || is_directory || arguments.size() > 1});
    }
  }
  const std::map<Path, ExportedPart> parts = read_exported_parts(absolute_paths, absolute_directories);
  check_input(!input.files.empty(), "{}: the directory has no files, other than a manifest", arguments[0]);
  for (InputFile& file : input.files) {
    const Path path = get_absolute_path(file.path);
    const auto part = parts.find(path);
    if (part != parts.end()) file.export_schema = part->second.schema;
    file.partition_fields =
        list_partition_fields(path.parent_path() / (part != parts.end() ? part->second.partition : ""));
  }
  return input;
}

}  // namespace tercet
