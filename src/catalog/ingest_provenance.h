#pragma once

#include <map>

#include "base/feature_version.h"
#include "catalog/dataset_history.h"
#include "catalog/file_registry.h"
#include "record/checksum.h"
#include "record/schema.h"

namespace tercet {

inline constexpr size_t kMaxInputFileNameBytes = 128;
inline constexpr size_t kMaxExporterNameBytes = 64;

// Identifies the content of a non-empty input file.
struct InputFileDigest {
  std::string name;  // See digest_name.h.
  uint64_t record_count = 0;
  uint64_t checksum = 0;  // Of compute_multiset_checksum, signs included.
  SinceVersion<6> since_version_6;
  std::optional<uint64_t> keyed_checksum;
};

// Where an ingest's records came from.
struct IngestProvenance {
  std::vector<InputFileDigest> files;
  std::string timezone;                            // A dataset without records remembers it for later ingests.
  std::map<uint32_t, std::string> exporter_names;  // By the exporter_id that was derived from the name.
  SinceVersion<6> since_version_6;
  std::optional<std::vector<RegistryEntry>> registry_entries;  // Absent if the registry does not track the ingest.
};

// A state of a dataset's file registry.
struct RegistryPosition {
  uint64_t change_index = 0;
  uint64_t created_sequence = 0;  // Of the dataset; 0 if it did not exist.
  SinceVersion<7> since_version_7;
  std::optional<HistoryPosition> history;  // At `change_index`, which a restore or a recovery can use again.
};

// It is *stale* if the entry of one of `keys` has changed since `position`, if that dataset was dropped, or if the
// catalog's history no longer includes `position`.
struct RegistryGuard {
  RegistryPosition position;
  std::vector<RegistryKey> keys;
};

// The checksums of an input without some of the columns that were added to its dataset.
struct EarlierChecksums {
  uint64_t input_checksum = 0;
  uint64_t legacy_input_checksum = 0;
  uint64_t keyed_checksum = 0;
  std::vector<InputFileDigest> files;
};

// What the leader needs to tell a new ingest from a repeated one.
struct CommitConditions {
  RegistryGuard guard;                    // If it is stale, nothing is committed.
  bool skips_stored_files = false;        // The client has omitted the records that the registry shows as stored.
  int64_t modification_time = INT64_MAX;  // The latest of the files, in Unix milliseconds.
  std::string replaced_ingest_id;         // If not empty, the commit also undoes this ingest.
  std::vector<EarlierChecksums> earlier_checksums;  // One for each earlier schema.
  SinceVersion<7> since_version_7;
  bool requires_dataset = false;  // The commit must not create it, since it retracts from the one that the client saw.
};

// What an ingest takes from its dataset unless the user overrides it.
struct DatasetDefaults {
  Schema schema;
  std::string timezone;  // Empty if no ingest has given one.
};

// What a client needs before it reads the input of an ingest.
struct IngestTarget {
  std::optional<DatasetDefaults> defaults;  // Absent if the dataset does not exist.
  ChecksumKey checksum_key{};
};

}  // namespace tercet
