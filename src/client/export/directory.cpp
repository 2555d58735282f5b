#include "client/export/directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <ranges>
#include <regex>

#include "base/directory.h"
#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "base/stored_record.h"
#include "client/export/attributes.h"
#include "client/export/entries.h"
#include "client/export/listing_watch.h"
#include "client/export/publication.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPartitionListName = "files";
constexpr FeatureVersion kHeaderlessListVersion = 5;

PartFiles read_partition_list(const Path& part_directory) {
  const std::string bytes = read_file(part_directory / kPartitionListName);
  if (!boost::starts_with(view_bytes(bytes), view_bytes(std::span(&kStoredRecordMarker, 1))))
    return decode_for_version<PartFiles>(view_bytes(bytes), kHeaderlessListVersion);
  auto files = decode_stored_record<PartFiles>(view_bytes(bytes));
  if (files.empty() || files.front().partition_words.empty()) return files;
  for (const auto& [index, file] : std::views::enumerate(files))
    file.source = get_partition_file_path(part_directory.parent_path().filename() / part_directory.filename(), index);
  return files;
}

bool is_file_unchanged(const Path& path, uint64_t size, const std::string& version) {
  std::error_code error;
  return fs::file_size(path, error) == size && read_file_version(path) == version;
}

std::vector<uint32_t> list_intact_positions(const Json& manifest, const Path& directory) {
  std::vector<uint32_t> positions;
  if (!manifest.contains(kIncrementalMember) || !manifest.contains("parts")) return positions;
  for (uint32_t position = 0; const Json& part : manifest["parts"]) {
    if (part.contains("size_bytes") && part["size_bytes"].is_number_unsigned() &&
        is_file_unchanged(directory / get_manifest_string(part, "file"), part["size_bytes"],
                          get_manifest_string(part, kFileVersionMember)))
      positions.push_back(position);
    ++position;
  }
  return positions;
}

struct StagedPart {
  Path path;
  PartFiles files;
  uint32_t report_hash = 0;

  Path get_file_path(size_t file_index) const {
    return files[file_index].partition.empty() ? path : get_partition_file_path(path, file_index);
  }
};

// A staged part's name is INDEX-RECORD_COUNT-REPORT_HASH. Versions up to 0.3.0 wrote no hash.
std::map<uint32_t, StagedPart> list_staged_parts(const Path& staging) {
  static const std::regex pattern(R"((\d{1,9})-(\d{1,19})(?:-(\d{1,10}))?)");
  std::map<uint32_t, StagedPart> parts;
  for (const std::string& name : list_names(staging)) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const Path path = staging / name;
      if (fs::is_directory(path) && !fs::exists(path / kPartitionListName)) continue;  // Its removal was interrupted.
      StagedPart& part = parts[std::stoul(match[1])];
      part = {.path = path, .report_hash = match[3].matched ? static_cast<uint32_t>(std::stoul(match[3])) : 0};
      if (fs::is_directory(path)) {
        part.files = read_partition_list(path);
      } else {
        part.files.push_back({.record_count = std::stoull(match[2]), .size = fs::file_size(path)});
      }
    }
  }
  return parts;
}

// Returns the relative paths of the files of the parts `indexes`.
std::set<std::string> list_part_names(const Json& manifest, const std::set<uint32_t>& indexes) {
  std::set<std::string> names;
  for (const Json& part : manifest.at("parts")) {
    if (indexes.contains(get_part_index(part))) names.insert(part["file"].get<std::string>());
  }
  return names;
}

