// The file registry's entries for files that consist of retractions. See journal/bugs/retracted-files.md.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"

namespace tercet {

// The other functions require that these keys are fetched, for each view of the files.
std::vector<RegistryKey> list_retraction_keys(const FileRecords& records);

void fetch_retractions(std::span<const FileVersion> versions, RegistryView& registry);
// Returns the IDs of the ingests that have cancelled exactly the records of `version`, with one file or with
// consecutive ones. The result is empty without fetch_retractions.
std::vector<std::string> list_retraction_ids(const FileVersion& version, const RegistryView& registry);

// Returns whether `file` cancels the next version of a retracted file, and so continues no earlier retraction.
bool cancels_successor(const TrackedFile& file, const RegistryView& registry);

// Returns the entries for the ingest of `files`. It requires fetch_retractions of each view of them.
std::vector<RegistryEntry> list_retraction_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                   const std::string& ingest_id);

}  // namespace tercet
