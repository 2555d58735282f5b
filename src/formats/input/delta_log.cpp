#include "formats/input/delta_log.h"

#include <arrow/api.h>
#include <arrow/io/file.h>
#include <arrow/util/uri.h>
#include <parquet/arrow/reader.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <sstream>

#include "base/number.h"
#include "formats/input/byte_stream.h"
#include "formats/input/input_paths.h"
#include "formats/input/object_file.h"
#include "formats/input/table.h"

namespace tercet {
namespace {

using nlohmann::json;

constexpr size_t kVersionDigitCount = 20;

// Omits the null fields of a struct, as a JSON commit does.
json convert_to_json(const arrow::Array& array, int64_t row) {
  if (array.IsNull(row)) return nullptr;
  if (const auto* fields = dynamic_cast<const arrow::StructArray*>(&array)) {
    json object = json::object();
    for (const auto& [field, values] : std::views::zip(array.type()->fields(), fields->fields())) {
      if (values->IsValid(row)) object[field->name()] = convert_to_json(*values, row);
    }
    return object;
  }
  if (const auto* list = dynamic_cast<const arrow::ListArray*>(&array)) {
    const auto* map = dynamic_cast<const arrow::MapArray*>(list);
    json items = map != nullptr ? json::object() : json::array();
    for (int64_t index = list->value_offset(row); index < list->value_offset(row + 1); ++index) {
      if (map != nullptr) {
        items[convert_to_json(*map->keys(), index).get<std::string>()] = convert_to_json(*map->items(), index);
      } else {
        items.push_back(convert_to_json(*list->values(), index));
      }
    }
    return items;
  }
  const std::string text = take_read_result(array.GetScalar(row))->ToString();
  return arrow::is_integer(array.type_id()) ? json::parse(text) : json(text);
}

void read_actions(const Path& path, const std::function<void(const json&)>& consume_action) {
  if (path.extension() == ".json") {
    std::istringstream stream(read_input(path));
    check_input(!stream.view().empty(), "the file is empty");
    for (std::string line; std::getline(stream >> std::ws, line);) consume_action(json::parse(line));
    return check_input(stream.eof(), "the file cannot be read");
  }
  const auto file =
      is_object_url(path) ? open_object_file(path) : take_read_result(arrow::io::ReadableFile::Open(path));
  const auto reader = take_read_result(parquet::arrow::OpenFile(file, arrow::system_memory_pool()));
  const auto batches = take_read_result(reader->GetRecordBatchReader());
  while (const auto batch = take_read_result(batches->Next())) {
    const auto actions = take_read_result(batch->ToStructArray());
    for (int64_t row = 0; row < actions->length(); ++row) consume_action(convert_to_json(*actions, row));
  }
}

// Returns null if `object` lacks `key`.
json get_member(const json& object, std::string_view key) { return object.contains(key) ? object[key] : json(); }

void check_protocol(const json& protocol) {
  constexpr int kMaxReaderVersion = 3;
  const json version = get_member(protocol, "minReaderVersion");
  check_input(version <= kMaxReaderVersion, "minReaderVersion={} is not supported", version.dump());
  for (const json& feature : get_member(protocol, "readerFeatures")) {
    check_input(
        contains_word({"columnMapping", "deletionVectors", "timestampNtz", "typeWidening", "typeWidening-preview",
                       "v2Checkpoint", "vacuumProtocolCheck", "variantType", "variantType-preview"},
                      feature.get<std::string>()),
        "the reader feature {} is not supported", feature.dump());
  }
}

// Returns the number of fields within `type`. Throws if the files have another name for one.
size_t check_physical_names(const json& type) {
  if (!type.is_object()) return 0;
  size_t field_count = 0;
  for (const json& field : get_member(type, "fields")) {
    const json physical_name = get_member(get_member(field, "metadata"), "delta.columnMapping.physicalName");
    check_input(physical_name == field.at("name"), "column mapping stores the column {} under the name {}",
                field.at("name").dump(), physical_name.dump());
    field_count += 1 + check_physical_names(field.at("type"));
  }
  for (const char* key : {"elementType", "keyType", "valueType"})
    field_count += check_physical_names(get_member(type, key));
  return field_count;
}

void check_column_mapping(const json& metadata) {
  const json configuration = get_member(metadata, "configuration");
  const json mode = get_member(configuration, "delta.columnMapping.mode");
  if (mode.is_null() || mode == "none") return;
  const size_t field_count = check_physical_names(json::parse(metadata.at("schemaString").get<std::string>()));
  check_input(get_member(configuration, "delta.columnMapping.maxColumnId") == std::to_string(field_count),
              "column mapping hides dropped columns that the files still have");
}

json list_schema_fields(const json& metadata) {
  if (!metadata.contains("schemaString")) return json::array();
  return get_member(json::parse(metadata["schemaString"].get<std::string>()), "fields");
}

bool is_data_change(const json& action) { return get_member(action, "dataChange") != false; }

// The files of a log, by version.
struct LogFiles {
  std::map<uint64_t, Path> commits;
  std::map<uint64_t, std::vector<Path>> checkpoints;  // Those that have all their parts.
  uint64_t last_version = 0;
};

LogFiles list_log_files(const Path& directory) {
  LogFiles log;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<Path>> parts;  // By version and part count.
  for (const Path& path : list_input_directory(directory)) {
    const std::string name = path.filename();
    if (name == "_last_checkpoint") {
      const json version = get_member(json::parse(read_input(path), nullptr, /*allow_exceptions=*/false), "version");
      if (version.is_number_unsigned()) log.last_version = std::max(log.last_version, version.get<uint64_t>());
    }
    const auto words = name | std::views::split('.') | std::ranges::to<std::vector<std::string>>();
    const std::optional<uint64_t> version = try_parse_number<uint64_t>(words[0]);
    if (!version || words[0].size() != kVersionDigitCount || !contains_word({"json", "parquet"}, words.back()))
      continue;
    log.last_version = std::max(log.last_version, *version);
    if (words.size() == 2) log.commits[*version] = path;
    if (words[1] != "checkpoint") continue;
    // VERSION.checkpoint.PART.PART_COUNT.parquet
    const uint64_t part_count = words.size() == 5 ? try_parse_number<uint64_t>(words[3]).value_or(0) : 1;
    std::vector<Path>& paths = parts[{*version, part_count}];
    paths.push_back(path);
    if (paths.size() == part_count) log.checkpoints[*version] = paths;
  }
  check_input(!is_input_listing_denied(directory), "the listing of {}/ is denied (allow s3:ListBucket for that prefix)",
              directory.native());
  return log;
}

// The files that commits have removed from one partition. Equal rows are in the same partition.
struct PartitionRemovals {
  std::shared_ptr<std::vector<std::string>> paths = std::make_shared<std::vector<std::string>>();
  // The number of `paths` up to the last deletion. A deleted file may have had the rows of any earlier one.
  size_t deleted_count = 0;
  ColumnRanges deleted_ranges;
  size_t undescribed_count = 0;  // Like `deleted_count`, for the files whose commits have expired.
};

class LogReplay {
 public:
  explicit LogReplay(Path table_directory) : table_directory_(std::move(table_directory)) {}

