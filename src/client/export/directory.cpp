#include "client/export/directory.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ranges>
#include <regex>
#include <thread>

#include "base/directory.h"
#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "base/message.h"
#include "client/export/attributes.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// Readers of a Parquet directory skip names that start with an underscore.
constexpr std::string_view kStagingPrefix = "_staging-";
constexpr std::string_view kPartitionListName = "files";
constexpr std::string_view kAssemblyName = "assembly";
// A reader that has just opened the replaced directory needs it to stay complete until its listing ends.
constexpr Duration kListingGracePeriod = 100ms;

struct StagedPart {
  Path path;
  PartFiles files;
  uint32_t report_hash = 0;

  Path get_file_path(size_t file_index) const {
    return files[file_index].partition.empty() ? path : get_partition_file_path(path, file_index);
  }
};

std::vector<std::string> list_names(const Path& directory) {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(directory)) names.push_back(entry.path().filename());
  return names;
}

// Within the output directory, an assembled file has a name that no reader's pattern for parts or extensions matches.
Path get_hidden_path(const Path& path) { return path.parent_path() / format_text("_{}.tmp", path.filename().native()); }

bool is_part_or_hidden_name(const std::string& name) {
  return is_part_name(name.starts_with('_') && name.ends_with(".tmp") ? Path(name.substr(1)).stem().string() : name);
}

// A staged part's name is INDEX-RECORD_COUNT-REPORT_HASH. Versions up to 0.3.0 wrote no hash.
std::map<uint32_t, StagedPart> list_staged_parts(const Path& staging) {
  static const std::regex pattern(R"((\d{1,9})-(\d{1,19})(?:-(\d{1,10}))?)");
  std::map<uint32_t, StagedPart> parts;
  for (const std::string& name : list_names(staging)) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const Path path = staging / name;
      if (fs::is_directory(path) && !fs::exists(path / kPartitionListName)) continue;  // Its removal was interrupted.
      parts[std::stoul(match[1])] = {
          path,
          fs::is_directory(path) ? decode_message<PartFiles>(view_bytes(read_file(path / kPartitionListName)))
                                 : PartFiles{{.record_count = std::stoull(match[2]), .size = fs::file_size(path)}},
          match[3].matched ? static_cast<uint32_t>(std::stoul(match[3])) : 0};
    }
  }
  return parts;
}

