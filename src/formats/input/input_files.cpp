#include "formats/input/input_files.h"

#include <arrow/util/uri.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "formats/export_layout.h"
#include "formats/input/export_check.h"
#include "formats/input/input_paths.h"
#include "formats/input/table.h"
#include "formats/input/table_formats.h"

namespace tercet {
namespace {

namespace filesystem = std::filesystem;

bool is_temporary_file(const Path& path) {
  return contains_word({".tmp", ".part", ".partial", ".inprogress", ".crdownload", "._COPYING_"},
                       path.extension().native()) ||
         path.filename().native().starts_with("nfcapd.current") || path.filename() == "aws-logs-write-test";
}

Path get_absolute_path(const std::string& path) {
  if (is_object_url(path)) return path;
  return path == "-" ? Path("stdin") : filesystem::absolute(path).lexically_normal();
}

// Adds the fields that `fields` lacks. Of two directories with one name, the inner one counts.
void add_partition_fields(const Path& directory, std::vector<PartitionField>& fields) {
  for (const Path& component : directory | std::views::reverse) {
    const std::string_view text = component.native();
    const size_t offset = text.find('=');
    if (offset == 0 || offset == text.npos) continue;
    PartitionField field{arrow::util::UriUnescape(text.substr(0, offset)),
                         arrow::util::UriUnescape(text.substr(offset + 1))};
    if (field.value == "__HIVE_DEFAULT_PARTITION__") field.value.reset();
    if (!std::ranges::contains(fields, field.name, &PartitionField::name))
      fields.insert(fields.begin(), std::move(field));
  }
}

// Throws kIo.
std::vector<Path> list_local_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (filesystem::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error))
    paths.push_back(entry->path());
  if (error) throw_error(ErrorCode::kIo, "cannot list the directory {}: {}", directory.native(), error.message());
  return paths;
}

// Calls `visit(path, is_directory)` for each entry of `directory`.
void visit_entries(const Path& directory, const std::function<void(const Path&, bool)>& visit) {
  if (is_object_url(directory)) {
    // One name can be both an object and a directory.
    for (const Path& path : list_input_directory(directory)) {
      if (is_input_present(path)) visit(path, false);
      if (is_input_directory(path)) visit(path, true);
    }
    return;
  }
  // add_file reports an entry whose type is unknown, so that a follower continues with the others.
  std::error_code error;
  for (const Path& path : list_local_directory(directory)) visit(path, filesystem::is_directory(path, error));
}

bool is_deleted(const Path& path) {
  std::error_code error;
  return !is_object_url(path) && filesystem::symlink_status(path, error).type() == filesystem::file_type::not_found;
}

bool is_export_file(const Path& path) {
  return path.filename() == kExportManifestName || path.filename().native().starts_with("part-");
}

bool is_below(const Path& path, const Path& directory) { return path.native().starts_with((directory / "").native()); }

class InputLister {
 public:
  InputLister(bool allows_empty_input, std::set<std::string>* entry_errors)
      : allows_empty_input_(allows_empty_input), entry_errors_(entry_errors) {}

  InputFiles list_files(const std::vector<std::string>& arguments) {
    for (const std::string& argument : arguments) {
      const size_t scheme_size = argument.find("://");
      if (is_object_url(argument)) load_input_objects(argument);
      check_input(is_object_url(argument) || scheme_size == argument.npos || scheme_size > argument.find('/'),
                  "{}:// URLs cannot be ingested; download the files, and name their local paths",
                  argument.substr(0, scheme_size));
      if (argument != "-" && is_input_directory(argument)) {
        add_directory(argument);
      } else {
        // A sole input without any byte is more likely the output of a failed command than an empty interval.
        const bool is_part = Path(argument).filename().native().starts_with("part-");
        add_file({.path = argument, .may_be_empty = allows_empty_input_ || is_part || arguments.size() > 1}, false);
      }
    }
    tables_.check_completeness([&](const Path& directory, const Error& error) {
      add_entry_error(error);
      std::erase_if(input_.files, [&](const InputFile& file) { return file.table_directory == directory; });
    });
    const std::map<Path, ExportedPart> parts = check_exports();
    check_input(allows_empty_input_ || !input_.files.empty(), "{}: the directory has no files, other than {}",
                arguments[0],
                input_.obsolete_paths.empty() ? "a manifest" : "those that _delta_log does not list as current");
    for (InputFile& file : input_.files) {
      const Path path = get_absolute_path(file.path);
      const auto part = parts.find(path);
      if (part != parts.end()) file.export_schema = part->second.schema;
      add_partition_fields(path.parent_path() / (part != parts.end() ? part->second.partition : ""),
                           file.partition_fields);
    }
    input_.unverified_directory = tables_.find_unverified_directory();
    return std::move(input_);
  }

 private:
  void add_entry_error(const Error& error) {
    if (entry_errors_ == nullptr) throw error;
    entry_errors_->insert(error.what());
  }