// Returns the parts of `manifest` whose files are complete, each in the first of `directories` that has it.
std::map<uint32_t, PartFiles> list_manifest_parts(const Json& manifest, const std::vector<Path>& directories) {
  std::map<uint32_t, PartFiles> parts;
  for (uint32_t index = 0; index < manifest.value("range_count", 0U); ++index) parts.try_emplace(index);
  std::set<uint32_t> incomplete_indexes;
  for (const Json& part : manifest.at("parts")) {
    const uint32_t index = get_part_index(part);
    Path path = part["file"].get<std::string>();
    std::error_code error;
    uint64_t size = 0;
    for (const Path& directory : directories) {
      size = fs::file_size(directory / path, error);
      if (error) size = fs::file_size(get_hidden_path(directory / path), error);
      if (!error) break;
    }
    if (error || part.at("size_bytes") != size) incomplete_indexes.insert(index);
    parts[index].push_back({part.at("record_count"), size, part.value("partition", path.remove_filename().string())});
  }
  for (const uint32_t index : incomplete_indexes) parts.erase(index);
  return parts;
}

// Throws if the file system makes one directory of two partitions, such as "Acme" and "ACME".
void create_partitions(const Path& directory, std::set<Path> partitions) {
  for (const Path& partition : partitions) fs::create_directory(directory / partition);
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (!entry.is_symlink() && entry.is_directory()) partitions.erase(entry.path().lexically_relative(directory));
  }
  if (partitions.empty()) return;
  throw_error(ErrorCode::kIo,
              "the output file system does not distinguish the partition {:?} from another; it may ignore case",
              partitions.begin()->string());
}

// Returns the accessible assemblies of all exports.
std::vector<Path> list_assemblies(const Path& directory) {
  std::vector<Path> assemblies;
  if (!fs::is_directory(directory)) return assemblies;
  if (find_moved_assembly(directory)) assemblies.push_back(get_exchange_path(directory));
  for (const std::string& name : list_names(directory)) {
    const Path assembly = directory / name / kAssemblyName;
    if (std::error_code error; is_staging_name(name) && fs::exists(assembly / kExportManifestName, error))
      assemblies.push_back(assembly);
  }
  return assemblies;
}

void record_generation(const Json& manifest, DirectoryInventory& inventory) {
  int64_t& generation = inventory.generations[get_manifest_string(manifest, "export_id")];
  // Version 0.2.0 wrote only the second, which is a lower bound of the first.
  for (const char* name : {"generation", "submit_unix_ms"}) {
    if (manifest.contains(name) && manifest[name].is_number_integer())
      generation = std::max(generation, manifest[name].get<int64_t>());
  }
}

}  // namespace

std::string shorten_partition(std::string_view partition) {
  std::string path;
  for (const auto level : std::views::split(partition, '/')) {
    std::string_view name(level);
    if (name.empty()) continue;
    const std::string suffix = name.size() > NAME_MAX ? format_text("~{:016x}", hash_bytes(view_bytes(name))) : "";
    if (!suffix.empty()) {
      size_t size = NAME_MAX - suffix.size();
      // Neither a UTF-8 sequence nor an escape is cut.
      while ((name[size] & 0xC0) == 0x80 || name.substr(size - 2, 2).contains('%')) --size;
      name = name.substr(0, size);
    }
    path.append(name).append(suffix) += '/';
  }
  return path;
}

std::string format_part_name(uint32_t index, const ExportTarget& target) {
  const auto format_name = get_format_name(target.format);
  return format_text("part-{:06}-{}.{}", index, format_export_key(target.export_id, format_name), format_name);
}

uint32_t get_part_index(const Json& manifest_part) {
  const Path path = manifest_part.at("file").get<std::string>();
  const std::string name = path.filename();
  const auto is_level = [](const Path& level) { return level.native().contains('='); };
  check_input(is_part_name(name) && std::ranges::all_of(path.parent_path(), is_level),
              "the manifest's file {:?} is not a part", path.string());
  return std::stoul(name.substr(name.find('-') + 1));
}

Path get_partition_file_path(const Path& part_directory, size_t file_index) {
  return part_directory / std::to_string(file_index);
}

void write_partition_list(const Path& part_directory, const PartFiles& files) {
  write_file_durably(part_directory / kPartitionListName, encode_stored_record(files, kNewestFeatureVersion), 0666);
}

