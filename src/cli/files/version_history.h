// The versions of files in the file registry. No version is overwritten: the key of a first record has the latest one,
// and a numbered list has all others that start with that record.
#pragma once

#include <ranges>

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"

namespace tercet {

// Fetches what the declarations below need. Without `includes_history`, list_predecessors omits the numbered list.
void fetch_versions(std::span<const TrackedFile> files, RegistryView& registry, bool includes_history = true);

// Returns whether `version`, whose file was at `path`, was read from a file system that this client sees.
bool is_local_version(const FileVersion& version, const TrackedFile& file, const std::string& path);
// Compares the bytes, since a hard link or `chmod` changes the status.
bool is_unchanged_at_own_path(const FileVersion& version);
// Returns the last version that was stored from the path of `file` on its host, or null.
const RegistryMatch* find_path_version(const TrackedFile& file, const RegistryView& registry);
// Returns the versions from which `file` may have grown, the oldest first: that at its path, and those that start as it
// does. It omits most versions that share only the first record.
std::vector<RegistryMatch> list_predecessors(const TrackedFile& file, const RegistryView& registry);
// Fetches list_related_versions of each of `versions`, with their retractions. `file` is any file of this ingest.
void fetch_histories(std::span<const FileVersion> versions, const TrackedFile& file, RegistryView& registry);
// Returns the versions that may be duplicates, earlier versions or later ones of `version`, the oldest first.
std::vector<RegistryMatch> list_related_versions(const FileVersion& version, const TrackedFile& file,
                                                 const RegistryView& registry);

// Returns the distinct stored versions that start with one of `first_checksums`.
std::vector<FileVersion> fetch_versions_starting_with(std::span<const uint64_t> first_checksums,
                                                      const TrackedFile& file, RegistryView& registry);

inline bool has_ingest_id(const FileVersion& version) {
  return !version.ingest_id.empty() && version.ingest_id != kUndoneIngestId;
}
// Such a version describes a skipped file. `ingest_id`, `is_appended` and `omitted_record_count` are the original's.
inline bool is_copy_version(const FileVersion& version) { return version.status_hash == 0; }
// Such a version stands for an original in another row order, which was stored in parts or by a forgotten ingest.
inline bool is_unverified_version(const FileVersion& version) {
  return version.omitted_record_count == version.record_count;
}
// Compares the paths and the inodes.
bool have_same_origin(const FileVersion& left, const FileVersion& right);
// Returns the checksum of the version from which the file of `version` has grown, or 0 if there is none or it is
// unknown. It is the first of `scattered_checksums`. Below feature version 7, the second is `inode_hash`.
inline uint64_t get_continued_checksum(const FileVersion& version) {
  return version.scattered_checksums.empty() ? 0 : version.scattered_checksums.front();
}
inline bool is_grown_version(const FileVersion& version) {
  return version.is_appended || get_continued_checksum(version) != 0;
}
// Release 0.4.0 stored no `inode_hash`. Nor has an object one.
inline bool may_be_of_previous_release(const FileVersion& version) { return version.inode_hash == 0; }
// Release 0.4.0 overwrote the version that a file continued, so such a one stands for all its records.
inline bool has_overwritten_parts(const FileVersion& version) {
  return version.is_appended && version.omitted_record_count == 0 && get_continued_checksum(version) == 0;
}
// Returns whether `later` may have grown from `earlier`. Without that checksum, the counts and samples decide.
bool may_continue_version(const FileVersion& later, const FileVersion& earlier);
// Is also true if earlier ingests than the undone one have stored some.
bool may_have_live_records(const RegistryMatch* match);

// Collects the entries of one write. Its guard must have list_guard_keys of each file.
class RegistryUpdate {
 public:
  explicit RegistryUpdate(const RegistryView& registry) : registry_(registry) {}

  void add_stored_file(const TrackedFile& file, const std::string& ingest_id);
  // For a `file` whose records the ingest `ingest_id`, which is empty if unknown, has stored from another file.
  void add_skipped_file(const TrackedFile& file, const std::string& ingest_id);
  void add_entries(std::vector<RegistryEntry> entries) { entries_.append_range(std::views::as_rvalue(entries)); }
  // Omits the fields that the cluster's feature version lacks.
  std::vector<RegistryEntry> take_entries();

 private:
  const FileVersion* find_latest_version(const TrackedFile& file) const;
  void set_latest_version(const TrackedFile& file, FileVersion version);
  void append_to_history(FileVersion version);
  void add_identity_entries(const TrackedFile& file, bool is_appended);
  FileVersion make_substitute_version(const TrackedFile& copy, const std::string& ingest_id, bool is_original_whole);
  void add_path_entry(const TrackedFile& file, FileVersion version);

  const RegistryView& registry_;
  std::vector<RegistryEntry> entries_;
  // All by the first record's checksum.
  std::map<uint64_t, size_t> latest_indexes_;  // In `entries_`.
  std::map<uint64_t, uint64_t> history_sizes_;
  std::map<uint64_t, uint64_t> copy_counts_;
  std::set<std::pair<uint64_t, uint64_t>> substitutes_;  // The checksums of the first record and of all.
};

// Any ingest that stores records of `file`, or another version from its path, changes one of these keys.
std::vector<RegistryKey> list_guard_keys(const TrackedFile& file, const RegistryView& registry);

}  // namespace tercet
