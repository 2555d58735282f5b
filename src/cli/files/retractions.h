// What the file registry knows of files that consist of retractions.
#pragma once

#include <unordered_map>

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

// Returns the keys that must be fetched, for each schema of each file, before any call below.
std::vector<RegistryKey> list_retraction_keys(const FileRecords& records);
// An ingest that writes this key must have it in its guard, which then covers all entries on retractions.
RegistryKey make_retraction_count_key();
uint64_t count_retraction_files(const RegistryView& registry);

// Fetches what the next five declarations need to know about `versions`.
void fetch_retractions(std::span<const FileVersion> versions, RegistryView& registry);
// Returns the IDs of the ingests that have cancelled exactly the records of `version`, which were not stored since.
std::vector<std::string> list_retraction_ids(const FileVersion& version, const RegistryView& registry);
// Includes the single files whose records were stored since.
std::vector<std::string> list_all_retraction_ids(const FileVersion& version, const RegistryView& registry);
inline bool is_retracted(const FileVersion& version, const RegistryView& registry) {
  return !list_retraction_ids(version, registry).empty();
}
// Returns whether the last event of `version` is a retraction that release 0.4.0 stored.
bool is_retracted_by_previous_release(const FileVersion& version, const RegistryView& registry);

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

// The live files of retractions, by their sampled records, which include the first record of any file that was stored
// before. The files of an ingest share it.
class RetractionIndex {
 public:
  explicit RetractionIndex(RegistryView& registry) : registry_(registry) {}

  // Returns those that followed `first_version` of `file`. Of those that preceded `last_version`, whose ingest has
  // checked them, it may return only the latest.
  std::set<const FileVersion*> fetch_later_retractions(const FileVersion& first_version,
                                                       const FileVersion& last_version, const TrackedFile& file);
  // Keeps those that are known to cancel one of the first `record_count` records of `file`.
  void remove_unrelated_retractions(std::set<const FileVersion*>& retractions, const TrackedFile& file,
                                    uint64_t record_count, const InputOptions& options);
  // Returns the checksums of the known records of one of those.
  std::vector<uint64_t> list_samples(const FileVersion& retraction) const;

 private:
  void fetch_log(uint32_t added_column_count, uint64_t file_count);

  RegistryView& registry_;
  std::set<RegistryKey> log_keys_;                      // Those that were read.
  std::map<uint64_t, const FileVersion*> retractions_;  // By checksum, since each has one entry per schema.
  std::unordered_multimap<uint64_t, const FileVersion*> samples_;
};

// Returns whether `file` cancels the next version of a retracted file, and so continues no earlier retraction.
bool cancels_successor(const TrackedFile& file, const RegistryView& registry);

// Fetches the entries that list_retraction_entries ends if `files` are stored in full.
void fetch_defaulted_prefixes(std::span<const TrackedFile> files, RegistryView& registry);
// Sets `defaulted_prefix` of a `file` whose first records are omitted, since they are those of `version`.
void find_defaulted_prefix(TrackedFile& file, const FileVersion& version, RegistryView& registry,
                           const InputOptions& options);
// Requires that no file retracts one from before a column was added, with other values than that column's default.
void check_retractions_match_schema(std::span<const TrackedFile> files, RegistryView& registry, const Schema& schema);

// The retractions of `files`, and of the records that they cancel, must be fetched.
std::vector<RegistryEntry> list_retraction_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                   const std::string& ingest_id);

}  // namespace tercet