uint64_t hash_manifest(const Json& manifest) { return hash_bytes(view_bytes(format_json(manifest))); }

std::string read_file_version(const Path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? format_text("{}.{:09}", status.st_mtim.tv_sec, status.st_mtim.tv_nsec) : "";
}

ExportDirectory::ExportDirectory(ExportTarget target) : target_(std::move(target)), directory_(target_.directory) {
  check_input(directory_.is_absolute(), "output directory \"{}\" is not absolute", target_.directory);
  check_input(target_.format <= OutputFormat::kRaw, "unknown output format {}", std::to_underlying(target_.format));
  staging_ = get_staging_path(directory_, target_.export_id, get_format_name(target_.format));
  assembly_ = staging_ / kAssemblyName;
}

void ExportDirectory::create_directory() const {
  std::vector<Path> new_paths;
  for (Path path = fs::weakly_canonical(directory_); !fs::exists(path); path = path.parent_path())
    new_paths.push_back(path);
  create_directories_durably(directory_);
  for (const Path& path : std::views::reverse(new_paths)) inherit_owner(path);
}

void ExportDirectory::inherit_owner(const Path& path) const { try_inherit_owner(path, target_.exporter_user_ids); }

std::string ExportDirectory::prepare_staging() const {
  const Path id_directory = staging_ / "id";
  if (!fs::exists(id_directory) || fs::is_empty(id_directory)) {
    create_directories_durably(staging_);
    start_listing_watch(directory_);
    // Renaming onto a directory that has an entry fails, so the first process chooses the ID.
    const std::string id = generate_random_id();
    const Path candidate = staging_ / ("id." + id);
    fs::create_directories(candidate / id);
    inherit_owner(staging_);
    inherit_owner(candidate);
    std::error_code error;
    fs::rename(candidate, id_directory, error);
  }
  const std::vector<std::string> names = list_names(id_directory);
  if (names.empty()) throw_error(ErrorCode::kIo, "cannot create {}", id_directory.string());
  return names.front();
}

Json ExportDirectory::read_manifest() const { return read_manifest_in(directory_); }

Path ExportDirectory::locate_assembly() const {
  return find_moved_assembly(directory_) == assembly_ ? get_exchange_path(directory_) : assembly_;
}

Json ExportDirectory::read_own_manifest() const {
  for (const Path& directory : {locate_assembly(), directory_}) {
    if (Json manifest = read_manifest_in(directory); is_own_manifest(manifest)) return manifest;
  }
  return nullptr;
}

Path ExportDirectory::resolve_source(const std::string& source) const {
  const Path path = source;
  check_input(path.is_relative() && !std::ranges::contains(path, Path("..")), "source={:?} is outside the export",
              source);
  return directory_ / path;
}

void ExportDirectory::verify_source(const PartFile& file) const {
  if (const Path path = resolve_source(file.source); !is_file_unchanged(path, file.size, file.version))
    throw_error(ErrorCode::kUnavailable, "{} has changed or is missing", path.string());
}

bool ExportDirectory::is_own_manifest(const Json& manifest) const {
  return get_manifest_string(manifest, "export_id") == target_.export_id &&
         get_manifest_string(manifest, "format") == get_format_name(target_.format) &&
         manifest.value("format_version", Json()) == kExportManifestVersion;
}

bool ExportDirectory::has_own_part_names(const Json& manifest) const {
  const std::string file = get_first_file(manifest);
  return is_own_manifest(manifest) &&
         (file.empty() || file.ends_with(format_part_name(get_part_index(manifest["parts"][0]), target_)));
}

