// An export's directory. Parts collect in a staging subdirectory, so an earlier export stays intact until the new one
// is complete. The two directories are then exchanged in one step. Publishing is idempotent, and at every step
// `_manifest.json` is absent or describes the parts beside it. Files that no export wrote are kept.
#pragma once

#include <map>
#include <set>

#include "base/file.h"
#include "base/json.h"
#include "formats/output/record_writer.h"

namespace tercet {

inline constexpr int kExportManifestVersion = 1;

struct ExportTarget {
  std::string directory;  // Absolute.
  std::string export_id;
  OutputFormat format = OutputFormat::kParquet;
  bool is_export_root = false;  // If so, nothing may be written beside the directory.
};

struct PartFile {
  uint64_t record_count = 0;
  uint64_t size = 0;
  std::string partition;  // The file's subdirectory, such as "protocol_value=6/", or empty.
};

// A part is one file, or in a partitioned export one file for each partition that it has rows of.
using PartFiles = std::vector<PartFile>;
uint64_t sum_part_files(const PartFiles& files, uint64_t PartFile::* member);

// A partitioned part is staged as a directory with its numbered files and their list.
Path get_partition_file_path(const Path& part_directory, size_t file_index);
void write_partition_list(const Path& part_directory, const PartFiles& files);

struct DirectoryInventory {
  // Equal for two processes exactly when they see the same directory, such as through a shared mount.
  std::string directory_id;
  std::map<uint32_t, PartFiles> parts;  // The export's complete parts, by index.
};

std::string format_part_name(uint32_t index, OutputFormat format);
// Returns the index of the part that an element of a manifest's `parts` belongs to.
uint32_t get_part_index(const Json& manifest_part);

// Excludes other exports from a directory. It locks a regular file, since NFS locks a directory only on one client.
class ExportLock {
 public:
  // Creates `directory`. Throws kConflict if another export holds the lock.
  explicit ExportLock(const Path& directory);
  ExportLock(const ExportLock&) = delete;
  ExportLock& operator=(const ExportLock&) = delete;
  ~ExportLock();

 private:
  File file_;
};

class ExportDirectory {
 public:
  explicit ExportDirectory(ExportTarget target);

  // Creates the staging directory if it is absent, and returns its directory_id.
  std::string prepare_staging() const;
  // Lists the staged, assembled and published parts.
  DirectoryInventory read_inventory() const;
  // These three change nothing.
  std::map<uint32_t, PartFiles> list_published_parts() const;
  // Returns the published manifest, of whichever export, or null.
  Json read_manifest() const;
  // Returns whether this export has staged or published anything.
  bool has_own_files() const;

  Path get_temporary_path(uint64_t task_id) const;
  // Makes the complete, fsynced get_temporary_path(task_id) a staged part.
  void stage_part(uint64_t task_id, uint32_t index, uint64_t record_count) const;

  // Builds the directory's next version, of `manifest` and the parts `indexes`, within the staging directory.
  void assemble_export(const Json& manifest, const std::set<uint32_t>& indexes) const;
  // Call it after assemble_export has succeeded on every directory of the export.
  void publish_export(const std::set<uint32_t>& indexes) const;
  // Removes the manifest and the parts if this export has published them.
  void withdraw_export() const;

  void remove_staging() const;
  // Removes what interrupted exports of other jobs or formats left.
  void remove_other_staging() const;

 private:
  bool has_own_manifest(const Path& directory) const;
  std::map<uint32_t, PartFiles> list_manifest_parts(const Path& directory) const;
  // Returns false, having changed nothing, if the directory or its file system does not allow the exchange.
  bool try_exchange_directory() const;
  void replace_files_in_place(const std::set<uint32_t>& indexes) const;

  ExportTarget target_;
  Path directory_;
  Path staging_;
  Path assembly_;
};

}  // namespace tercet
