// The entries of an export's directory: which of them belong to exports, and operations on those.
#pragma once

#include <functional>
#include <set>

#include "base/file.h"
#include "base/json.h"

namespace tercet {

// Readers of a Parquet directory skip names that start with an underscore.
inline constexpr std::string_view kStagingPrefix = "_staging-";

// The next version of the directory, within the staging directory.
inline constexpr std::string_view kAssemblyName = "assembly";

// Exports that differ in it have different keys.
std::string_view get_encoding_name(std::string_view format_name, bool has_text_addresses);
std::string format_export_key(std::string_view export_id, std::string_view format_name);
Path get_staging_path(const Path& directory, std::string_view export_id, std::string_view format_name);
bool is_staging_name(const std::string& name);
// A job can have the name of a staging directory. Its directory then has a manifest, a lock or a staging directory.
bool is_staging_directory(const Path& path);
// A late task can add a file during the removal, and whatever remains is harmless.
void remove_staging_tree(const Path& staging);
// Within the output directory, an assembled file has a name that no reader's pattern for parts or extensions matches.
Path get_hidden_path(const Path& path);
void hide_part_files(const Path& assembly);

Json read_manifest_in(const Path& directory);
// Returns an empty string unless `manifest` has the string `name`.
std::string get_manifest_string(const Json& manifest, const std::string& name);
// Returns 0 for a manifest without one.
int64_t get_manifest_generation(const Json& manifest);
// Returns 0 for a manifest without one.
int64_t get_publication_number(const Json& manifest);
// Returns whether a part is on a machine's own disk.
bool has_machine_parts(const Json& manifest);
// Returns the path of the first part, or an empty string.
std::string get_first_file(const Json& manifest);
// Returns "NAME=" for a path that starts with a partition, and otherwise an empty string.
std::string get_level_name(const std::string& name);
std::set<std::string> parse_level_names(std::string_view marker_text);
// Returns the names of the first partition levels of the exports that have files in `directory`. The marker of an
// unfinished replacement lists them, one per line.
std::set<std::string> read_level_names(const Path& directory);

// Keeps the access time, which ListingWatch reads.
std::vector<std::string> list_names(const Path& directory);
// A directory with a manifest is another export.
bool is_partition(const Path& path);
bool is_partition_of_only_parts(const Path& path);
// Returns the directories, of every level, of the relative paths `names`.
std::set<Path> list_partitions(const std::set<std::string>& names);
// Returns the entries that outlast an export. They include the lock.
std::vector<std::string> list_kept_names(const Path& directory);
// Calls `visit` with the relative path of each entry of `directory`, and of its partitions with one of `level_names`.
// A partition's path ends with '/', and follows its entries. Names descend, so that part-incomplete.csv is removed
// before part-incomplete-link.csv.
void visit_entries(const Path& directory, const std::set<std::string>& level_names,
                   const std::function<void(const Path&)>& visit, const Path& partition = {});

void move_part_file(const Path& source, const Path& destination);
// Makes the relative paths `names` durable.
void sync_part_names(const Path& directory, const std::set<std::string>& names);
// Also removes unused partitions, and unless `keeps_markers` is set, each marker but the one that lists the levels.
void remove_parts_except(
    const Path& directory, const std::set<std::string>& kept_names, const std::set<std::string>& level_names,
    bool keeps_markers = false,
    const std::function<void(const Path&)>& remove_entry = [](const Path& path) { std::filesystem::remove(path); });

}  // namespace tercet
