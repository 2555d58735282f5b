// An export's directory, in a file system or a bucket, and its steps of the protocol in docs/export.md. Each step is
// idempotent, and at all times `_manifest.json` is absent or lists complete parts. Files that no export wrote are kept.
#pragma once

#include <map>
#include <set>

#include "base/file.h"
#include "base/json.h"
#include "client/export/part_file.h"
#include "formats/output/record_writer.h"

namespace tercet {

inline constexpr std::string_view kExportLockName = "_export.lock";
inline constexpr int kExportManifestVersion = 1;
inline constexpr const char* kIncrementalMember = "incremental";  // Of the manifest of an incremental export.
inline constexpr const char* kFileVersionMember = "version";      // Of a part of such an export, or of one in a bucket.
inline constexpr const char* kContentHashMember = "content_hash";  // Of a part of any export.
// Of a manifest that a machine can miss. Unlike `generation`, it also grows with a repair.
inline constexpr const char* kPublicationNumberMember = "publication_number";

// Which published files an inventory reads, to omit those that differ from their content hash.
enum class ContentCheck : uint8_t {
  kNone,
  kAllFiles,
  kMachineFiles,  // Those on a machine's own disk. It omits the others, since only the client reads a shared directory.
};

struct ExportTarget {
  std::string directory;  // An absolute path, or s3://BUCKET/PREFIX without a final slash.
  std::string export_id;
  OutputFormat format = OutputFormat::kParquet;
  bool is_export_root = false;              // If so, nothing may be written beside the directory.
  std::string owner_id;                     // Of the client's ExportLock.
  std::vector<uint32_t> exporter_user_ids;  // Those other than root, if the client is root.
  bool has_text_addresses = false;          // Only for Parquet.
  SinceVersion<7> since_version_7;
  ContentCheck content_check = ContentCheck::kNone;
};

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
  SinceVersion<7> since_version_7;
  int64_t max_publication_number = 0;  // Of the published and assembled exports.
};

// Makes `file` a file of the next version of the directory, at the relative path `name`.
struct FileLink {
  std::string name;
  PartFile file;
};

uint64_t hash_manifest(const Json& manifest);

// Returns the relative path of a PartFile's directory. A name that a file system cannot hold ends with its hash
// instead.
std::string shorten_partition(std::string_view partition);
// The names of two exports differ, so a reader that overlaps a replacement fails instead of mixing them.
std::string format_part_name(uint32_t index, const ExportTarget& target);
// Returns the index of the part that an element of a manifest's `parts` belongs to.
uint32_t get_part_index(const Json& manifest_part);

// Returns the PartFile::content_hash of such an element.
uint64_t get_content_hash(const Json& manifest_part);

// Returns whether `manifest` is of a later batch than `other_manifest`, and would replace that export. Only a repair
// meets such an assembly, which may be committed.
bool is_later_export(const Json& manifest, const Json& other_manifest);

[[noreturn]] void throw_export_conflict(const Path& directory);

// Excludes other clients until it is destroyed.
class StoreLock {
 public:
  virtual ~StoreLock() = default;
  virtual std::string get_owner_id() const = 0;
};

// The files that one task writes. Each must be finished before it is staged.
class PartStager {
 public:
  virtual ~PartStager() = default;
  virtual FileDestination add_part_file(const PartFile& file) = 0;
  // `files` has an element for each call of add_part_file.
  virtual void stage_part(PartFiles files, uint64_t record_count, uint32_t report_hash) = 0;
  virtual FileDestination add_temporary_file() = 0;
  // Stages the temporary file as the result of a merge into `kept_file`, and sets its `source` and `version`.
  virtual void stage_merged_file(const PartFile& kept_file, PartFile& merged_file) = 0;
  virtual void discard_files() noexcept = 0;
};

class ExportStore {
 public:
  virtual ~ExportStore() = default;

  // Creates the directory if it is absent. Throws kConflict if another export holds the lock.
  virtual std::unique_ptr<StoreLock> acquire_lock() const = 0;
  // Creates the staging directory if it is absent, and returns its directory_id.
  virtual std::string prepare_staging() const = 0;
  // Changes nothing. The inventory has no directory_id.
  virtual DirectoryInventory read_inventory() const = 0;
  // Returns the published manifest, of whichever export, or null.
  virtual Json read_manifest() const = 0;
  // Returns the published manifest if its files have the target's encoding, or else null.
  Json read_reusable_manifest() const;
  // Returns this export's assembled manifest, or else its published one, or null.
  virtual Json read_own_manifest() const = 0;
  // Returns the path or URL of a PartFile::source.
  Path resolve_source(const std::string& source) const;
  // Throws kUnavailable unless the file still has its size and version.
  virtual void verify_source(const PartFile& file) const = 0;

  virtual std::unique_ptr<PartStager> create_stager(uint64_t task_id, uint32_t index, bool is_partitioned) const = 0;
  // Builds the directory's next version, of `manifest` and the parts `indexes`, within the staging directory.
  // An incremental export takes its files from `links`, and leaves the staged parts as they are.
  virtual void assemble_export(const Json& manifest, const std::set<uint32_t>& indexes,
                               std::span<const FileLink> links) const = 0;
  // Replaces the directory's export by the assembly. Call it only once the export is committed.
  virtual void publish_export(const std::set<uint32_t>& indexes) const = 0;

  virtual void remove_staging() const = 0;
  // Removes what interrupted exports of other jobs or formats left, except their assemblies, which may be committed.
  virtual void remove_abandoned_files() const = 0;

 protected:
  // Returns the actual size of an element of a manifest's `parts`, or nothing if its file is absent.
  using SizeFinder = std::function<std::optional<uint64_t>(const Json& part)>;

  explicit ExportStore(ExportTarget target);
  bool has_own_format(const Json& manifest) const;
  bool is_own_manifest(const Json& manifest) const;
  // Like is_own_manifest, but false for the part names of version 0.2.0.
  bool has_own_part_names(const Json& manifest) const;
  static void record_generation(const Json& manifest, DirectoryInventory& inventory);
  void add_assembly(const Json& manifest, const SizeFinder& find_size, DirectoryInventory& inventory) const;
  // Returns whether the existing file of an element of the published manifest's `parts` passes the target's
  // ContentCheck. A bucket compares ETags instead.
  virtual bool has_valid_content(const Json& /*part*/, bool /*is_hash_required*/) const { return true; }
  // Both functions take a relative path, the second only that of an existing file.
  void add_published_export(const Json& manifest,
                            const std::function<std::optional<uint64_t>(const std::string&)>& find_size,
                            const std::function<std::string(const std::string&)>& read_version,
                            DirectoryInventory& inventory) const;

  ExportTarget target_;
  Path directory_;
  Path staging_;
};

std::unique_ptr<ExportStore> open_export_store(ExportTarget target);

}  // namespace tercet