// A late task can add a file during the removal, and whatever remains is harmless.
void remove_staging_tree(const Path& staging) {
  std::error_code error;
  for (int attempt = 0; attempt < 3 && (attempt == 0 || error); ++attempt) fs::remove_all(staging, error);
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

Json read_manifest_in(const Path& directory) {
  if (!fs::is_regular_file(directory / kExportManifestName)) return nullptr;
  const Json manifest = Json::parse(read_file(directory / kExportManifestName), nullptr, false);
  return manifest.is_object() ? manifest : Json();
}

// Returns an empty string unless `manifest` has the string `name`.
std::string get_manifest_string(const Json& manifest, const std::string& name) {
  return manifest.contains(name) && manifest[name].is_string() ? manifest[name].get<std::string>() : "";
}

// Returns the "NAME=" of a partition's name, or else an empty string.
std::string get_level_name(const std::string& name) { return name.substr(0, name.find('=') + 1); }

// Returns the path of the first part, or an empty string.
std::string get_first_file(const Json& manifest) {
  const Json::json_pointer part("/parts/0");
  return manifest.contains(part) ? get_manifest_string(manifest[part], "file") : "";
}

// Returns the names of the first partition levels of the exports that have files in `directory`. The marker of an
// unfinished replacement lists them, one per line.
std::set<std::string> read_level_names(const Path& directory) {
  std::set<std::string> names = {get_level_name(get_first_file(read_manifest_in(directory)))};
  if (!fs::is_regular_file(directory / kIncompleteMarkerName)) return names;
  const std::string marker_text = read_file(directory / kIncompleteMarkerName);
  for (const auto line : std::views::split(marker_text, '\n')) names.insert(get_level_name({line.begin(), line.end()}));
  return names;
}

// A directory with a manifest is another export.
bool is_partition(const Path& path) {
  return path.filename().native().contains('=') && fs::is_directory(fs::symlink_status(path)) &&
         !fs::exists(path / kExportManifestName);
}

void hide_part_files(const Path& assembly) {
  for (const std::string& name : list_names(assembly)) {
    const Path path = assembly / name;
    if (is_part_name(name)) fs::rename(path, get_hidden_path(path));
    if (is_partition(path)) hide_part_files(path);
  }
}

bool is_partition_of_only_parts(const Path& path) {
  return is_partition(path) && std::ranges::all_of(list_names(path), [&](const std::string& name) {
           return is_part_or_hidden_name(name) || name == kIncompleteMarkerName ||
                  is_partition_of_only_parts(path / name);
         });
}

// Returns the relative paths of the files of the parts `indexes`.
std::set<std::string> list_part_names(const Json& manifest, const std::set<uint32_t>& indexes) {
  std::set<std::string> names;
  for (const Json& part : manifest.at("parts")) {
    if (indexes.contains(get_part_index(part))) names.insert(part["file"].get<std::string>());
  }
  return names;
}

void move_part_file(const Path& source, const Path& destination) {
  fs::create_directories(destination.parent_path());
  fs::rename(source, destination);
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

// Returns the directories, of every level, of the relative paths `names`.
std::set<Path> list_partitions(const std::set<std::string>& names) {
  std::set<Path> partitions;
  for (Path path : names) {
    while (path.has_parent_path()) partitions.insert(path = path.parent_path());
  }
  return partitions;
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

// Makes the relative paths `names` durable.
void sync_part_names(const Path& directory, const std::set<std::string>& names) {
  for (const Path& partition : list_partitions(names)) {
    if (fs::exists(directory / partition)) sync_directory(directory / partition);
  }
  sync_directory(directory);
}

// Returns the entries that outlast an export. They include the lock.
std::vector<std::string> list_kept_names(const Path& directory) {
  std::vector<std::string> names = list_names(directory);
  const std::set<std::string> level_names = read_level_names(directory);
  std::erase_if(names, [&](const std::string& name) {
    return name == kExportManifestName || name == kIncompleteMarkerName || is_part_or_hidden_name(name) ||
           is_staging_name(name) ||
           (level_names.contains(get_level_name(name)) && is_partition_of_only_parts(directory / name));
  });
  return names;
}

// Calls `visit` with the relative path of each entry of `directory`, and of its partitions with one of `level_names`.
// A partition's path ends with '/', and follows its entries.
void visit_entries(const Path& directory, const std::set<std::string>& level_names,
                   const std::function<void(const Path&)>& visit, const Path& partition = {}) {
  for (const std::string& name : list_names(directory / partition)) {
    Path path = partition / name;
    if (is_partition(directory / path) && (!partition.empty() || level_names.contains(get_level_name(name)))) {
      path += '/';
      visit_entries(directory, level_names, visit, path);
    }
    visit(path);
  }
}

// Also removes unused partitions, and unless `keeps_markers` is set, the markers within partitions.
void remove_parts_except(const Path& directory, const std::set<std::string>& kept_names,
                         const std::set<std::string>& level_names, bool keeps_markers = false) {
  const auto is_obsolete = [&](const Path& path) {
    if (path.filename() == kIncompleteMarkerName) return !keeps_markers && path.has_parent_path();
    if (path.has_filename()) return !kept_names.contains(path) && is_part_or_hidden_name(path.filename());
    // A partition that is used again keeps its permissions.
    const auto kept_name = kept_names.lower_bound(path);
    return (kept_name == kept_names.end() || !kept_name->starts_with(path.native())) && fs::is_empty(directory / path);
  };
  visit_entries(directory, level_names, [&](const Path& path) {
    if (is_obsolete(path)) fs::remove(directory / path);
  });
}

// Adds a marker to each partition that has a part or gets one of `names`, since a reader may select only that one.
// Returns the markers' relative paths.
std::set<std::string> mark_partitions(const Path& directory, const std::set<std::string>& names,
                                      const std::set<std::string>& level_names) {
  std::set<std::string> marker_names;
  const auto add_marker = [&](const Path& path) {
    const Path marker = path.parent_path() / kIncompleteMarkerName;
    if (!path.has_parent_path() || !is_part_name(path.filename()) || !marker_names.insert(marker).second) return;
    fs::create_directories(directory / path.parent_path());
    const File file(directory / marker, O_RDONLY | O_CREAT, 0666);  // An empty file needs no free block.
  };
  visit_entries(directory, level_names, add_marker);
  std::ranges::for_each(names, add_marker);
  return marker_names;
}

void remove_manifest(const Path& directory) {
  if (fs::remove(directory / kExportManifestName)) sync_directory(directory);
}

// Returns where the directory's other version is during an exchange. The second level hides it from */*.parquet.
Path get_exchange_path(const Path& directory) {
  const Path canonical = fs::canonical(directory);
  const uint64_t name_hash = hash_bytes(view_bytes(canonical.filename().string()));
  return canonical.parent_path() / format_text(".exchange-{:016x}", name_hash) / "directory";
}

// If an exchange was interrupted after it moved an assembly to the exchange path, returns the assembly's former path.
// A completed exchange moves every staging directory out of `directory`.
std::optional<Path> find_moved_assembly(const Path& directory) {
  const Path other_version = get_exchange_path(directory);
  if (std::error_code error; !fs::exists(other_version, error)) return std::nullopt;
  const Json manifest = read_manifest_in(other_version);
  const Path staging =
      get_staging_path(directory, get_manifest_string(manifest, "export_id"), get_manifest_string(manifest, "format"));
  if (!fs::exists(staging) || fs::exists(staging / kAssemblyName)) return std::nullopt;
  return staging / kAssemblyName;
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

// Moves an assembly back. Deletes a replaced version, but first returns the files that were added to it meanwhile.
void clear_exchange_path(const Path& directory) {
  const Path replaced = get_exchange_path(directory);
  if (const std::optional<Path> assembly = find_moved_assembly(directory)) {
    hide_part_files(replaced);
    fs::rename(replaced, *assembly);
  } else if (std::error_code error; fs::exists(replaced, error)) {
    for (const std::string& name : list_kept_names(replaced)) {
      if (is_partition_of_only_parts(replaced / name)) continue;  // An interrupted removal has left it.
      // An absent file has the earliest time.
      if (fs::last_write_time(replaced / name, error) > fs::last_write_time(directory / name, error))
        fs::rename(replaced / name, directory / name);
    }
  }
  remove_staging_tree(replaced.parent_path());
}

// Gives `copy` a hard link to each kept entry of `directory`. A subdirectory can have none.
bool try_link_kept_entries(const Path& directory, const Path& copy) {
  for (const std::string& name : list_kept_names(copy)) fs::remove_all(copy / name);  // Of an interrupted exchange.
  return std::ranges::all_of(list_kept_names(directory), [&](const std::string& name) {
    return link((directory / name).c_str(), (copy / name).c_str()) == 0;
  });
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

uint64_t sum_part_files(const PartFiles& files, uint64_t PartFile::* member) {
  uint64_t sum = 0;
  for (const PartFile& file : files) sum += file.*member;
  return sum;
}

Path get_partition_file_path(const Path& part_directory, size_t file_index) {
  return part_directory / std::to_string(file_index);
}

void write_partition_list(const Path& part_directory, const PartFiles& files) {
  write_file_durably(part_directory / kPartitionListName, encode_message(files), 0666);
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
    const Path assembly = find_moved_assembly(directory_) == assembly_ ? get_exchange_path(directory_) : assembly_;
    const Json manifest = read_manifest_in(assembly);
    inventory.has_assembly = has_own_part_names(manifest);
    // An interrupted replacement in place has moved some of the files.
    if (inventory.has_assembly) inventory.parts.merge(list_manifest_parts(manifest, {assembly, directory_}));
  }
  for (const Path& assembly : list_assemblies(directory_)) record_generation(read_manifest_in(assembly), inventory);
  const Json manifest = read_manifest();
  if (manifest.is_null()) return inventory;
  record_generation(manifest, inventory);
  inventory.published = {.export_id = get_manifest_string(manifest, "export_id"),
                         .job_id = get_manifest_string(manifest, "job_id"),
                         .manifest_hash = hash_bytes(view_bytes(format_json(manifest))),
                         .batch_id = get_manifest_string(manifest, "batch_id")};
  if (manifest.contains("submit_unix_ms") && manifest["submit_unix_ms"].is_number_integer())
    inventory.published.submit_unix_ms = manifest["submit_unix_ms"];
  if (!is_own_manifest(manifest)) return inventory;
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

void ExportDirectory::assemble_export(const Json& manifest, const std::set<uint32_t>& indexes) const {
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

bool ExportDirectory::try_exchange_directory(const std::set<std::string>& names) const {
  const Path canonical = fs::canonical(directory_);
  const Path other_version = get_exchange_path(canonical);
  const auto is_assembled = [&](const std::string& name) { return fs::exists(get_hidden_path(assembly_ / name)); };
  const auto try_copy_partition_attributes = [&](const Path& partition) {
    return !fs::exists(canonical / partition) || try_copy_attributes(canonical / partition, assembly_ / partition);
  };
  std::error_code error;
  if (!fs::exists(other_version.parent_path(), error) || !std::ranges::all_of(names, is_assembled) ||
      !try_link_kept_entries(canonical, assembly_) || !try_copy_attributes(canonical, assembly_) ||
      !std::ranges::all_of(list_partitions(names), try_copy_partition_attributes))
    return false;
  sync_directory(assembly_);
  fs::rename(assembly_, other_version, error);
  if (error) return false;
  for (const std::string& name : names) fs::rename(get_hidden_path(other_version / name), other_version / name);
  sync_part_names(other_version, names);
  evaluate_failpoint("export.before_exchange");
  if (syscall(SYS_renameat2, AT_FDCWD, other_version.c_str(), AT_FDCWD, canonical.c_str(), RENAME_EXCHANGE) != 0) {
    hide_part_files(other_version);
    fs::rename(other_version, assembly_);
    return false;
  }
  evaluate_failpoint("export.after_exchange");
  sync_directory(canonical.parent_path());
  if (fs::exists(other_version / kExportManifestName)) std::this_thread::sleep_for(kListingGracePeriod);
  return true;
}

void ExportDirectory::replace_files_in_place(const std::set<std::string>& names) const {
  std::set<std::string> level_names = read_level_names(directory_);
  level_names.merge(read_level_names(assembly_));
  std::set<std::string> changed_names;
  // The manifest of this same export stays true while its missing parts are added.
  if (!has_own_part_names(read_manifest())) {
    std::string marker_text = "The export in this directory is incomplete.\n";
    for (const std::string& name : level_names) marker_text += name + '\n';
    write_file_durably(staging_ / kIncompleteMarkerName, view_bytes(marker_text), 0666);
    fs::rename(staging_ / kIncompleteMarkerName, directory_ / kIncompleteMarkerName);
    changed_names = mark_partitions(directory_, {}, level_names);
    sync_part_names(directory_, changed_names);
    remove_manifest(directory_);
  }
  evaluate_failpoint("export.before_remove_parts");
  remove_parts_except(directory_, names, level_names, true);
  // New partitions need the space of the old parts.
  if (!fs::exists(directory_ / kExportManifestName)) mark_partitions(directory_, names, {});
  for (const std::string& name : names) {
    if (const Path path = get_hidden_path(assembly_ / name); fs::exists(path)) move_part_file(path, directory_ / name);
    evaluate_failpoint("export.after_replace_part");
  }
  remove_parts_except(directory_, names, level_names);
  fs::remove(directory_ / kIncompleteMarkerName);
  changed_names.insert_range(names);
  sync_part_names(directory_, changed_names);
  fs::rename(assembly_ / kExportManifestName, directory_ / kExportManifestName);
  sync_directory(directory_);
}

void ExportDirectory::publish_export(const std::set<uint32_t>& indexes) const {
  evaluate_failpoint("export.before_manifest");
  if (const Json manifest = read_manifest_in(assembly_); is_own_manifest(manifest)) {
    remove_other_staging(true);
    const std::set<std::string> names = list_part_names(manifest, indexes);
    fs::last_write_time(assembly_ / kExportManifestName, fs::file_time_type::clock::now());  // The time of publication.
    if (has_own_part_names(read_manifest()) || !try_exchange_directory(names)) replace_files_in_place(names);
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
