// A dataset's *file registry* says which files it has stored. Clients define its keys and values; see
// cli/files/tracked_file.h. The leader keeps them in the ingest index, also after their ingests are undone or
// forgotten. These types are stored; see dataset_catalog.h.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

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
  std::string path;            // Empty if the key implies it, if it is too long, or if the file has copies.
  std::string ingest_id;       // Empty if unknown.
  bool is_size_exact = false;  // The file did not change between the reading of `size` and of its last record.
  bool is_last_record_complete = false;  // False if unknown.
  bool is_appended = false;              // Earlier ingests may have stored its first records.
  std::vector<uint64_t>
      scattered_checksums;  // Of a few records from all parts of the file. Only a path's entry has them.
};

// Replaces any entry with the same key.
struct RegistryEntry {
  RegistryKey key{};
  std::optional<FileVersion> version;
};

}  // namespace tercet
