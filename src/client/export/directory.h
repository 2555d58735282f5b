// An export's directory, and its steps of the protocol in docs/export.md. Each step is idempotent, and at all times
// `_manifest.json` is absent or describes the parts beside it. Files that no export wrote are kept.
#pragma once

#include <map>
#include <set>

#include "base/file.h"
#include "base/json.h"
#include "client/export/part_file.h"
#include "formats/output/record_writer.h"

namespace tercet {

inline constexpr int kExportManifestVersion = 1;
// Members of the manifest of an incremental export, and of each of its parts.
inline constexpr const char* kIncrementalMember = "incremental";
inline constexpr const char* kFileVersionMember = "version";

struct ExportTarget {
  std::string directory;  // Absolute.
  std::string export_id;
  OutputFormat format = OutputFormat::kParquet;
  bool is_export_root = false;              // If so, nothing may be written beside the directory.
  std::string owner_id;                     // Of the client's ExportLock.
  std::vector<uint32_t> exporter_user_ids;  // Those other than root, if the client is root.
};

// A partitioned part is staged as a directory with its numbered files and their list.
Path get_partition_file_path(const Path& part_directory, size_t file_index);
void write_partition_list(const Path& part_directory, const PartFiles& files);

// The export whose manifest a directory has. Without a manifest, `export_id` is empty.
struct PublishedExport {
  std::string export_id;
  std::string job_id;
  uint64_t manifest_hash = 0;
  std::string batch_id;
  int64_t submit_unix_ms = 0;
};

struct DirectoryInventory {
  // Equal for two processes exactly when they see the same directory, such as through a shared mount.
  std::string directory_id;
  std::map<uint32_t, PartFiles> parts;      // The export's complete parts, by index: staged, assembled or published.
  std::vector<uint32_t> published_indexes;  // Sorted.
  bool has_assembly = false;
  bool has_temporary_files = false;  // The export has a staging directory, or an exchange is unfinished.
  PublishedExport published;
  std::map<std::string, int64_t> generations;  // Of each published or assembled export, by export ID.
  uint32_t user_id = 0;                        // Of the process.
  std::map<uint32_t, uint32_t> report_hashes;  // Of the staged parts that have one, by index.
  std::vector<uint32_t> assembled_indexes;     // Sorted.
  std::vector<uint32_t> intact_positions;  // In `parts` of another, incremental export's manifest: the unchanged files.
};

// Makes `file` a file of the next version of the directory, at the relative path `name`.
struct FileLink {
  std::string name;
  PartFile file;
};

uint64_t hash_manifest(const Json& manifest);
// Returns PartFile::version, which is the modification time, or an empty string if there is no such file.
std::string read_file_version(const Path& path);

// Returns the relative path of a PartFile's directory. A name that a file system cannot hold ends with its hash
// instead.
std::string shorten_partition(std::string_view partition);
// The names of two exports differ, so a reader that overlaps a replacement fails instead of mixing them.
std::string format_part_name(uint32_t index, const ExportTarget& target);
// Returns the index of the part that an element of a manifest's `parts` belongs to.
uint32_t get_part_index(const Json& manifest_part);

class ExportDirectory {
 public:
  explicit ExportDirectory(ExportTarget target);

  void create_directory() const;
  // Calls try_inherit_owner for the new entry `path`, with the target's exporter_user_ids.
  void inherit_owner(const Path& path) const;
  // Creates the staging directory if it is absent, and returns its directory_id.
  std::string prepare_staging() const;
  // These two change nothing. The inventory has no directory_id.
  DirectoryInventory read_inventory() const;
  // Returns the published manifest, of whichever export, or null.
  Json read_manifest() const;
  // Returns this export's assembled manifest, or else its published one, or null.
  Json read_own_manifest() const;
  // Returns the path of a PartFile::source.
  Path resolve_source(const std::string& source) const;
  // Throws kUnavailable unless the file still has its size and version.
  void verify_source(const PartFile& file) const;

  Path get_temporary_path(uint64_t task_id) const;
  // Makes the complete, fsynced get_temporary_path(task_id) a staged part.
  void stage_part(uint64_t task_id, uint32_t index, uint64_t record_count, uint32_t report_hash) const;
  // The same for the result of a merge into `kept_file`. Returns its PartFile::source.
  std::string stage_merged_file(uint64_t task_id, const PartFile& kept_file) const;

  // Builds the directory's next version, of `manifest` and the parts `indexes`, within the staging directory.
  // An incremental export takes its files from `links`, and leaves the staged parts as they are.
  void assemble_export(const Json& manifest, const std::set<uint32_t>& indexes,
                       std::span<const FileLink> links = {}) const;
  // Replaces the directory's export by the assembly. Call it only once the export is committed.
  void publish_export(const std::set<uint32_t>& indexes) const;

  void remove_staging() const;
  // Removes what interrupted exports of other jobs or formats left, except their assemblies, which may be committed.
  void remove_abandoned_files() const;

 private:
  void move_staged_parts(const std::set<uint32_t>& indexes) const;
  void link_file(const FileLink& link) const;
  Path locate_assembly() const;
  void remove_other_staging(bool removes_assemblies) const;
  bool is_own_manifest(const Json& manifest) const;
  // Like is_own_manifest, but false for the part names of version 0.2.0.
  bool has_own_part_names(const Json& manifest) const;

  ExportTarget target_;
  Path directory_;
  Path staging_;
  Path assembly_;
};

}  // namespace tercet
