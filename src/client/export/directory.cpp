#include "client/export/directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <deque>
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
#include "client/export/lock.h"
#include "client/export/publication.h"
#include "formats/export_layout.h"
#include "formats/output/output_file.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPartitionListName = "files";
constexpr FeatureVersion kHeaderlessListVersion = 5;

// A partitioned part is staged as a directory with its numbered files and their list.
Path get_partition_file_path(const Path& part_directory, size_t file_index) {
  return part_directory / std::to_string(file_index);
}

// Returns PartFile::version, which is the modification time, or an empty string if there is no such file.
std::string read_file_version(const Path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? format_text("{}.{:09}", status.st_mtim.tv_sec, status.st_mtim.tv_nsec) : "";
}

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

std::optional<uint64_t> find_file_size(const Path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  return error ? std::nullopt : std::optional(size);
}

std::optional<uint64_t> find_part_size(const Path& directory, const std::string& name) {
  return find_file_size(directory / name).or_else([&] { return find_file_size(get_hidden_path(directory / name)); });
}

class DirectoryStager final : public PartStager {
 public:
  DirectoryStager(Path temporary_path, uint32_t index, bool is_partitioned)
      : path_(std::move(temporary_path)), index_(index), is_partitioned_(is_partitioned) {}

  FileDestination add_part_file(const PartFile&) override {
    if (!is_partitioned_) return add_temporary_file();
    const size_t file_index = content_hashes_.size();
    if (file_index == 0) fs::create_directory(path_);
    return {get_partition_file_path(path_, file_index), &content_hashes_.emplace_back()};
  }

  void stage_part(PartFiles files, uint64_t record_count, uint32_t report_hash) override {
    for (const auto& [index, file] : std::views::enumerate(files)) file.content_hash = get_storable_hash(index);
    std::string name = format_text("{}-{}-{}", index_, record_count, report_hash);
    if (is_partitioned_) {
      if (files.empty()) fs::create_directory(path_);
      for (const auto& [index, file] : std::views::enumerate(files)) {
        if (!file.partition_words.empty()) file.version = read_file_version(get_partition_file_path(path_, index));
      }
      write_file_durably(path_ / kPartitionListName, encode_stored_record(files), 0666);
    } else if (files.at(0).content_hash != 0) {
      name += format_text("-{:016x}", files[0].content_hash);
    }
    try {
      fs::rename(path_, path_.parent_path() / name);
    } catch (const fs::filesystem_error& error) {
      // Another task has staged the same partitioned part.
      if (error.code() != std::errc::directory_not_empty && error.code() != std::errc::file_exists) throw;
      fs::remove_all(path_);
    }
  }

  FileDestination add_temporary_file() override { return {path_, &content_hashes_.emplace_back()}; }

  void stage_merged_file(const PartFile& kept_file, PartFile& merged_file) override {
    const std::string name =
        format_text("merged-{:016x}", hash_bytes(view_bytes(kept_file.partition + kept_file.source)));
    merged_file.version = read_file_version(path_);
    merged_file.content_hash = get_storable_hash(0);
    fs::rename(path_, path_.parent_path() / name);
    merged_file.source = path_.parent_path().filename() / name;
  }

  void discard_files() noexcept override {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

 private:
  uint64_t get_storable_hash(size_t file_index) const {
    return get_cluster_feature_version() >= kContentHashVersion ? content_hashes_.at(file_index) : 0;
  }

  Path path_;
  uint32_t index_;
  bool is_partitioned_;
  std::deque<uint64_t> content_hashes_;  // By file. Each file's writer has a pointer to its element.
};

struct StagedPart {
  Path path;
  PartFiles files;
  uint32_t report_hash = 0;