  // With `entry_errors_`, it removes the parts of each export that fails its check.
  std::map<Path, ExportedPart> check_exports() {
    for (const Path& directory : incomplete_exports_) remove_export(directory);
    while (true) {
      try {
        return read_exported_parts(export_paths_, absolute_directories_);
      } catch (const Error& error) {
        add_entry_error(error);
        const std::string_view message = error.what();
        Path directory;  // The innermost one that the message names.
        for (const Path& path : export_paths_) {
          Path parent = path.parent_path();
          while (parent.filename().native().contains('=') && !is_input_present(parent / kExportManifestName))
            parent = parent.parent_path();
          if (message.contains(parent.native()) && parent.native().size() > directory.native().size())
            directory = parent;
        }
        if (directory.empty()) throw;
        remove_export(directory);
      }
    }
  }

  void remove_export(const Path& directory) {
    // Only NAME=VALUE directories belong to the export.
    const auto is_removed = [&](const Path& path) {
      return is_export_file(path) && is_below(path, directory) &&
             (path.parent_path() == directory || path.lexically_relative(directory).begin()->native().contains('='));
    };
    std::erase_if(export_paths_, is_removed);
    std::erase_if(input_.files, [&](const InputFile& file) { return is_removed(get_absolute_path(file.path)); });
  }

  // Adds the files beneath `directory` to `paths`, and their manifests to `manifest_paths`.
  void visit_directory(const Path& directory, std::vector<std::string>& paths, std::set<Path>& manifest_paths) {
    tables_.add_directory(directory);
    visit_entries(directory, [&](const Path& path, bool is_directory) {
      const std::string name = path.filename();
      if ((name.starts_with('.') || name.starts_with('_')) && !tables_.is_path_logged(path)) {
        if (name == kExportManifestName) manifest_paths.insert(get_absolute_path(path));
      } else if (!is_directory) {
        (is_temporary_file(path) ? input_.temporary_paths : paths).push_back(path);
      } else {
        try {
          visit_directory(path, paths, manifest_paths);
        } catch (const std::exception& exception) {
          if (!is_deleted(path)) add_entry_error(convert_exception(exception));
        }
      }
    });
  }

  void add_directory(const std::string& directory) {
    absolute_directories_.insert(get_absolute_path(directory));
    std::vector<std::string> paths;
    std::set<Path> manifest_paths;
    visit_directory(directory, paths, manifest_paths);
    // A machine that has encoded no part of an export has only the manifest.
    check_input(allows_empty_input_ || !paths.empty() || std::ranges::any_of(manifest_paths, is_export_manifest_file),
                "{}: the directory has no files, other than hidden and temporary ones", directory);
    export_paths_.merge(manifest_paths);
    std::ranges::sort(paths);
    for (const std::string& path : paths) {
      try {
        add_file({.path = path}, true);
      } catch (const Error& error) {
        if (entry_errors_ == nullptr) throw;
        if (is_marker_name(Path(path).filename())) incomplete_exports_.insert(get_absolute_path(path).parent_path());
        if (!is_deleted(path)) entry_errors_->insert(error.what());
      }
    }
  }

  void add_file(InputFile file, bool is_directory_entry) {
    const std::string& path = file.path;
    if (is_marker_name(Path(path).filename())) throw_incomplete_export(get_absolute_path(path).parent_path());
    if (is_object_url(path)) {
      file.canonical_path = path;
      file.size = open_input(path).get_size();
    } else if (struct stat status{}; path != "-" && ::stat(path.c_str(), &status) != 0) {
      throw_error(ErrorCode::kInvalidInput, "{}: {}", path, std::strerror(errno));
    } else if (std::error_code error; S_ISREG(status.st_mode)) {
      file.canonical_path = filesystem::canonical(path, error);
      check_query_error(path, error);
      file.size = status.st_size;
    }
    if (!file.canonical_path.empty() && !tables_.resolve_file(file, is_directory_entry))
      return input_.obsolete_paths.push_back(path);
    const Path absolute_path = get_absolute_path(path);
    check_input(absolute_paths_.insert(absolute_path).second, "{} is named twice", path == "-" ? "stdin" : path);
    if (is_export_file(absolute_path)) export_paths_.insert(absolute_path);
    const auto [entry, is_new] = file_indexes_.try_emplace(file.canonical_path, input_.files.size());
    if (!is_new && !file.canonical_path.empty()) {
      throw_error(ErrorCode::kInvalidInput, "{} is named twice, since {} is the same file through a symbolic link",
                  input_.files[entry->second].path, path);
    }
    input_.files.push_back(std::move(file));
  }

  bool allows_empty_input_;
  std::set<std::string>* entry_errors_;
  InputFiles input_;
  TableResolver tables_;
  std::set<std::string> absolute_paths_;  // A Path also allocates each component.
  std::set<Path> export_paths_;           // The parts and manifests among them, and the manifests of directories.
  std::set<Path> absolute_directories_;
  std::set<Path> incomplete_exports_;           // Their directories.
  std::map<std::string, size_t> file_indexes_;  // By canonical path.
};

}  // namespace

InputFiles list_input_files(const std::vector<std::string>& arguments, bool allows_empty_input,
                            std::set<std::string>* entry_errors) {
  check_input(!arguments.empty(), "no input file is named");
  return InputLister(allows_empty_input, entry_errors).list_files(arguments);
}

}  // namespace tercet