  void apply_commit(const Path& path) {
    FileActions actions;
    read_file(path, actions);
    // A commit can remove and add one path, in either order.
    for (const auto& [file_path, action] : actions.removals) {
      if (!actions.additions.contains(file_path)) remove_file(file_path, action);
    }
    for (auto& [file_path, file] : actions.additions) {
      if (const auto entry = files_.find(file_path); entry != files_.end()) {
        file.provenance = entry->second.provenance;  // The commit only restates the file.
      } else {
        const PartitionRemovals& removals = get_removals(file);
        auto& [may_be_rewritten, removed_paths, source_count, undescribed_count] = file.provenance;
        may_be_rewritten |= !actions.removals.empty() || removed_rewritten_paths_.contains(file_path);
        // A `remove` action may omit `partitionValues`, so its file can be from any partition.
        may_be_rewritten |=
            !file.partition_fields.empty() && get_removals({}).deleted_count + get_removals({}).undescribed_count > 0;
        undescribed_count = removals.undescribed_count;
        removed_paths = removals.paths;
        if (may_share_rows(file.column_ranges, removals.deleted_ranges)) source_count = removals.deleted_count;
        if (may_be_rewritten) source_count = removed_paths->size();
      }
      files_[file_path] = std::move(file);
    }
  }

  // Replaces the files. Only those of the commits that were applied before keep a known provenance.
  void apply_checkpoint(std::span<const Path> paths) {
    FileActions actions;
    for (const Path& path : paths) read_file(path, actions);
    for (const Path& path : std::exchange(actions.sidecar_paths, {})) read_file(path, actions);
    for (auto& [file_path, file] : actions.additions) {
      const auto entry = files_.find(file_path);
      file.provenance = entry != files_.end() ? entry->second.provenance : RowProvenance{.may_be_rewritten = true};
    }
    files_ = std::move(actions.additions);
  }

  DeltaSnapshot take_snapshot() {
    check_protocol(protocol_);
    check_column_mapping(metadata_);
    const auto version = std::make_shared<LoggedTableVersion>();
    if (const json id = get_member(metadata_, "id"); id.is_string()) version->table_id = id.get<std::string>();
    std::set<std::string> string_columns;
    for (const json& field : list_schema_fields(metadata_)) {
      version->column_names.push_back(field.at("name").get<std::string>());
      if (field.at("type") == "string") string_columns.insert(version->column_names.back());
    }
    for (auto& [path, file] : files_) {
      version->file_paths.insert(path);
      for (PartitionField& field : file.partition_fields) field.is_string = string_columns.contains(field.name);
    }
    return {std::move(files_), version};
  }

 private:
  struct FileActions {
    std::map<Path, DeltaFile> additions;
    std::map<Path, json> removals;
    std::vector<Path> sidecar_paths;
  };

