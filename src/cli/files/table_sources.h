// Decides whether a dataset may have the rows of a Delta Lake file from other files of its table.
#pragma once

#include "cli/files/tracked_file.h"
#include "client/registry_view.h"
#include "formats/input/options.h"

namespace tercet {

Error make_moved_rows_error(const std::string& path);

// Refuses all files of a reload. Only those with a stored file's first record show that the others belong to it.
class ReloadError : public Error {
 public:
  explicit ReloadError(std::map<std::string, bool> files)
      : Error(make_moved_rows_error(files.begin()->first)), files_(std::move(files)) {}
  // Returns whether each refused file has such a first record, by its path.
  const std::map<std::string, bool>& get_files() const { return files_; }

 private:
  std::map<std::string, bool> files_;
};

// Clears `may_be_rewritten` of the `files` whose table still has the version from which the dataset was created.
void exempt_initial_versions(std::span<TrackedFile> files, RegistryView& registry);
// Returns the entries that record those versions, if the ingest of `files` creates the dataset.
std::vector<RegistryEntry> list_initial_version_entries(std::span<const TrackedFile> files,
                                                        const RegistryView& registry);
// Returns the `files` that may repeat rows of a file that their table has removed, and whose records the dataset has.
// It follows fetch_versions.
std::set<const TrackedFile*> find_files_with_stored_sources(std::span<const TrackedFile> files, RegistryView& registry,
                                                            const InputOptions& options);
// Each of `files` is at a new path, and has the records of a stored file. Requires that its table has no more current
// files with those records than were stored.
void check_reloaded_copies(std::span<const TrackedFile* const> files, RegistryView& registry);
// Throws ReloadError if one of `files`, whose records are not stored, has the first record of a stored file that has
// left its table. It names each of `files` that may have a record of that file.
void check_files_not_reloaded(std::span<const TrackedFile* const> files, RegistryView& registry,
                              const InputOptions& options);
// Returns the entries that keep the log's statistics of `files` beyond its cleanup.
std::vector<RegistryEntry> list_range_entries(std::span<const TrackedFile> files);
// Returns the entries that mark the removed files whose rows `files` may have, and that are not stored. An overlapping
// ingest, which has read an earlier version of the log, may be about to store one.
std::vector<RegistryEntry> list_removal_entries(std::span<const TrackedFile> files, const RegistryView& registry,
                                                const std::string& ingest_id);
// Returns the keys that such an ingest changes, whichever of the two commits first.
std::vector<RegistryKey> list_table_guard_keys(std::span<const TrackedFile> files, const RegistryView& registry);
// Returns whether `file` may have rows of any stored file, including one that the log no longer names.
bool may_have_unknown_sources(const TrackedFile& file, const RegistryView& registry);
[[noreturn]] void refuse_moved_rows(const TrackedFile& file);

}  // namespace tercet