DirectoryInventory ExportDirectory::read_inventory() const {
  DirectoryInventory inventory;
  if (!fs::exists(directory_)) return inventory;
  std::error_code error;
  inventory.has_temporary_files = fs::exists(get_exchange_path(directory_), error);
  if (fs::exists(staging_)) {
    inventory.has_temporary_files = true;
    for (const auto& [index, part] : list_staged_parts(staging_)) {
      inventory.parts[index] = part.files;
      if (part.report_hash != 0) inventory.report_hashes[index] = part.report_hash;
    }
    const Path assembly = locate_assembly();
    const Json manifest = read_manifest_in(assembly);
    inventory.has_assembly = has_own_part_names(manifest);
    // An interrupted replacement in place has moved some of the files.
    if (inventory.has_assembly) {
      std::map<uint32_t, PartFiles> assembled_parts = list_manifest_parts(manifest, {assembly, directory_});
      inventory.assembled_indexes.assign_range(std::views::keys(assembled_parts));
      inventory.parts.merge(assembled_parts);
    }
  }
  for (const Path& assembly : list_assemblies(directory_)) record_generation(read_manifest_in(assembly), inventory);
  const Json manifest = read_manifest();
  if (manifest.is_null()) return inventory;
  record_generation(manifest, inventory);
  inventory.published = {.export_id = get_manifest_string(manifest, "export_id"),
                         .job_id = get_manifest_string(manifest, "job_id"),
                         .manifest_hash = hash_manifest(manifest),
                         .batch_id = get_manifest_string(manifest, "batch_id")};
  if (manifest.contains("submit_unix_ms") && manifest["submit_unix_ms"].is_number_integer())
    inventory.published.submit_unix_ms = manifest["submit_unix_ms"];
  if (!is_own_manifest(manifest)) {
    if (get_manifest_string(manifest, "format") == get_format_name(target_.format))
      inventory.intact_positions = list_intact_positions(manifest, directory_);
    return inventory;
  }
  std::map<uint32_t, PartFiles> published_parts = list_manifest_parts(manifest, {directory_});
  inventory.published_indexes.assign_range(std::views::keys(published_parts));
  if (has_own_part_names(manifest)) inventory.parts.merge(published_parts);
  return inventory;
}

Path ExportDirectory::get_temporary_path(uint64_t task_id) const {
  return staging_ / format_text("{:016x}.tmp", task_id);
}

void ExportDirectory::stage_part(uint64_t task_id, uint32_t index, uint64_t record_count, uint32_t report_hash) const {
  const Path temporary_path = get_temporary_path(task_id);
  try {
    fs::rename(temporary_path, staging_ / format_text("{}-{}-{}", index, record_count, report_hash));
  } catch (const fs::filesystem_error& error) {
    // Another task has staged the same partitioned part.
    if (error.code() != std::errc::directory_not_empty && error.code() != std::errc::file_exists) throw;
    fs::remove_all(temporary_path);
  }
}

std::string ExportDirectory::stage_merged_file(uint64_t task_id, const PartFile& kept_file) const {
  const std::string name =
      format_text("merged-{:016x}", hash_bytes(view_bytes(kept_file.partition + kept_file.source)));
  fs::rename(get_temporary_path(task_id), staging_ / name);
  return staging_.filename() / name;
}

void ExportDirectory::move_staged_parts(const std::set<uint32_t>& indexes) const {
  for (const auto& [index, part] : list_staged_parts(staging_)) {
    if (!indexes.contains(index)) continue;
    for (size_t file_index = 0; const PartFile& file : part.files) {
      // An interrupted call may have moved some of the files.
      if (const Path path = part.get_file_path(file_index++); fs::exists(path))
        move_part_file(
            path, get_hidden_path(assembly_ / (shorten_partition(file.partition) + format_part_name(index, target_))));
    }
    evaluate_failpoint("export.after_install");
  }
}

void ExportDirectory::link_file(const FileLink& link) const {
  const Path source = resolve_source(link.file.source);
  const Path destination = get_hidden_path(assembly_ / link.name);
  verify_source(link.file);
  fs::remove(destination);
  std::error_code error;
  fs::create_hard_link(source, destination, error);
  if (!error) return;
  // The file system has no hard links, or the file is another user's.
  const Path copy = get_temporary_path(generate_random_bits());
  fs::copy_file(source, copy);
  fs::last_write_time(copy, fs::last_write_time(source));
  File::open_for_reading(copy).sync_data();
  verify_source(link.file);
  fs::rename(copy, destination);
}