  Path get_file_path(size_t file_index) const {
    return files[file_index].partition.empty() ? path : get_partition_file_path(path, file_index);
  }
};

// A staged part's name is INDEX-RECORD_COUNT-REPORT_HASH, and then -CONTENT_HASH if it is one file that has one.
// Versions up to 0.3.0 wrote no hash.
std::map<uint32_t, StagedPart> list_staged_parts(const Path& staging) {
  static const std::regex pattern(R"((\d{1,9})-(\d{1,19})(?:-(\d{1,10})(?:-([0-9a-f]{16}))?)?)");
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
        part.files.push_back({.record_count = std::stoull(match[2]),
                              .size = fs::file_size(path),
                              .content_hash = match[4].matched ? std::stoull(match[4], nullptr, 16) : 0});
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

// The machine may have restarted without it since the inventory. The client then takes another, and computes what is
// lost.
[[noreturn]] void throw_lost_file(const Path& path) {
  throw_error(ErrorCode::kUnavailable, "{} is missing", path.string());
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

}  // namespace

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

ExportDirectory::ExportDirectory(ExportTarget target)
    : ExportStore(std::move(target)), assembly_(staging_ / kAssemblyName) {
  check_input(directory_.is_absolute(), "output directory \"{}\" is not absolute", target_.directory);
}

std::unique_ptr<StoreLock> ExportDirectory::acquire_lock() const {
  std::vector<Path> new_paths;
  for (Path path = fs::weakly_canonical(directory_); !fs::exists(path); path = path.parent_path())
    new_paths.push_back(path);
  create_directories_durably(directory_);
  for (const Path& path : std::views::reverse(new_paths)) inherit_owner(path);
  auto lock = std::make_unique<ExportLock>(directory_);
  inherit_owner(lock->get_path());
  return lock;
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
  if (!fs::is_directory(directory_)) return nullptr;
  for (const Path& directory : {locate_assembly(), directory_}) {
    if (Json manifest = read_manifest_in(directory); is_own_manifest(manifest)) return manifest;
  }
  return nullptr;
}

void ExportDirectory::verify_source(const PartFile& file) const {
  if (const Path path = resolve_source(file.source);
      find_file_size(path) != file.size || read_file_version(path) != file.version)
    throw_error(ErrorCode::kUnavailable, "{} has changed or is missing", path.string());
}

bool ExportDirectory::has_valid_content(const Json& part, bool is_hash_required) const {
  if (target_.content_check == ContentCheck::kNone) return true;
  if (target_.content_check == ContentCheck::kMachineFiles && !part.contains("machine")) return false;
  const uint64_t expected_hash = get_content_hash(part);
  if (expected_hash == 0) return !is_hash_required;
  const Path path = resolve_source(part.at("file"));
  try {
    return read_content_hash(find_file_size(path) ? path : get_hidden_path(path)) == expected_hash;
  } catch (const Error&) {
    return false;  // An unreadable file is replaced like a damaged one.
  }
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
    // An interrupted replacement in place has moved some of the files.
    const auto find_size = [&](const Json& part) {
      const std::string name = part["file"];
      return find_part_size(assembly, name).or_else([&] { return find_part_size(directory_, name); });
    };
    add_assembly(read_manifest_in(assembly), find_size, inventory);
  }
  for (const Path& assembly : list_assemblies(directory_)) record_generation(read_manifest_in(assembly), inventory);
  add_published_export(
      read_manifest(), std::bind_front(find_part_size, directory_),
      [&](const std::string& name) { return read_file_version(directory_ / name); }, inventory);
  return inventory;
}

Path ExportDirectory::get_temporary_path(uint64_t task_id) const {
  return staging_ / format_text("{:016x}.tmp", task_id);
}

std::unique_ptr<PartStager> ExportDirectory::create_stager(uint64_t task_id, uint32_t index,
                                                           bool is_partitioned) const {
  return std::make_unique<DirectoryStager>(get_temporary_path(task_id), index, is_partitioned);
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
  if (!fs::exists(staging_)) throw_lost_file(staging_);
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
      throw_lost_file(get_hidden_path(assembly_ / name));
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
    // An exchange would take the remaining assemblies out of the directory.
    const bool has_later_assembly = remove_other_staging(std::bind_back(is_later_export, std::cref(manifest)));
    const std::set<std::string> names = list_part_names(manifest, indexes);
    fs::last_write_time(assembly_ / kExportManifestName, fs::file_time_type::clock::now());  // The time of publication.
    const bool is_same_export = has_own_part_names(read_manifest());
    if (is_same_export || has_later_assembly || !try_exchange_directory(directory_, assembly_, names))
      replace_files_in_place(directory_, assembly_, names, is_same_export);
  } else if (!is_own_manifest(read_manifest())) {
    throw_lost_file(assembly_ / kExportManifestName);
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
  remove_other_staging([](const Json&) { return true; });
}

bool ExportDirectory::remove_other_staging(const std::function<bool(const Json&)>& keeps_assembly) const {
  bool has_kept_assembly = false;
  for (const std::string& name : list_names(directory_)) {
    const Path staging = directory_ / name;
    if (!is_staging_directory(staging) || staging == staging_) continue;
    if (std::error_code error; fs::exists(staging / kAssemblyName / kExportManifestName, error) &&
                               keeps_assembly(read_manifest_in(staging / kAssemblyName))) {
      has_kept_assembly = true;
    } else {
      remove_staging_tree(staging);
    }
  }
  return has_kept_assembly;
}

}  // namespace tercet
