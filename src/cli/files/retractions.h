// What the file registry knows of files that consist of retractions.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// Returns the keys that must be fetched, for each schema of each file, before any call below.
std::vector<RegistryKey> list_retraction_keys(const FileRecords& records);
// An ingest that writes this key must have it in its guard, which then covers all entries on retractions.
RegistryKey make_retraction_count_key();
uint64_t count_retraction_files(const RegistryView& registry);

// Fetches what the next three declarations need to know about `versions`.
void fetch_retractions(std::span<const FileVersion> versions, RegistryView& registry);
// Returns the IDs of the ingests that have cancelled exactly the records of `version`, which were not stored since.
std::vector<std::string> list_retraction_ids(const FileVersion& version, const RegistryView& registry);
inline bool is_retracted(const FileVersion& version, const RegistryView& registry) {
  return !list_retraction_ids(version, registry).empty();
}

// What has changed exactly the records of one version, and was not undone.
struct VersionEvents {
  int64_t retraction_count = 0;
  int64_t appended_count = 0;  // Of those retractions. Their files had grown, and earlier ingests stored their starts.
  std::vector<std::string> ingest_ids;  // These stored the records after a retraction, in any order.
  bool was_retracted = false;           // By one file, even if that was undone.
};

// Attributes each file of retractions to at most one version.
class RetractionAttributor {
 public:
  // Ignores the retractions of records that `first_ingest_id` stored only afterwards.
  RetractionAttributor(const RegistryView& registry, std::string first_ingest_id)
      : registry_(registry), first_ingest_id_(std::move(first_ingest_id)) {}

  VersionEvents attribute_events(const FileVersion& version);
  bool is_attributed(const FileVersion& retraction) const;

 private:
  const RegistryView& registry_;
  std::string first_ingest_id_;
  std::set<std::tuple<uint64_t, std::string, uint64_t>> identities_;  // These do not depend on the schema.
};

// Returns the live files of retractions that followed `version` and have its schema or a later one of `file`. The
// `scattered_checksums` of each are those of some records that it cancels.
std::vector<FileVersion> fetch_later_retractions(const FileVersion& version, const TrackedFile& file,
                                                 RegistryView& registry);

// Returns the `checksum` of each of those `retractions` that is known to cancel the first record of `file`.
std::set<uint64_t> select_retractions_of_start(std::span<const FileVersion> retractions, const TrackedFile& file,
                                               RegistryView& registry);
// Sets `cancelled_first_checksums` for --retract, since the sample of a large file misses the small files that it
// cancels. That costs a lookup per record, so it omits the files beyond a limit.
void find_cancelled_starts(std::span<TrackedFile> files, RegistryView& registry, const InputOptions& options);

// Returns whether `file` cancels the next version of a retracted file, and so continues no earlier retraction.
bool cancels_successor(const TrackedFile& file, const RegistryView& registry);

// Requires that no file retracts one from before a column was added, with other values than that column's default.
void check_retractions_match_schema(std::span<const TrackedFile> files, RegistryView& registry, const Schema& schema);

// The retractions of `files`, and of the records that they cancel, must be fetched.
std::vector<RegistryEntry> list_retraction_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                   const std::string& ingest_id);

}  // namespace tercet