void ExportDirectory::assemble_export(const Json& manifest, const std::set<uint32_t>& indexes,
                                      std::span<const FileLink> links) const {
  const std::set<std::string> names = list_part_names(manifest, indexes);
  clear_exchange_path(directory_);
  fs::create_directory(assembly_);
  inherit_owner(assembly_);
  hide_part_files(assembly_);  // A power loss during an exchange can leave final names.
  std::set<std::string> hidden_names;
  for (const std::string& name : names) hidden_names.insert(get_hidden_path(name));
  remove_parts_except(assembly_, hidden_names, read_level_names(assembly_));
  evaluate_failpoint("export.after_clear");
  write_file_durably(assembly_ / kExportManifestName, view_bytes(format_json(manifest, 1) + '\n'), 0666);
  inherit_owner(assembly_ / kExportManifestName);
  const std::set<Path> partitions = list_partitions(names);
  create_partitions(assembly_, partitions);
  for (const Path& partition : partitions) inherit_owner(assembly_ / partition);
  if (!manifest.contains(kIncrementalMember)) move_staged_parts(indexes);
  for (const FileLink& link : links) {
    check_input(names.contains(link.name), "the manifest does not list {:?}", link.name);
    link_file(link);
    evaluate_failpoint("export.after_install");
  }
  for (const std::string& name : names) {
    if (!fs::exists(get_hidden_path(assembly_ / name)) && !fs::exists(directory_ / name))
      throw_error(ErrorCode::kIo, "{} is missing", get_hidden_path(assembly_ / name).string());
  }
  sync_part_names(assembly_, names);
  sync_directory(staging_);

  // The caller's shell would be left in the deleted version of its working directory.
  std::error_code error;
  if (target_.is_export_root || fs::equivalent(directory_, ".", error)) return;
  // The committed assembly passes through this directory, whose name must therefore be durable.
  const Path exchange_directory = get_exchange_path(directory_).parent_path();
  if (fs::create_directory(exchange_directory, error)) sync_directory(exchange_directory.parent_path());
}

void ExportDirectory::publish_export(const std::set<uint32_t>& indexes) const {
  evaluate_failpoint("export.before_manifest");
  if (const Json manifest = read_manifest_in(assembly_); is_own_manifest(manifest)) {
    remove_other_staging(true);
    const std::set<std::string> names = list_part_names(manifest, indexes);
    fs::last_write_time(assembly_ / kExportManifestName, fs::file_time_type::clock::now());  // The time of publication.
    const bool is_same_export = has_own_part_names(read_manifest());
    if (is_same_export || !try_exchange_directory(directory_, assembly_, names))
      replace_files_in_place(directory_, assembly_, names, is_same_export);
  } else if (!is_own_manifest(read_manifest())) {
    throw_error(ErrorCode::kIo, "{} is missing", (assembly_ / kExportManifestName).string());
  }
  evaluate_failpoint("export.after_manifest");
  remove_staging();
}

void ExportDirectory::remove_staging() const {
  if (!fs::exists(directory_)) return;
  clear_exchange_path(directory_);
  remove_staging_tree(staging_);
}

void ExportDirectory::remove_abandoned_files() const {
  clear_exchange_path(directory_);
  remove_other_staging(false);
}

void ExportDirectory::remove_other_staging(bool removes_assemblies) const {
  for (const std::string& name : list_names(directory_)) {
    const Path staging = directory_ / name;
    if (!is_staging_name(name) || staging == staging_) continue;
    if (std::error_code error; removes_assemblies || !fs::exists(staging / kAssemblyName / kExportManifestName, error))
      remove_staging_tree(staging);
  }
}

}  // namespace tercet
