// What the file registry knows of files that consist of retractions.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"

namespace tercet {

// Returns the keys that must be fetched, for each schema of each file, before any call below.
std::vector<RegistryKey> list_retraction_keys(const FileRecords& records);
// An ingest of a file of retractions has this key in its guard.
RegistryKey make_retraction_log_key(uint32_t added_column_count);
uint64_t count_retraction_files(const RegistryView& registry);

// Fetches what the next two functions need to know about `versions`.
void fetch_retractions(std::span<const FileVersion> versions, RegistryView& registry);
// Returns the IDs of the ingests that have cancelled exactly the records of `version`, which were not stored since.
std::vector<std::string> list_retraction_ids(const FileVersion& version, const RegistryView& registry);
inline bool is_retracted(const FileVersion& version, const RegistryView& registry) {
  return !list_retraction_ids(version, registry).empty();
}
// Returns how often exactly the records of `version` were retracted, including undone retractions, or nullopt if the
// log may lack some.
std::optional<size_t> count_retractions(const FileVersion& version, const RegistryView& registry);

// Returns the live files of retractions that followed `version` and have its schema or a later one of `file`. The
// `scattered_checksums` of each are those of some records that it cancels.
std::vector<FileVersion> fetch_later_retractions(const FileVersion& version, const TrackedFile& file,
                                                 RegistryView& registry);

// Returns whether `file` cancels the next version of a retracted file, and so continues no earlier retraction.
bool cancels_successor(const TrackedFile& file, const RegistryView& registry);

// Requires that no file retracts one from before a column was added, with other values than that column's default.
void check_retractions_match_schema(std::span<const TrackedFile> files, RegistryView& registry, const Schema& schema);

std::vector<RegistryEntry> list_retraction_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                   const std::string& ingest_id);

}  // namespace tercet
