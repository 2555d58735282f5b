// What identifies an input file in its dataset's file registry.
#pragma once

#include "base/error.h"
#include "catalog/ingest_provenance.h"
#include "formats/input/input_files.h"

namespace tercet {

inline constexpr uint64_t kFileSampleBytes = 64 * kKiB;

// The count and checksums of a file's records.
struct FileRecords {
  // Of the schema that the checksums cover.
  uint32_t added_column_count = 0;
  size_t word_count = 0;
  uint64_t count = 0;
  uint64_t multiset_checksum = 0;
  uint64_t ingest_checksum = 0;
  uint64_t checksum = 0;  // This one and the later ones are of compute_keyed_checksum.
  uint64_t first_checksum = 0;
  uint64_t last_checksum = 0;
  std::vector<uint32_t> samples;  // See EndRecords::samples.
  // Of the records with the opposite signs. Both are 0 unless the file may cancel another.
  uint64_t negated_count = 0;
  uint64_t negated_checksum = 0;
  bool omits_values = false;  // A negated record differs from the default in a column that this schema lacks.

  bool may_cancel_file() const { return negated_count > 0 && !omits_values; }
  FileVersion make_version() const;  // Has only the fields that depend on the records.
  bool operator==(const FileRecords&) const = default;
};

struct FileStatus {
  uint64_t size = 0;
  int64_t modification_time = 0;  // Unix milliseconds.
  uint64_t inode_hash = 0;        // See FileVersion.
  uint64_t hash = 0;              // Of the inode, size and times.
  bool is_settled = false;        // The times are old enough for any later write to change them.
};

// A file was replaced or rewritten while an ingest read it, so the ingest can only start again.
class FileChangedError : public Error {
 public:
  explicit FileChangedError(const std::string& path)
      : Error(ErrorCode::kConflict, path + " changed while it was read, so nothing is stored; repeat the ingest") {}
};

std::optional<FileStatus> read_file_status(const std::string& path);
// See FileVersion for these two.
uint64_t get_host_hash();
uint64_t hash_parent_inode(const std::string& path);
// Hashes the start and the end of the first `size` bytes of a file. Returns 0 if it has fewer.
uint64_t hash_file_sample(const std::string& path, uint64_t size);

// The `record_samples` of this key's version are the sizes of the texts of all TrackedFile::make_text_key.
RegistryKey make_text_sizes_key();
RegistryKey make_content_key(uint64_t record_count, uint64_t checksum);
// Each ingest that compares device names with its dataset's writes this key, and has it in its guard.
RegistryKey make_device_names_key();

struct TrackedFile {
  // Reads the status, which must precede any reading of the content.
  TrackedFile(InputFile file, bool is_retraction);

  // An entry of these two keys says that all records of such a file are stored. The second has a version, with only
  // `is_appended`, if they were last stored in parts.
  RegistryKey make_status_key() const;
  RegistryKey make_content_key() const;
  // These two have the last version that was stored from this path, and with this first record.
  RegistryKey make_path_key() const;
  RegistryKey make_first_record_key() const;
  // Returns the keys of the other versions with which the file may start, as release 0.4.0 stored them.
  std::vector<RegistryKey> list_sample_keys() const;
  // Has the version of a file that consisted of `text`, and whose only record may have been incomplete.
  RegistryKey make_text_key(std::string_view text) const;
  // Returns the first decompressed bytes.
  std::string read_leading_text() const;

  // An ingest's checksums cover the columns of its time. A *view* is the file with the `records` of such a schema.
  const FileRecords& get_records(size_t added_column_count) const {
    return added_column_count < earlier_records.size() ? earlier_records[added_column_count] : records;
  }
  TrackedFile make_view(size_t added_column_count) const;
  std::vector<TrackedFile> list_earlier_views() const;

  // Returns a file without records that has the path key of `path`, in the same partition. It need not exist.
  TrackedFile make_sibling(const std::string& path) const;

  FileVersion make_version(const std::string& ingest_id) const;
  InputFileDigest make_digest() const;
  // Since `status` was read. This includes a symbolic link in `input.path` that leads to another file now.
  bool has_changed() const;
  // Throws FileChangedError unless the bytes that were read can only be those of `status`, and any appended ones.
  void check_same_version() const;

  bool is_retraction() const { return identity.starts_with('-'); }
  bool is_last_record_complete() const { return is_size_exact && has_terminator; }
  // These two omit a last record that may be incomplete.
  uint64_t get_complete_record_count() const { return records.count - (is_last_record_complete() ? 0 : 1); }
  uint64_t get_complete_checksum() const {
    return records.checksum - (is_last_record_complete() ? 0 : records.last_checksum);
  }

  InputFile input;
  std::string identity;              // The path, and what else makes its records those of another file.
  std::optional<FileStatus> status;  // Absent for a pipe.
  bool may_grow = true;              // While it is read.
  uint64_t sample_hash = 0;
  bool has_terminator = false;
  FileRecords records;
  std::vector<FileRecords> earlier_records;   // By `added_column_count`.
  std::string unterminated_text;              // The leading text, if the file has one record, which may be incomplete.
  std::vector<uint64_t> scattered_checksums;  // Ascending; see FileVersion.
  std::vector<uint64_t> cancelled_checksums;  // Likewise, of the records that it may cancel.
  // Those that are the first record of a stored file. They may be absent if `cancelled_checksums` has all.
  std::set<uint64_t> cancelled_first_checksums;
  bool is_size_exact = false;       // `status` still held after `records` were read.
  std::vector<TrackedFile> copies;  // The other files of this ingest that had the same records, and are skipped.
  // Of the first records, which earlier ingests have stored.
  uint64_t stored_record_count = 0;
  uint64_t stored_checksum = 0;
  uint32_t stored_added_column_count = 0;
  // If some of those were stored with the default of an added column, which the file does not have: their count, and
  // the `added_column_count` of that time.
  std::optional<std::pair<uint64_t, uint32_t>> defaulted_prefix;
  uint64_t repeated_checksum = 0;  // Of the version at its path, if it starts with that, but is stored in full.
  // Of the ingests that cancelled an earlier version.
  std::set<std::string> predecessor_retraction_ids;
};

// Sets `sample_hash` and `has_terminator`, which must precede the reading of the records.
void sample_files(std::span<TrackedFile> files);
// Of two files with equal counts, the smaller is first.
std::vector<TrackedFile*> sort_by_record_count(std::span<TrackedFile> files);

}  // namespace tercet
