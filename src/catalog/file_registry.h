// A dataset's *file registry* says which files it has stored. Clients define its keys and values; see
// cli/files/tracked_file.h. The leader keeps them in the ingest index, also after their ingests are undone or
// forgotten. These types are stored; see dataset_catalog.h.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/feature_version.h"

namespace tercet {

inline constexpr size_t kMaxRegistryPathBytes = 512;

using RegistryKey = std::array<uint64_t, 2>;  // A hash.

// A file as it was when its records were stored. The checksums are those of compute_keyed_checksum.
struct FileVersion {
  uint32_t added_column_count = 0;  // Of the schema that the checksums cover.
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  uint64_t first_record_checksum = 0;
  uint64_t last_record_checksum = 0;
  std::vector<uint32_t> record_samples;  // See EndRecords::samples.
  uint64_t size = 0;
  uint64_t sample_hash = 0;    // Of the first and last bytes.
  uint64_t status_hash = 0;    // Of the inode, size and times.
  std::string path;            // Empty if the key implies it, if it is too long, or if it is unknown.
  std::string ingest_id;       // Empty if unknown.
  bool is_size_exact = false;  // The file did not change between the reading of `size` and of its last record.
  bool is_last_record_complete = false;  // False if unknown.
  bool is_appended = false;              // Earlier ingests may have stored its first records.
  // In a path's entry, those of a few records from all parts of the file. In a history, see get_continued_checksum.
  std::vector<uint64_t> scattered_checksums;
  SinceVersion<7> since_version_7;
  // With `is_appended`, the number of first records that the ingest omitted; 0 if unknown.
  uint64_t omitted_record_count = 0;
  uint64_t retraction_count = 0;  // Of the files of retractions that the dataset had before.
  // These three are 0 if unknown, and for an object.
  uint64_t host_hash = 0;       // Of the client's host name.
  uint64_t inode_hash = 0;      // Of the inode's number and creation time.
  uint64_t directory_hash = 0;  // The same of the parent directory.
};

// Replaces any entry with the same key.
struct RegistryEntry {
  RegistryKey key{};
  std::optional<FileVersion> version;
};

// The texts of the keys are part of the stored format.
RegistryKey hash_key_text(const std::string& text);
// The leader writes this key when it undoes the ingest, since the registry outlasts the ingest's record.
RegistryKey make_undo_key(const std::string& ingest_id);
// An ingest whose ID a forgotten one may have had writes this key. The `scattered_checksums` of its version are a pair
// for each such ingest, the oldest first: a change index, and 1 if the previous ingest with the ID was undone. An entry
// belongs to the first previous ingest whose index is not below the entry's.
RegistryKey make_reuse_key(const std::string& ingest_id);

// The leader returns the versions of a previous ingest with this ID if it was undone, and otherwise with none. They
// then keep their state if a client writes them again.
inline constexpr std::string_view kUndoneIngestId("\0", 1);

}  // namespace tercet