  void read_file(const Path& path, FileActions& actions) try {
    read_actions(path, [&](const json& action) {
      if (const json file = get_member(action, "add"); !file.is_null())
        actions.additions[resolve_path(table_directory_, file)] = parse_file(file);
      if (const json file = get_member(action, "remove"); !file.is_null())
        actions.removals[resolve_path(table_directory_, file)] = file;
      if (const json file = get_member(action, "sidecar"); !file.is_null())
        actions.sidecar_paths.push_back(resolve_path(table_directory_ / kDeltaLogName / "_sidecars", file));
      if (!get_member(action, "protocol").is_null()) protocol_ = action["protocol"];
      if (!get_member(action, "metaData").is_null()) metadata_ = action["metaData"];
    });
  } catch (const std::exception& error) {
    throw_error(ErrorCode::kInvalidInput, "{}: {}", path.native(), error.what());
  }

  PartitionRemovals& get_removals(const DeltaFile& file) {
    return removals_[{std::from_range, file.partition_fields | std::views::transform(&PartitionField::value)}];
  }

  void remove_file(const Path& path, const json& action) {
    const auto node = files_.extract(path);
    // If the commit that added the file has expired, only `action` describes it.
    const DeltaFile file =
        node ? std::move(node.mapped())
             : DeltaFile{.partition_fields = parse_partition_fields(action), .provenance = {.may_be_rewritten = true}};
    if (file.provenance.may_be_rewritten) removed_rewritten_paths_.insert(path);
    auto& [paths, deleted_count, deleted_ranges, undescribed_count] = get_removals(file);
    paths->push_back(path);
    if (!is_data_change(action)) return;
    if (!node) {
      undescribed_count = paths->size();
      return;
    }
    deleted_ranges = deleted_count == 0 ? file.column_ranges : merge_column_ranges(deleted_ranges, file.column_ranges);
    deleted_count = paths->size();
  }

  static Path resolve_path(const Path& directory, const json& file) {
    const auto& uri = file.at("path").get_ref<const std::string&>();
    const bool is_local_url = uri.starts_with("file:/");
    if (is_object_url(uri)) return arrow::util::UriUnescape(uri);
    if (!is_local_url && uri.contains("://")) return uri;
    const Path path = arrow::util::UriUnescape(is_local_url ? uri.substr(uri.find('/')) : uri);
    if (is_object_url(directory)) return directory / path.lexically_normal();
    return path.is_absolute() ? std::filesystem::weakly_canonical(path) : (directory / path).lexically_normal();
  }

  static DeltaFile parse_file(const json& action) {
    DeltaFile file{.has_deletion_vector = !get_member(action, "deletionVector").is_null()};
    file.provenance.may_be_rewritten = !is_data_change(action);
    if (const json statistics = get_member(action, "stats"); statistics.is_string())
      file.column_ranges = parse_column_ranges(statistics.get_ref<const std::string&>());
    if (action.contains("size")) file.size = action["size"].get<uint64_t>();
    file.partition_fields = parse_partition_fields(action);
    return file;
  }

  static std::vector<PartitionField> parse_partition_fields(const json& action) {
    std::vector<PartitionField> fields;
    const json values = get_member(action, "partitionValues");
    for (const auto& [name, value] : values.items()) {
      const std::string text = value.is_null() ? "" : value.get<std::string>();
      fields.emplace_back(name, text.empty() ? std::nullopt : std::optional(text), /*is_logged=*/true);
    }
    return fields;
  }

  Path table_directory_;
  std::map<Path, DeltaFile> files_;
  std::map<std::vector<std::optional<std::string>>, PartitionRemovals> removals_;  // By partition values.
  std::set<Path> removed_rewritten_paths_;                                         // A RESTORE can add them again.
  json protocol_;
  json metadata_;
};

}  // namespace

DeltaSnapshot read_delta_snapshot(const Path& table_directory) {
  const LogFiles log = list_log_files(table_directory / kDeltaLogName);
  LogReplay replay(table_directory);
  uint64_t version = 0;
  uint64_t first_version = log.last_version + 1;  // Of the commits after the last gap.
  while (first_version > 0 && log.commits.contains(first_version - 1)) --first_version;
  if (first_version > 0 && !log.checkpoints.empty()) {
    // Only a commit shows the provenance of its files, so the oldest checkpoint that covers the gap is used.
    auto checkpoint = log.checkpoints.lower_bound(first_version - 1);
    if (checkpoint == log.checkpoints.end()) --checkpoint;
    for (version = first_version; version <= checkpoint->first; ++version) replay.apply_commit(log.commits.at(version));
    replay.apply_checkpoint(checkpoint->second);
    version = checkpoint->first + 1;
  }
  for (; version <= log.last_version; ++version) {
    check_input(log.commits.contains(version), "{} lacks the commit {:020}.json", kDeltaLogName, version);
    replay.apply_commit(log.commits.at(version));
  }
  return replay.take_snapshot();
}

}  // namespace tercet
