#pragma once

#include <map>

#include "record/schema.h"

namespace tercet {

inline constexpr size_t kMaxInputFileNameBytes = 128;
inline constexpr size_t kMaxExporterNameBytes = 64;

// Identifies the content of a non-empty input file.
struct InputFileDigest {
  std::string name;  // See digest_name.h.
  uint64_t record_count = 0;
  uint64_t checksum = 0;  // Of compute_multiset_checksum, signs included.
};

// Where an ingest's records came from.
struct IngestProvenance {
  std::vector<InputFileDigest> files;
  std::string timezone;                            // If not empty, the dataset remembers it for later ingests.
  std::map<uint32_t, std::string> exporter_names;  // By the exporter_id that was derived from the name.
};

// What an ingest takes from its dataset unless the user overrides it.
struct DatasetDefaults {
  Schema schema;
  std::string timezone;  // Empty if no ingest has given one.
};

}  // namespace tercet
