#include "client/export/directory.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <regex>
#include <thread>

#include "base/directory.h"
#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "base/message.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kManifestName = "_manifest.json";
// Readers of a Parquet directory skip names that start with an underscore.
constexpr std::string_view kStagingPrefix = "_staging-";
constexpr std::string_view kLockName = "_export.lock";
constexpr std::string_view kPartitionListName = "files";
// While files are replaced one by one, this invalid file fails a reader of *.parquet that ignores the manifest.
constexpr std::string_view kIncompleteMarkerName = "part-incomplete.parquet";
// A reader that has just opened the replaced directory needs it to stay complete until its listing ends.
constexpr Duration kListingGracePeriod = 100ms;

struct StagedPart {
  Path path;
  PartFiles files;

  Path get_file_path(size_t file_index) const {
    return files[file_index].partition.empty() ? path : get_partition_file_path(path, file_index);
  }
};

std::vector<std::string> list_names(const Path& directory) {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(directory)) names.push_back(entry.path().filename());
  return names;
}

// A staged part's name is INDEX-RECORD_COUNT.
std::map<uint32_t, StagedPart> list_staged_parts(const Path& staging) {
  static const std::regex pattern(R"((\d{1,9})-(\d{1,19}))");
  std::map<uint32_t, StagedPart> parts;
  for (const std::string& name : list_names(staging)) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const Path path = staging / name;
      parts[std::stoul(match[1])] = {
          path, fs::is_directory(path)
                    ? decode_message<PartFiles>(view_bytes(read_file(path / kPartitionListName)))
                    : PartFiles{{.record_count = std::stoull(match[2]), .size = fs::file_size(path)}}};
    }
  }
  return parts;
}

// A late task can add a file during the removal, and whatever remains is harmless.
void remove_staging_tree(const Path& staging) {
  std::error_code error;
  for (int attempt = 0; attempt < 3 && (attempt == 0 || error); ++attempt) fs::remove_all(staging, error);
}

bool is_part_name(const std::string& name) {
  static const std::regex pattern(R"(part-\d{6}\.(parquet|csv|raw))");
  return std::regex_match(name, pattern);
}

bool is_staging_name(const std::string& name) {
  static const std::regex pattern(std::string(kStagingPrefix) + "[0-9a-f]{16}");
  return std::regex_match(name, pattern);
}

Json read_manifest_in(const Path& directory) {
  if (!fs::is_regular_file(directory / kManifestName)) return nullptr;
  const Json manifest = Json::parse(read_file(directory / kManifestName), nullptr, false);
  return manifest.is_object() ? manifest : Json();
}

// Returns the "NAME=" of a partition's name, or else an empty string.
std::string get_level_name(const std::string& name) { return name.substr(0, name.find('=') + 1); }

// Returns the name of the first partition level of the export in `directory`.
std::string read_level_name(const Path& directory) {
  const Json manifest = read_manifest_in(directory);
  const Json::json_pointer file("/parts/0/file");
  return manifest.contains(file) && manifest[file].is_string() ? get_level_name(manifest[file]) : "";
}

// A directory with a manifest is another export.
bool is_partition(const Path& path) {
  return path.filename().native().contains('=') && fs::is_directory(fs::symlink_status(path)) &&
         !fs::exists(path / kManifestName);
}

