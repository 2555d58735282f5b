#include "formats/input/table_formats.h"

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "formats/input/input_paths.h"
#include "formats/input/table.h"

namespace tercet {
namespace {

constexpr std::string_view kDeltaFormatName = "Delta Lake";

// Credentials that may not list `directory` may still read its objects, of which `known_names` are the usual ones.
bool has_log_directory(const Path& directory, WordList known_names) {
  // A link's target may be unmounted.
  std::error_code error;
  if (is_input_directory(directory) || (!is_object_url(directory) && is_symlink(directory, error))) return true;
  return is_input_listing_denied(directory) &&
         std::ranges::any_of(known_names, [&](std::string_view name) { return is_input_present(directory / name); });
}

// Returns the format of the table whose root is `directory`, or an empty name.
std::string_view detect_table_format(const Path& directory) {
  if (has_log_directory(directory / kDeltaLogName, {"00000000000000000000.json", "_last_checkpoint"}))
    return kDeltaFormatName;
  if (has_log_directory(directory / ".hoodie", {"hoodie.properties"})) return "Hudi";
  if (has_log_directory(directory / "_spark_metadata", {"0"})) return "Spark streaming";
  if (is_input_present(directory / "schema/schema-0")) return "Paimon";
  for (const Path& path : list_input_directory(directory / "metadata")) {
    // v1.metadata.json or 00001-UUID.metadata.json, either with an optional .gz.
    const std::string name = path.filename();
    if (name.contains(".metadata.json") && name.find_first_of("0123456789") == (name.starts_with('v') ? 1 : 0))
      return "Iceberg";
  }
  return {};
}

// Databricks writes _started_ID and _committed_ID beside the files of each transaction.
bool has_commit_markers(const Path& directory) {
  return std::ranges::any_of(list_input_directory(directory, "_"), [](const Path& path) {
    const std::string name = path.filename();
    const std::string prefix = name.substr(0, name.find_last_not_of("0123456789") + 1);
    return prefix != name && (prefix == "_started_" || prefix == "_committed_");
  });
}

// Returns the format whose writer names a file like `path`, or an empty name. These formats keep their log in a
// database.
std::string_view detect_format_by_path(const Path& path) {
  static const std::regex kDuckLakeFile("ducklake-[0-9a-f-]{36}(-delete)?[.]parquet");
  static const std::regex kHiveDirectory("(base|(delete_)?delta_[0-9]{7,})_[0-9]{7,}(_[0-9]{4})?(_v[0-9]{7,})?");
  static const std::regex kHiveFile(
      "[0-9]{6}_[0-9]+(_copy_[0-9]+)?|.*_data[.][0-9]+[.]parq");  // The latter is Impala's.
  if (std::regex_match(path.filename().native(), kDuckLakeFile)) return "DuckLake";
  if (std::regex_match(path.parent_path().filename().native(), kHiveDirectory) &&
      std::regex_match(path.filename().native(), kHiveFile))
    return "transactional Hive";
  return {};
}

// Returns true if `directory` is a NAME=VALUE partition of a directory whose log may not be listed.
bool is_partition_of_denied_directory(Path directory) {
  while (directory.filename().native().contains('=') && has_input_parent(directory)) {
    directory = directory.parent_path();
    if (is_input_listing_denied(directory / kDeltaLogName)) return true;
  }
  return false;
}

}  // namespace

bool has_iceberg_file_name(const std::string& name) {
  // PARTITION-TASK-UUID, from the Java and Python libraries, or Trino's QUERY_ID-UUID.
  static const std::regex kName(
      "([0-9]{5,}-[0-9]+|[0-9]{8}_[0-9]{6}_[0-9]{5}_[0-9a-z]{5})-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}(-[0-9]+)*"
      "(-deletes)?[.]parquet");
  return std::regex_match(name, kName);
}

TableResolver::LoggedTable* TableResolver::find_table(const Path& directory) {
  if (const auto entry = tables_.find(directory); entry != tables_.end()) return entry->second.get();
  // A detection that throws must leave no entry.
  std::shared_ptr<LoggedTable> table;
  if (const std::string_view format_name = detect_table_format(directory); !format_name.empty()) {
    table = std::make_shared<LoggedTable>(directory, format_name);
  } else if (has_input_parent(directory) && find_table(directory.parent_path()) != nullptr) {
    table = tables_.at(directory.parent_path());
  }
  return (tables_[directory] = std::move(table)).get();
}

void TableResolver::refuse_table(const LoggedTable& table, std::string_view reason) {
  throw_error(ErrorCode::kInvalidInput,
              "cannot read the {} table {}: {}; export it as Parquet files to another directory, with a {} reader such "
              "as Spark, and ingest those",
              table.format_name, table.directory.native(), reason, table.format_name);
}

const DeltaSnapshot& TableResolver::load_snapshot(LoggedTable& table) {
  if (table.format_name != kDeltaFormatName)
    refuse_table(table, "its files can have deleted, replaced or uncommitted rows");
  try {
    if (!table.snapshot) table.snapshot = read_delta_snapshot(table.directory);
    return *table.snapshot;
  } catch (const std::exception& error) {
    refuse_table(table, error.what());
  }
}

void TableResolver::add_directory(const Path& directory) {
  const Path path = get_canonical_input(directory);
  if (LoggedTable* table = find_table(path)) {
    load_snapshot(*table);
    added_directories_[table->directory].insert(path);
  }
}

bool TableResolver::is_path_logged(const Path& path) {
  if (added_directories_.empty()) return false;
  const Path entry_path = get_canonical_input(path.parent_path()) / path.filename();
  LoggedTable* table = find_table(entry_path.parent_path());
  if (table == nullptr) return false;
  const auto& files = load_snapshot(*table).files;
  const auto file = files.lower_bound(entry_path);
  return file != files.end() && std::ranges::mismatch(entry_path, file->first).in1 == entry_path.end();
}

std::string TableResolver::find_unverified_directory() const {
  for (const auto& [directory, table] : tables_) {
    if (table == nullptr && is_input_listing_denied(directory / kDeltaLogName)) return directory;
  }
  return {};
}

bool TableResolver::resolve_file(InputFile& file, bool is_directory_entry) {
  // A table's file can be a link to elsewhere, and a link elsewhere can lead to a table's file.
  const Path named_path = get_absolute_location(file.path);
  const Path entry_path = get_canonical_input(named_path.parent_path()) / named_path.filename();
  for (const Path& path : {entry_path, Path(file.canonical_path)}) {
    LoggedTable* table = find_table(path.parent_path());
    if (table == nullptr) {
      if (!plain_directories_.contains(path.parent_path()) && has_commit_markers(path.parent_path()))
        refuse_table({path.parent_path(), "Databricks"}, "its files can have replaced or uncommitted rows");
      plain_directories_.insert(path.parent_path());
      if (const std::string_view format_name = detect_format_by_path(path); !format_name.empty())
        refuse_table({path.parent_path(), format_name}, "its files can have deleted, replaced or uncommitted rows");
      file.may_have_denied_log = is_directory_entry && is_partition_of_denied_directory(path.parent_path());
      continue;
    }
    const DeltaSnapshot& snapshot = load_snapshot(*table);
    const auto entry = snapshot.files.find(path);
    if (entry == snapshot.files.end()) {
      check_input(is_directory_entry && path == entry_path,
                  "{}: {} does not list this file as current, so its rows may be deleted or replaced; ingest the Delta "
                  "Lake table's directory, {}",
                  file.path, kDeltaLogName, table->directory.native());
      return false;
    }
    const DeltaFile& logged_file = entry->second;
    if (logged_file.has_deletion_vector)
      refuse_table(*table, format_text("{} has a deletion vector in {}", file.path, kDeltaLogName));
    if (const uint64_t size = file.size.value(); logged_file.size && *logged_file.size != size)
      refuse_table(*table, format_text("{} has {} bytes, but size={} in the log", file.path, size, *logged_file.size));
    file.partition_fields = logged_file.partition_fields;
    file.table_directory = table->directory;
    file.table_version = snapshot.version;
    file.provenance = logged_file.provenance;
    file.column_ranges = logged_file.column_ranges;
    resolved_paths_.insert(path);
    break;
  }
  return true;
}

void TableResolver::check_table_complete(LoggedTable& table, const std::set<Path>& directories) const {
  for (const auto& [path, file] : load_snapshot(table).files) {
    if (resolved_paths_.contains(path)) continue;
    // A shallow clone has files outside its directory.
    bool is_required = directories.contains(table.directory);
    for (Path parent = path; !is_required && parent.has_relative_path(); parent = parent.parent_path())
      is_required = directories.contains(parent);
    if (is_required)
      refuse_table(table, format_text("{} lists {}, which is not among its files", kDeltaLogName, path.native()));
  }
}

void TableResolver::check_completeness(const std::function<void(const Path&, const Error&)>& handle_error) const {
  for (const auto& [table_directory, directories] : added_directories_) {
    try {
      check_table_complete(*tables_.at(table_directory), directories);
    } catch (const Error& error) {
      handle_error(table_directory, error);
    }
  }
}

}  // namespace tercet