bool is_partition_of_only_parts(const Path& path) {
  return is_partition(path) && std::ranges::all_of(list_names(path), [&](const std::string& name) {
           return is_part_name(name) || is_partition_of_only_parts(path / name);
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

// Makes the relative paths `names` durable.
void sync_part_names(const Path& directory, const std::set<std::string>& names) {
  std::set<Path> partitions;
  for (Path path : names) {
    while (path.has_parent_path()) partitions.insert(path = path.parent_path());
  }
  for (const Path& partition : partitions) {
    if (fs::exists(directory / partition)) sync_directory(directory / partition);
  }
  sync_directory(directory);
}

// Returns the entries that outlast an export. They include the lock.
std::vector<std::string> list_kept_names(const Path& directory) {
  std::vector<std::string> names = list_names(directory);
  const std::string level_name = read_level_name(directory);
  std::erase_if(names, [&](const std::string& name) {
    return name == kManifestName || name == kIncompleteMarkerName || is_part_name(name) || is_staging_name(name) ||
           (get_level_name(name) == level_name && is_partition_of_only_parts(directory / name));
  });
  return names;
}

// Of the subdirectories of `directory`, it enters only the partitions with one of `level_names`.
void remove_parts_except(const Path& directory, const std::set<std::string>& kept_names,
                         const std::set<std::string>& level_names, const std::string& partition = "") {
  for (const std::string& name : list_names(directory / partition)) {
    const Path path = directory / (partition + name);
    if (is_part_name(name) && !kept_names.contains(partition + name)) fs::remove(path);
    if (!is_partition(path) || (partition.empty() && !level_names.contains(get_level_name(name)))) continue;
    remove_parts_except(directory, kept_names, level_names, partition + name + '/');
    if (fs::is_empty(path)) fs::remove(path);
  }
}

void remove_manifest(const Path& directory) {
  if (fs::remove(directory / kManifestName)) sync_directory(directory);
}

// Returns where the directory's other version is during an exchange. The second level hides it from */*.parquet.
Path get_exchange_path(const Path& directory) {
  const Path canonical = fs::canonical(directory);
  const uint64_t name_hash = hash_bytes(view_bytes(canonical.filename().string()));
  return canonical.parent_path() / std::format(".exchange-{:016x}", name_hash) / "directory";
}

// Deletes the version that an exchange has replaced, but first returns the files that were added to it meanwhile.
void remove_replaced_version(const Path& directory) {
  const Path replaced = get_exchange_path(directory);
  if (std::error_code error; fs::exists(replaced, error)) {
    for (const std::string& name : list_kept_names(replaced)) {
      if (is_partition_of_only_parts(replaced / name)) continue;  // An interrupted removal has left it.
      // An absent file has the earliest time.
      if (fs::last_write_time(replaced / name, error) > fs::last_write_time(directory / name, error))
        fs::rename(replaced / name, directory / name);
    }
  }
  remove_staging_tree(replaced.parent_path());
}

// Gives `copy` the owner and mode of `directory`, and a hard link to each of its kept entries. A subdirectory has none.
bool try_copy_kept_entries(const Path& directory, const Path& copy) {
  struct stat status{};
  return stat(directory.c_str(), &status) == 0 && chown(copy.c_str(), status.st_uid, status.st_gid) == 0 &&
         chmod(copy.c_str(), status.st_mode) == 0 &&
         std::ranges::all_of(list_kept_names(directory), [&](const std::string& name) {
           fs::remove(copy / name);
           return link((directory / name).c_str(), (copy / name).c_str()) == 0;
         });
}

bool is_linked(const File& file) {
  struct stat file_status{};
  struct stat path_status{};
  return fstat(file.get_descriptor(), &file_status) == 0 && stat(file.get_path().c_str(), &path_status) == 0 &&
         file_status.st_ino == path_status.st_ino;
}

}  // namespace

ExportLock::ExportLock(const Path& directory) {
  create_directories_durably(directory);
  // The previous holder removes the file before it releases the lock.
  while (!is_linked(file_)) {
    file_ = File(directory / kLockName, O_RDWR | O_CREAT | O_NOFOLLOW, 0666);
    // Other errors mean that the file system has no locks.
    if (flock(file_.get_descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
      throw_error(ErrorCode::kConflict, "another export is writing to {}", directory.string());
  }
}

ExportLock::~ExportLock() { unlink(file_.get_path().c_str()); }

std::string format_part_name(uint32_t index, OutputFormat format) {
  return std::format("part-{:06}.{}", index, get_format_name(format));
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
  const std::string key = std::format("{}.{}", target_.export_id, get_format_name(target_.format));
  staging_ = directory_ / std::format("{}{:016x}", kStagingPrefix, hash_bytes(view_bytes(key)));
  assembly_ = staging_ / "assembly";
}

std::string ExportDirectory::prepare_staging() const {
  const Path id_directory = staging_ / "id";
  if (!fs::exists(id_directory) || fs::is_empty(id_directory)) {
    create_directories_durably(staging_);
    // Renaming onto a directory that has an entry fails, so the first process chooses the ID.
    const std::string id = generate_random_id();
    const Path candidate = staging_ / ("id." + id);
    fs::create_directories(candidate / id);
    std::error_code error;
    fs::rename(candidate, id_directory, error);
  }
  const std::vector<std::string> names = list_names(id_directory);
  if (names.empty()) throw_error(ErrorCode::kIo, "cannot create {}", id_directory.string());
  return names.front();
}

Json ExportDirectory::read_manifest() const { return read_manifest_in(directory_); }

bool ExportDirectory::has_own_manifest(const Path& directory) const {
  Json manifest = read_manifest_in(directory);
  return manifest["format_version"] == kExportManifestVersion && manifest["export_id"] == target_.export_id &&
         manifest["format"] == get_format_name(target_.format);
}

bool ExportDirectory::has_own_files() const { return fs::exists(staging_) || has_own_manifest(directory_); }

std::map<uint32_t, PartFiles> ExportDirectory::list_manifest_parts(const Path& directory) const {
  std::map<uint32_t, PartFiles> parts;
  if (!has_own_manifest(directory)) return parts;
  const Json manifest = read_manifest_in(directory);
  for (uint32_t index = 0; index < manifest.value("range_count", 0U); ++index) parts.try_emplace(index);
  std::set<uint32_t> incomplete_indexes;
  for (const Json& part : manifest.at("parts")) {
    const uint32_t index = get_part_index(part);
    Path path = part["file"].get<std::string>();
    std::error_code error;
    const uint64_t size = fs::file_size(directory / path, error);
    if (error || part.at("size_bytes") != size) incomplete_indexes.insert(index);
    parts[index].push_back({part.at("record_count"), size, path.remove_filename()});
  }
  for (const uint32_t index : incomplete_indexes) parts.erase(index);
  return parts;
}

std::map<uint32_t, PartFiles> ExportDirectory::list_published_parts() const { return list_manifest_parts(directory_); }

DirectoryInventory ExportDirectory::read_inventory() const {
  DirectoryInventory inventory{.directory_id = prepare_staging()};
  for (const auto& [index, part] : list_staged_parts(staging_)) inventory.parts[index] = part.files;
  inventory.parts.merge(list_manifest_parts(assembly_));
  inventory.parts.merge(list_published_parts());
  return inventory;
}

Path ExportDirectory::get_temporary_path(uint64_t task_id) const {
  return staging_ / std::format("{:016x}.tmp", task_id);
}

void ExportDirectory::stage_part(uint64_t task_id, uint32_t index, uint64_t record_count) const {
  const Path temporary_path = get_temporary_path(task_id);
  try {
    fs::rename(temporary_path, staging_ / std::format("{}-{}", index, record_count));
  } catch (const fs::filesystem_error& error) {
    // Another task has staged the same partitioned part.
    if (error.code() != std::errc::directory_not_empty && error.code() != std::errc::file_exists) throw;
    fs::remove_all(temporary_path);
  }
}

void ExportDirectory::assemble_export(const Json& manifest, const std::set<uint32_t>& indexes) const {
  const std::set<std::string> names = list_part_names(manifest, indexes);
  fs::create_directory(assembly_);
  remove_parts_except(assembly_, names, {read_level_name(assembly_)});
  evaluate_failpoint("export.after_clear");
  write_file_durably(assembly_ / kManifestName, view_bytes(format_json(manifest, 1) + '\n'), 0666);
  for (const auto& [index, part] : list_staged_parts(staging_)) {
    if (!indexes.contains(index)) continue;
    for (size_t file_index = 0; const PartFile& file : part.files) {
      // An interrupted call may have moved some of the files.
      if (const Path path = part.get_file_path(file_index++); fs::exists(path))
        move_part_file(path, assembly_ / (file.partition + format_part_name(index, target_.format)));
    }
    evaluate_failpoint("export.after_install");
  }
  const bool is_published = has_own_manifest(directory_);
  for (const std::string& name : names) {
    if (!fs::exists(assembly_ / name) && !(is_published && fs::exists(directory_ / name)))
      throw_error(ErrorCode::kIo, "{} is missing", (assembly_ / name).string());
  }
  sync_part_names(assembly_, names);
}

bool ExportDirectory::try_exchange_directory() const {
  // The caller's shell would be left in the deleted version of its working directory.
  std::error_code error;
  if (target_.is_export_root || fs::equivalent(directory_, ".", error)) return false;
  const Path canonical = fs::canonical(directory_);
  const Path other_version = get_exchange_path(canonical);
  if (!try_copy_kept_entries(canonical, assembly_) || !fs::create_directory(other_version.parent_path(), error))
    return false;
  fs::rename(assembly_, other_version, error);
  if (!error &&
      syscall(SYS_renameat2, AT_FDCWD, other_version.c_str(), AT_FDCWD, canonical.c_str(), RENAME_EXCHANGE) == 0) {
    sync_directory(canonical.parent_path());
    if (fs::exists(other_version / kManifestName)) std::this_thread::sleep_for(kListingGracePeriod);
    return true;
  }
  if (!error) fs::rename(other_version, assembly_);
  return false;
}

void ExportDirectory::replace_files_in_place(const std::set<uint32_t>& indexes) const {
  const std::set level_names = {read_level_name(directory_), read_level_name(assembly_)};
  // The manifest of this same export stays true while its missing parts are added.
  if (!has_own_manifest(directory_)) {
    remove_manifest(directory_);
    File::create_file(directory_ / kIncompleteMarkerName, 0666);
  }
  const std::set<std::string> names = list_part_names(read_manifest_in(assembly_), indexes);
  remove_parts_except(directory_, names, level_names);
  for (const std::string& name : names) {
    if (fs::exists(assembly_ / name)) move_part_file(assembly_ / name, directory_ / name);
  }
  fs::remove(directory_ / kIncompleteMarkerName);
  sync_part_names(directory_, names);
  fs::rename(assembly_ / kManifestName, directory_ / kManifestName);
  sync_directory(directory_);
}

void ExportDirectory::publish_export(const std::set<uint32_t>& indexes) const {
  evaluate_failpoint("export.before_manifest");
  remove_other_staging();
  const bool is_published = has_own_manifest(directory_);
  if (has_own_manifest(assembly_)) {
    fs::last_write_time(assembly_ / kManifestName, fs::file_time_type::clock::now());  // The time of publication.
    if (is_published || !try_exchange_directory()) replace_files_in_place(indexes);
  } else if (!is_published) {
    throw_error(ErrorCode::kIo, "{} is missing", (assembly_ / kManifestName).string());
  }
  evaluate_failpoint("export.after_manifest");
  remove_staging();
  remove_replaced_version(directory_);
}

void ExportDirectory::withdraw_export() const {
  if (!has_own_manifest(directory_)) return;
  const std::string level_name = read_level_name(directory_);
  remove_manifest(directory_);
  remove_parts_except(directory_, {}, {level_name});
}

void ExportDirectory::remove_staging() const { remove_staging_tree(staging_); }

void ExportDirectory::remove_other_staging() const {
  remove_replaced_version(directory_);
  for (const std::string& name : list_names(directory_)) {
    if (is_staging_name(name) && directory_ / name != staging_) remove_staging_tree(directory_ / name);
  }
}

}  // namespace tercet
